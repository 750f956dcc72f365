#!/usr/bin/env python3
"""Checks the sinks against a Kafka consumer, Prometheus and node-opcua, under load, through a split, a stall and a kill.

Needs prometheus, openssl, Node.js, and the jars of a Kafka broker in KAFKA_CLASSPATH. It installs node-opcua unless NODE_PATH is set.
METERS, TRANSFORMERS, SITES and NODES_PER_SITE size the cluster.
"""

import collections
import csv
import json
import os
import pathlib
import re
import signal
import subprocess
import sys
import threading
import time
import unittest
import urllib.parse

DIRECTORY = pathlib.Path(__file__).parent
sys.path.insert(0, str(DIRECTORY.parent / "regressions"))
from cluster import HOME, JDK, LAUNCHER, ClusterTest, find_free_port, send_request  # noqa: E402

OPC_UA_CLIENT = "node-opcua-client@2.182.2"
METER_COUNT = int(os.environ.get("METERS", 20_000))
TRANSFORMER_COUNT = int(os.environ.get("TRANSFORMERS", 400))
SITE_COUNT = int(os.environ.get("SITES", 2))
MAX_DETECTION_S = 2
STEADY_S = 10
STALL_S = 20
JAVA = [JDK / "bin/java", "-cp", os.environ["KAFKA_CLASSPATH"]]


class Observer(threading.Thread):
    """Follows the output of a third-party client."""

    def __init__(self, process):
        super().__init__(daemon=True)
        self.process, self.samples, self.event_ids = process, [(0.0, 0)], []
        self.start()

    def run(self):
        for line in self.process.stdout:
            kind, _, value = line.strip().partition(" ")
            if kind == "count":
                self.samples.append((time.monotonic(), int(value)))
            elif kind == "event":
                self.event_ids.append(value)

    def get_count(self):
        return self.samples[-1][1]

    def list_samples(self, start_s):
        return [(time_s - start_s, count) for time_s, count in self.samples if time_s >= start_s]

    def find_delay(self, start_s, max_count):
        return next((round(delay_s, 2) for delay_s, count in self.list_samples(start_s) if count <= max_count), 99)


class SinkTest(ClusterTest):
    def start_logged(self, name, *command, **options):
        log = self.enterContext(open(self.directory / f"{name}.log", "a"))
        options = {"stdout": log, "stderr": log, "text": True, **options}
        process = self.enterContext(subprocess.Popen([*map(str, command)], **options))
        self.addCleanup(process.kill)
        return process

    def print_logs(self):
        for name in ("kafka-sink", "opc-ua-sink", "opc-ua-observer", "load"):
            print(f"{name}: {(self.directory / f'{name}.log').read_text()[-1500:]}", file=sys.stderr)

    def start_kafka(self):
        self.kafka_address = f"127.0.0.1:{find_free_port()}"
        controller = f"127.0.0.1:{find_free_port()}"
        settings = self.write_file("kafka.properties", "\n".join([
            "process.roles=broker,controller", "node.id=1", f"listeners=PLAINTEXT://{self.kafka_address},CONTROLLER://{controller}",
            "controller.listener.names=CONTROLLER", f"controller.quorum.voters=1@{controller}", f"log.dirs={self.directory}/kafka"]))
        self.start_logged("kafka", *JAVA, "kafka.tools.StorageTool", "format", "--cluster-id=local", f"--config={settings}").wait()
        self.start_logged("kafka", *JAVA, "-Xmx1g", "kafka.Kafka", settings)

    def start_prometheus(self):
        self.prometheus_address = f"127.0.0.1:{find_free_port()}"
        job = dict(job_name="views", metrics_path="/v1/metrics/views", scrape_interval="2s", static_configs=[dict(targets=[self.url[7:]])])
        self.start_logged(
            "prometheus", "prometheus", f"--config.file={self.write_file('prometheus.yaml', json.dumps(dict(scrape_configs=[job])))}",
            f"--storage.tsdb.path={self.directory}/prometheus", f"--web.listen-address={self.prometheus_address}")

    def query_prometheus(self, query):
        reply = send_request(f"http://{self.prometheus_address}/api/v1/query?" + urllib.parse.urlencode(dict(query=query)))
        return [float(series["value"][1]) for series in reply["data"]["result"]]

    def create_certificate(self):
        subprocess.run([
            "openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-keyout", "opc.key", "-out", "opc.pem", "-subj", "/CN=Tieline",
            "-addext", "subjectAltName=URI:urn:example:tieline,IP:127.0.0.1",
            "-addext", "keyUsage=digitalSignature,nonRepudiation,keyEncipherment,dataEncipherment,keyCertSign",
            "-addext", "extendedKeyUsage=serverAuth,clientAuth", "-addext", "basicConstraints=CA:FALSE",
        ], cwd=self.directory, check=True, capture_output=True)
        self.write_file("password", "secret\n")

    def start_sinks(self):
        self.sinks = {
            "kafka": self.start_logged(
                "kafka-sink", LAUNCHER, "sink", "kafka", "--url", self.url, "--bootstrap-servers", self.kafka_address,
                "--views-topic", "views", "--events-topic", "events"),
            "opc_ua": self.start_logged(
                "opc-ua-sink", LAUNCHER, "sink", "opc-ua", "--url", self.url, "--listen", self.opc_ua_address, "--certificate", "opc.pem",
                "--private-key", "opc.key", "--user", "scada", "--password-file", "password", cwd=self.directory),
        }

    def signal_sinks(self, number):
        for sink in self.sinks.values():
            sink.send_signal(number)

    def start_observers(self):
        environment = {"NODE_PATH": f"{self.directory}/node_modules", **os.environ, "XDG_CONFIG_HOME": str(self.directory)}
        self.observers = {
            "kafka": Observer(self.start_logged(
                "kafka-observer", *JAVA, DIRECTORY / "KafkaObserver.java", self.kafka_address, stdout=subprocess.PIPE)),
            "opc_ua": Observer(self.start_logged(
                "opc-ua-observer", "node", DIRECTORY / "opc_ua_observer.cjs", f"opc.tcp://{self.opc_ua_address}", "secret",
                stdout=subprocess.PIPE, env=environment)),
        }

    def wait_for_all_views(self):
        self.wait_until(
            lambda: {name: observer.get_count() for name, observer in self.observers.items()},
            dict.fromkeys(self.observers, TRANSFORMER_COUNT), 90)

    def measure_heap_mib(self):
        """Returns the live heap of the nodes of the sinks' site."""
        nodes = json.loads((self.directory / "cluster/cluster.json").read_text())["nodes"]
        histograms = [
            subprocess.check_output([JDK / "bin/jcmd", str(node["pid"]), "GC.class_histogram"], text=True)
            for node in nodes if node["name"].startswith("site-a")]
        return sum(int(histogram.split()[-1]) for histogram in histograms) >> 20

    def list_event_ids(self):
        event_ids = set()
        page: dict = {"next_cursor": "", "has_more": True}
        while page["has_more"]:
            page = send_request(f"{self.url}/v1/events?limit=10000&cursor={page['next_cursor']}")
            self.assertEqual((page["gap"], page["unreachable_sites"]), (False, []))
            event_ids.update(event["id"] for event in page["events"])
        return event_ids

    def measure_steady_state(self):
        def read_cpu_s(process):
            return sum(map(int, pathlib.Path(f"/proc/{process.pid}/stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")

        start_s, start_cpu_s = time.monotonic(), {name: read_cpu_s(sink) for name, sink in self.sinks.items()}
        time.sleep(STEADY_S)
        for name, sink in self.sinks.items():
            self.results[f"{name}_cores"] = round((read_cpu_s(sink) - start_cpu_s[name]) / STEADY_S, 2)
            self.results[f"{name}_min_usable_count"] = min(count for _, count in self.observers[name].list_samples(start_s))
        self.results["scrape_max_s"] = round(self.query_prometheus(f"max_over_time(scrape_duration_seconds[{STEADY_S}s])")[0], 3)
        for panel in json.loads((HOME / "deploy/grafana/grid.json").read_text())["panels"]:
            query = re.sub(r"\$substation", ".*", panel["targets"][0]["expr"].replace("$instance", self.url[7:]))
            self.assertTrue(self.query_prometheus(query), query)

    def measure_split(self, transformers_by_site):
        self.run_local("partition", *(
            f"--block={first}:{second}" for site in transformers_by_site.keys() - {"site-a"} for first, second in (("site-a", site), (site, "site-a"))))
        # The command has blocked the paths shortly before it returns.
        start_s = time.monotonic()
        time.sleep(5)
        for name, observer in self.observers.items():
            self.results[f"{name}_split_s"] = observer.find_delay(start_s, len(transformers_by_site["site-a"]))
            self.assertEqual(observer.get_count(), len(transformers_by_site["site-a"]), name)
        stale = 'tieline_view_status{status="stale"} == 1'
        self.assertTrue(self.query_prometheus(f"tieline_view_age_seconds and on (type, id) {stale}"))
        self.assertFalse(self.query_prometheus(f"tieline_view_power_w and on (type, id) {stale}"))

    def test_sinks(self):
        self.results = {}
        self.addCleanup(lambda: print(json.dumps(self.results)))
        if "NODE_PATH" not in os.environ:
            subprocess.run(["npm", "install", "--silent", "--prefix", self.directory, OPC_UA_CLIENT], check=True)
        topology = self.directory / "grid.csv"
        self.check_command(
            "topology", "generate", "--meters", METER_COUNT, "--transformers", TRANSFORMER_COUNT, "--sites", SITE_COUNT, "--output", topology)
        transformers_by_site = collections.defaultdict(set)
        with open(topology) as file:
            for row in csv.DictReader(file):
                transformers_by_site[row["site"]].add(row["transformer_id"])
        self.addCleanup(self.run_local, "stop")
        self.run_local("start", "--nodes-per-site", os.environ.get("NODES_PER_SITE", 1), "--topology", topology)
        self.url = self.get_node("site-a-1")["http_url"]
        self.opc_ua_address = f"127.0.0.1:{find_free_port()}"
        self.start_logged("load", LAUNCHER, "load", "--topology", topology, "--url", self.url)
        self.start_kafka()
        self.start_prometheus()
        self.create_certificate()
        self.start_sinks()
        self.start_observers()
        self.addCleanup(self.print_logs)
        self.wait_for_all_views()
        time.sleep(STEADY_S)
        self.measure_steady_state()

        self.measure_split(transformers_by_site)
        self.signal_sinks(signal.SIGKILL)
        start_s = time.monotonic()
        time.sleep(3)
        for name, observer in self.observers.items():
            self.results[f"{name}_kill_s"] = observer.find_delay(start_s, 0)
        self.run_local("heal")
        self.start_sinks()
        self.wait_for_all_views()

        # The heap also holds recent readings, so an equal time without a stall comes first.
        self.results["heap_start_mib"] = self.measure_heap_mib()
        time.sleep(STALL_S)
        self.results["heap_before_stall_mib"] = self.measure_heap_mib()
        self.signal_sinks(signal.SIGSTOP)
        time.sleep(STALL_S)
        self.results["heap_after_stall_mib"] = self.measure_heap_mib()
        self.signal_sinks(signal.SIGCONT)
        time.sleep(3)
        self.wait_for_all_views()

        event_ids = self.list_event_ids()
        self.assertTrue(event_ids)
        written_ids = self.observers["kafka"].event_ids
        self.wait_until(lambda: len(event_ids.difference(written_ids)), 0, 60)
        self.results.update(event_count=len(event_ids), repeated_event_count=len(written_ids) - len(set(written_ids)))
        for name in self.observers:
            self.assertEqual(self.results[f"{name}_min_usable_count"], TRANSFORMER_COUNT, name)
            self.assertLessEqual(max(self.results[f"{name}_split_s"], self.results[f"{name}_kill_s"]), MAX_DETECTION_S, name)


if __name__ == "__main__":
    unittest.main()
