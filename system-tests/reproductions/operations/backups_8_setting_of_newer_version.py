#!/usr/bin/env python3
"""A setting that only the new application version knows keeps every node of the old version from starting.

Site a runs version 2, which accepts `reserve_count`; site b still runs version 1. After `cluster set`, node b-1 restarts.
--control sets silent_after_ms instead. A refusal of the setting also passes.
"""
import time
from harness import Cluster, SetupError, log_message, run_scenario
from parking import NODE_YAML, build_application

TOPOLOGY = "garage_id,city_id,site,space_count,gate_ids\nnorth,town,a,100,a1\nsouth,town,b,100,b1\n"


def run_test(is_control):
    cluster = Cluster()
    first_version = build_application(cluster, "1")
    second_version = build_application(
        cluster, "2", [("ParkingApplication.java", "!settings.isEmpty()", '!List.of("reserve_count").containsAll(settings.keySet())')])
    cluster.environment["TIELINE_CLASSPATH"] = first_version
    cluster.create_cluster(TOPOLOGY, {"a": 1, "b": 3}, extra_yaml=NODE_YAML)
    url = cluster.get_url("a-1")
    cluster.environment["TIELINE_CLASSPATH"] = second_version
    cluster.stop_node("a-1")
    cluster.start_node("a-1")
    if not cluster.wait_until_healthy(url):
        raise SetupError("the cluster is not healthy 60 s after the upgrade of site a")
    log_message(cluster.run_command("cluster", "set", "silent_after_ms=7000" if is_control else "reserve_count=5", "--url", url))
    time.sleep(4)
    log_message("cluster status --check: exit code", cluster.run_command("cluster", "status", "--check", "--url", url)[0])
    cluster.environment["TIELINE_CLASSPATH"] = first_version
    cluster.stop_node("b-1")
    cluster.start_node("b-1")
    if cluster.wait_until_healthy(url, 20):
        return []
    with open(cluster.nodes["b-1"]["log_file"]) as file:
        log_message(file.read()[-1800:])
    return ["the cluster is not healthy 20 s after the restart of b-1, whose exit code is %s" % cluster.nodes["b-1"]["process"].poll()]


run_scenario(run_test)
