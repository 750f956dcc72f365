#!/usr/bin/env python3
"""`take-over-site` offers to take over a running site, although --url names one of its nodes.

The site has changed its addresses during a network partition. --control keeps the addresses.
"""
from harness import Cluster, require, run_scenario, wait_until


def run_test(cluster: Cluster, is_control: bool) -> list[str]:
    cluster.create("ab", 1, use_proxy=True)
    require(wait_until(lambda: "standby in site b: lag" in cluster.get_status(), 30), "site a has no standby copy")
    cluster.proxy.blocked_pairs.add(frozenset("ab"))
    if not is_control:
        data_directory = cluster.nodes["a1"].data_directory
        cluster.kill_nodes("a1")
        node = cluster.define_node("a1", "a")
        node.data_directory = data_directory
        cluster.start_nodes("a1")
        cluster.run_command("cluster", "confirm-site", "a", via=["a1"])
        cluster.run_command("cluster", "add-node", node.url, "--timeout-seconds", "20", via=["a1"])
    exit_code, output = cluster.run_command("cluster", "take-over-site", "a", via=["b1", "a1"], check=False)
    return [] if "is not lost" in output else [f"expected a refusal, got exit code {exit_code}: {output}"]


run_scenario(run_test)
