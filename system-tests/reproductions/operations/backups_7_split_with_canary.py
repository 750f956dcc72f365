#!/usr/bin/env python3
"""`cluster split` activates the application version of one canary in a new partition, which stops for good when the canary is withdrawn.

Only a-4 runs version 2, which appends a field. --via-canary passes its URL to the command. --control keeps version 1 on a-4.
"""
import signal
import sys
import time
from harness import Cluster, SetupError, log_message, run_scenario
from parking import NODE_YAML, PassageLoad, build_application

GATES = ["g%d" % index for index in range(16)]
TOPOLOGY = "garage_id,city_id,site,space_count,gate_ids\n" + "".join("garage-%s,town,a,1000000,%s\n" % (gate, gate) for gate in GATES)


def restart_canary(cluster, class_path):
    cluster.environment["TIELINE_CLASSPATH"] = class_path
    cluster.stop_node("a-4", signal.SIGTERM)
    cluster.start_node("a-4")


def run_test(is_control):
    cluster = Cluster()
    first_version = build_application(cluster, "1")
    second_version = build_application(cluster, "2", [("GateType.java", 'List.of("car_count")', 'List.of("car_count", "truck_count")')])
    cluster.environment["TIELINE_CLASSPATH"] = first_version
    cluster.create_cluster(TOPOLOGY, {"a": 4}, extra_yaml=NODE_YAML)
    url = cluster.get_url("a-1")
    load = PassageLoad([url], GATES, 0.2)
    restart_canary(cluster, first_version if is_control else second_version)
    if not cluster.wait_until_healthy(url):
        raise SetupError("the cluster is not healthy 60 s after the restart of a-4")
    cluster.environment["TIELINE_CLASSPATH"] = first_version
    arguments = ["cluster", "split", "--site", "a", "--timeout-seconds", 20, "--url"]
    log_message(*cluster.run_command(*arguments, cluster.get_url("a-4") if "--via-canary" in sys.argv else url))
    restart_canary(cluster, first_version)
    time.sleep(20)
    blocked_gates = [gate for gate in GATES if time.monotonic() - load.acknowledgement_times[gate] > 15]
    violations = ["with version 1 on every node, the gates %s have got retry for over 15 s" % blocked_gates] if blocked_gates else []
    exit_code, output = cluster.run_command(*arguments, url)
    return violations + (["the repeated split fails: " + " ".join(output.split())[:200]] if exit_code else [])


run_scenario(run_test)
