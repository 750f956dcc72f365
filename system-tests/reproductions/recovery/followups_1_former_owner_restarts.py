#!/usr/bin/env python3
"""P1, P2: readings that a former epoch acknowledged after a move are lost unreported if its nodes restart before the heal.

a3 stops, and a2's disk is copied at that time. Site a moves to b. While cut off, a1 starts empty, a2 from the copy and
a3 from its own disk. They acknowledge a reading, and lose power before the heal. --control heals without that power loss.
--one-node uses one node, which starts from a copy of before the move.
"""
import shutil
import signal
import sys
import time

from harness import Gateway, log, run_scenario


def run_test(cluster, is_control):
    has_one_node = "--one-node" in sys.argv
    cluster.create("ab", {"a": 1 if has_one_node else 3, "b": 1 if has_one_node else 3}, use_proxy=True)
    gateway, names = Gateway(cluster), cluster.list_node_names("a")
    node = cluster.nodes["a1" if has_one_node else "a2"]
    gateway.send_rounds(5)
    time.sleep(3)
    node.process.send_signal(signal.SIGSTOP)
    shutil.copytree(node.data_directory, node.data_directory + ".image")
    node.process.send_signal(signal.SIGCONT)
    cluster.kill_nodes(*names[2:])
    cluster.run_command("cluster", "move-site", "a", "--to", "b")
    cluster.kill_nodes(*names[:2])
    for name in names[:2]:
        shutil.rmtree(cluster.nodes[name].data_directory)
    shutil.move(node.data_directory + ".image", node.data_directory)
    cluster.proxy.blocked_pairs = {frozenset("ab")}
    cluster.start_nodes(*names)
    if gateway.send_readings([gateway.create_reading("Ma00")], node.name, timeout_s=15):
        log("the former nodes acknowledged nothing")
        return []
    log("the former nodes acknowledged a reading")
    time.sleep(3)
    if not is_control:
        cluster.kill_nodes(*names)
    cluster.proxy.blocked_pairs = set()
    if not is_control:
        cluster.start_nodes(*names)
    mismatches = gateway.wait_for_match(12, "b1")
    exit_code, status = cluster.run_command("cluster", "status", "--check", via=["b1"], check=False)
    log(status)
    return [] if "lost acknowledged" in status else [f"no loss is reported (--check exits with {exit_code}): {text}" for text in mismatches[:1]]


run_scenario(run_test)
