#!/usr/bin/env python3
"""OPS-2: `cluster status --check` exits with 0 and prints "healthy" while the sites are cut off from each other and the region is stale.

The command reaches both sites, as over a management network. --control leaves the sites connected.
"""
import time
from harness import Gateway, run_scenario


def run_test(cluster, is_control):
    cluster.create("ab", use_proxy=True)
    Gateway(cluster).send_rounds(3)
    if not is_control:
        cluster.proxy.blocked_pairs.add(frozenset("ab"))
    time.sleep(15)
    exit_code, output = cluster.run_command("cluster", "status", "--check", check=False)
    stale_names = [name for name, node in cluster.nodes.items() if node.get_view("region/R1")["status"] == "stale"]
    return [f"expected exit code 1 with region/R1 stale at {stale_names}, got 0: {output.splitlines()[-1]}"] if stale_names and exit_code == 0 else []


run_scenario(run_test)
