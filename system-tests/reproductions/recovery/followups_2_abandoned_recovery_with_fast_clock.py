#!/usr/bin/env python3
"""P1, DUR-3: one disk of an abandoned forced recovery erases the other four if that node's wall clock was ahead.

As peers-1, but a1's clock is 10 minutes ahead during its recovery, and correct afterwards. --control keeps it correct.
With --elapsed it is 30 s ahead, and the power loss lasts until the recovery id is in the past.
Whatever the clocks say, the site must wait for the operator, and have every reading once a1 is stopped, and after it has restarted empty.
"""
import shutil
import sys
import time

from harness import Gateway, log, run_scenario, wait_until
from wrong_clock import offset_wall_clock


def run_test(cluster, is_control):
    cluster.create("a", 5)
    gateway, names = Gateway(cluster), list(cluster.nodes)
    gateway.send_rounds(2)
    cluster.kill_nodes(*names)
    with offset_wall_clock(0 if is_control else 30 if "--elapsed" in sys.argv else 600):
        cluster.start_nodes("a1")
    time.sleep(4)
    cluster.run_command("cluster", "force-recover", "--site", "a", "--confirm")
    cluster.kill_nodes("a1")
    cluster.start_nodes(*names[1:])
    cluster.run_command("cluster", "confirm-site", "a", via=["a2"])
    gateway.send_rounds(30)
    cluster.kill_nodes(*names[1:])
    time.sleep(28 if "--elapsed" in sys.argv else 0)
    cluster.start_nodes("a1")
    cluster.start_nodes(*names[1:])
    time.sleep(8)
    if not wait_until(lambda: "[a1] have another history" in cluster.get_status(via=["a2"]), 30):
        return ["the status does not name the conflict: " + cluster.get_status(via=["a2"])]
    if cluster.run_command("cluster", "status", "--check", via=["a2"], check=False)[0] == 0:
        return ["the status is healthy during the conflict"]
    cluster.kill_nodes("a1")
    if mismatches := gateway.wait_for_match(10, via="a2"):
        return mismatches[:3]
    shutil.rmtree(cluster.nodes["a1"].data_directory)
    cluster.start_nodes("a1")
    if not cluster.wait_until_healthy(via=["a2"]):
        return ["the site is not healthy after a1 restarted empty: " + cluster.get_status(via=["a2"])]
    violations = gateway.wait_for_match(10, via="a2")
    log(cluster.get_status(via=["a2"]))
    return violations[:3]


run_scenario(run_test)
