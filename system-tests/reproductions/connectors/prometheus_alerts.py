"""A Prometheus that evaluates the project's alert rules for a local cluster."""
import json
import pathlib

from harness import allocate_port, send_request, start_process


def start_prometheus(cluster, stack):
    """Returns its port. It stops when stack closes."""
    port, configuration_file = allocate_port(), cluster.work_directory / "prometheus.yaml"
    targets = [node["http_url"].removeprefix("http://") for node in cluster.list_nodes()]
    configuration_file.write_text(json.dumps({
        "global": {"scrape_interval": "5s", "evaluation_interval": "5s"},
        "rule_files": [str(pathlib.Path("deploy/prometheus/alerts.yaml").resolve())],
        "scrape_configs": [{"job_name": "tieline", "static_configs": [{"targets": targets}]}]}))
    stack.enter_context(start_process(
        ["prometheus", f"--config.file={configuration_file}", f"--storage.tsdb.path={cluster.work_directory / 'tsdb'}",
         f"--web.listen-address=127.0.0.1:{port}"], cluster.work_directory / "prometheus.log"))
    return port


def list_alerts(port):
    """Returns the name and site of each firing alert."""
    alerts = send_request(f"http://127.0.0.1:{port}/api/v1/alerts")[1]["data"]["alerts"]
    label_sets = [alert["labels"] for alert in alerts if alert["state"] == "firing"]
    return sorted({(labels["alertname"], labels.get("owner_site", labels.get("site", ""))) for labels in label_sets})
