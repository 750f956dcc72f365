#!/usr/bin/env python3
"""OPS-2: `cluster status --check` exits with 0 while the own nodes of a hosted site are cut off, and serve the region as stale.

Site a is moved to site b. Its nodes stay members and serve clients. --control omits the move.
"""
import time
from harness import Gateway, require, run_scenario


def run_test(cluster, is_control):
    cluster.create("ab", {"a": 1, "b": 3}, use_proxy=True)
    Gateway(cluster).send_rounds(3)
    if not is_control:
        cluster.run_command("cluster", "move-site", "a", "--to", "b")
    require(cluster.wait_until_healthy(), "the cluster is not healthy before the cut")
    cluster.proxy.blocked_pairs.add(frozenset("ab"))
    time.sleep(15)
    exit_code, output = cluster.run_command("cluster", "status", "--check", check=False)
    require(cluster.nodes["a1"].get_view("region/R1")["status"] == "stale", "region/R1 is not stale at a1")
    return [f"expected exit code 1 with region/R1 stale at a1, got 0: {output.splitlines()[-1]}"] if exit_code == 0 else []


run_scenario(run_test)
