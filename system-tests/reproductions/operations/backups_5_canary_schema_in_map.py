#!/usr/bin/env python3
"""Commands whose --url is a canary store the schemas of its application version, which never becomes active.

The canary a-4 appends `truck_count` to the gate, and is withdrawn. The released version appends `passage_count` instead.
The default trigger is `cluster add-node`; --backup uses a backup and its restore.
--control gives the command the URL of a node with the active version.
"""
import os
import signal
import sys
import time
from harness import Cluster, SetupError, get_view, log_message, run_scenario
from parking import NODE_YAML, PassageLoad, build_application

TOPOLOGY = "garage_id,city_id,site,space_count,gate_ids\nnorth,town,a,1000000,g1\nsouth,village,a,1000000,g2\n"
APPLY_EVENT = "public void applyEvent(Event event, MutableRow row) {"


def restart_nodes(cluster, names, class_path):
    cluster.environment["TIELINE_CLASSPATH"] = class_path
    for name in names:
        cluster.stop_node(name, signal.SIGTERM)
    cluster.start_nodes(names)
    if not cluster.wait_until_healthy(cluster.get_url(names[0])):
        raise SetupError("the cluster is not healthy 60 s after the restart of %s" % names)


def run_test(is_control):
    cluster = Cluster()
    active_version = build_application(cluster, "1")
    canary_version = build_application(cluster, "2", [("GateType.java", 'List.of("car_count")', 'List.of("car_count", "truck_count")')])
    released_version = build_application(cluster, "3", [("GateType.java", 'List.of("car_count")', 'List.of("car_count", "passage_count")'),
                                                        ("GateType.java", APPLY_EVENT, APPLY_EVENT + " row.set(1, row.get(1) + 1);")])
    cluster.environment["TIELINE_CLASSPATH"] = active_version
    cluster.create_cluster(TOPOLOGY, {"a": 4}, extra_yaml=NODE_YAML)
    restart_nodes(cluster, ["a-4"], canary_version)
    cluster.environment["TIELINE_CLASSPATH"] = active_version
    url = cluster.get_url("a-1" if is_control else "a-4")
    if "--backup" in sys.argv:
        directory = os.path.join(cluster.directory, "backup")
        cluster.run_command("cluster", "backup", "--output", directory, "--url", url, check=True)
        for name in list(cluster.nodes):
            cluster.stop_node(name)
            del cluster.nodes[name]
    cluster.define_node("a-5", "a", extra_yaml=NODE_YAML)
    cluster.start_node("a-5")
    if "--backup" in sys.argv:
        cluster.run_command("cluster", "restore", "--input", directory, "--url", cluster.get_url("a-5"), check=True)
    else:
        cluster.run_command("cluster", "add-node", cluster.get_url("a-5"), "--url", url, check=True)
        restart_nodes(cluster, ["a-4"], active_version)
    restart_nodes(cluster, list(cluster.nodes), released_version)
    load = PassageLoad(cluster.list_urls(), ["g1"], 0.2)
    time.sleep(3)
    load.flush_pending()
    violations = []
    for name in cluster.nodes:
        view = get_view(cluster.get_url(name), "gate/g1")[1]
        log_message(name, view.get("status"), view.get("value"))
        if list(view.get("value") or []) != ["car_count", "passage_count"]:
            violations.append("%s answers %s as %s; expected car_count and passage_count" % (name, view.get("value"), view.get("status")))
    return violations


run_scenario(run_test)
