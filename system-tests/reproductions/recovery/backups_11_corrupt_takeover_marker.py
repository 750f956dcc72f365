#!/usr/bin/env python3
"""A node starts although `site-taken-over` exists, if one bit of that file is flipped. --control keeps the files intact.

The three former nodes then restart while cut off, and acknowledge a reading that is lost.
"""
import os
import time
from harness import Gateway, log, require, run_scenario, wait_until


def run_test(cluster, is_control):
    cluster.create("ab", use_proxy=True)
    gateway = Gateway(cluster)
    gateway.send_rounds(3)
    time.sleep(12)
    names = cluster.list_node_names("a")
    cluster.kill_nodes(*names)
    cluster.take_over_site("a")
    cluster.start_nodes(*names, wait=False)
    require(wait_until(lambda: not any(cluster.nodes[name].is_running() for name in names), 40), "the former nodes did not stop")
    for name in [] if is_control else names:
        with open(os.path.join(cluster.nodes[name].data_directory, "site-taken-over"), "r+b") as file:
            content = bytearray(file.read())
            content[-1] ^= 1
            file.seek(0)
            file.write(content)
    cluster.proxy.blocked_pairs.add(frozenset("ab"))
    cluster.start_nodes(*names, wait=False)
    failures = gateway.send_readings([gateway.create_reading("Ma00")], "a1", timeout_s=25)
    running_names = [name for name in names if cluster.nodes[name].is_running()]
    summary = f"running former nodes: {running_names}; a reading at a1 was {'not ' if failures else ''}acknowledged"
    log(summary)
    return [summary] if running_names else []


run_scenario(run_test)
