"""UPG-3, OPS-6: after `cluster set` of a key that version 2 added, going back to version 1 stops every partition.

The schemas of both versions are equal. --control sets silent_after_ms instead.
"""
import signal
import sys
import time

sys.path.insert(0, "system-tests/reproductions/operations")
from harness import Cluster, log_message, run_scenario  # noqa: E402
from parking import NODE_YAML, PassageLoad, build_application  # noqa: E402


def run_test(is_control):
    cluster = Cluster()
    first_version = build_application(cluster, "1")
    second_version = build_application(
        cluster, "2", [("ParkingApplication.java", "!settings.isEmpty()", '!List.of("reserve_count").containsAll(settings.keySet())')])
    cluster.environment["TIELINE_CLASSPATH"] = first_version
    cluster.create_cluster("garage_id,city_id,site,space_count,gate_ids\nnorth,town,a,100,g1\n", {"a": 3}, extra_yaml=NODE_YAML)
    url, load = cluster.get_url("a-1"), PassageLoad(cluster.list_urls(), ["g1"])

    def restart_nodes(class_path):
        cluster.environment["TIELINE_CLASSPATH"] = class_path
        for name in cluster.nodes:
            cluster.stop_node(name, signal.SIGTERM)
            cluster.start_node(name)
            log_message(name, "restarted; healthy:", cluster.wait_until_healthy(url, 6))

    restart_nodes(second_version)
    cluster.run_command("cluster", "set", "silent_after_ms=7000" if is_control else "reserve_count=5", "--url", url, check=True)
    restart_nodes(first_version)
    time.sleep(15)
    log_message(cluster.run_command("cluster", "status", "--url", url)[1])
    write_pause = time.monotonic() - load.acknowledgement_times["g1"]
    if write_pause < 12:
        return []
    log_message("attempt to remove the key:", cluster.run_command("cluster", "set", "reserve_count=", "--url", url, "--timeout-seconds", 5))
    return ["no event was saved for %.0f s with version 1 on every node" % write_pause]


run_scenario(run_test)
