"""A three-node parking cluster with one gate, for the scripts on application upgrades."""
import signal
import time

from harness import get_view, log_message, send_request, wait_until
from parking import NODE_YAML, PassageLoad


def create_parking_cluster(cluster, class_path, *init_options):
    cluster.environment["TIELINE_CLASSPATH"] = class_path
    cluster.create_cluster("garage_id,city_id,site,space_count,gate_ids\nnorth,town,a,10000,g1\n", {"a": 3}, *init_options, extra_yaml=NODE_YAML)


def restart_nodes(cluster, class_path):
    """Performs a rolling restart with class_path."""
    cluster.environment["TIELINE_CLASSPATH"] = class_path
    for name in cluster.nodes:
        cluster.stop_node(name, signal.SIGTERM)
        cluster.start_node(name)
        is_ready = wait_until(lambda: send_request(cluster.get_url(name), "/readyz")[0] == 200, 10)
        log_message(name, "restarted; ready:", is_ready, "exit code:", cluster.nodes[name]["process"].poll())


def check_passage(cluster, sequence, car_change, expected_count):
    """Posts one event, and returns the violations."""
    url = cluster.get_url("a-1")
    body = (PassageLoad.header + "g1,%d,%d,%d\n" % (sequence, time.time() * 1000, car_change)).encode()
    if not wait_until(lambda: send_request(url, PassageLoad.path, body)[0] == 200, 20):
        log_message(cluster.run_command("cluster", "status", "--url", url, timeout=15)[1])
        return ["expected HTTP 200 for sequence %d within 20 s, got %d" % (sequence, send_request(url, PassageLoad.path, body)[0])]
    time.sleep(2)
    car_count = get_view(url, "garage/north")[1]["value"]["car_count"]
    return [] if car_count == expected_count else ["expected car_count=%d after sequence %d, got %d" % (expected_count, sequence, car_count)]
