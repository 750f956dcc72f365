#!/usr/bin/env python3
"""After two drains, one of three racks holds a majority of every group, and its loss stops a site of five nodes.

Seven nodes are in three racks, in turn. a-2 and a-3 are drained (--control: a-1 and a-2), and the rack r1 then fails.
"""
import time
from harness import Cluster, Load, SetupError, Topology, log_message, run_scenario


def run_test(is_control):
    cluster, topology = Cluster(), Topology.create_grid(["a"])
    racks = {"a-%d" % (index + 1): "r%d" % (index % 3 + 1) for index in range(7)}
    for name, rack in racks.items():
        cluster.define_node(name, "a", extra_yaml="rack: %s\n" % rack)
    cluster.create_cluster(topology.format_csv(), {})
    url = cluster.get_url("a-5")
    load = Load([url], topology.meters)
    for name in ("a-1", "a-2") if is_control else ("a-2", "a-3"):
        cluster.run_command("cluster", "drain-node", name, "--url", url, check=True)
    time.sleep(20)
    exit_code, output = cluster.run_command("cluster", "status", "--check", "--url", url)
    log_message(output)
    if exit_code:
        raise SetupError("the cluster is not healthy 20 s after the drains")
    processes = [cluster.nodes[name]["process"] for name, rack in racks.items() if rack == "r1"]
    for process in processes:
        process.kill()
    time.sleep(20)
    write_pause = time.monotonic() - load.acknowledgement_times["M0"]
    return ["no reading was acknowledged for %.0f s after the loss of rack r1" % write_pause] if write_pause > 10 else []


run_scenario(run_test)
