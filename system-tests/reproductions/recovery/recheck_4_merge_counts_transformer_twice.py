#!/usr/bin/env python3
"""TOPO-4, FRESH-6, P7: after the merge of a lost topology change, fresh region views count a transformer twice, and a rule sheds.

While b is cut off, Ta2 moves to site c and keeps its substation Sa1. Site a is destroyed and c loses power. Site a is taken over, its
verification is skipped, and it gets a new transformer under Sa0 (--control omits that). Site c returns. With --rollback, site a restarts from an
old disk instead, and nothing is skipped. Expected: every region_global view has 48 meters, and no rule sheds above 54 kW.
"""
import shutil
import sys
import time

from command_receiver import CommandReceiver
from harness import Gateway, log, run_scenario


def run_merge(cluster, is_control):
    cluster.create("abc", 1, use_proxy=True)
    gateway, topology, receiver = Gateway(cluster), cluster.topology, CommandReceiver()
    receiver.arm_rules(cluster, {"name": "overload", "view": "region_global/R1@b", "shed_above": 54000, "restore_below": 10000, "hold_ms": 1000})
    gateway.send_rounds(2)
    is_rollback, data_directory = "--rollback" in sys.argv, cluster.nodes["a1"].data_directory
    if is_rollback:
        cluster.kill_nodes("a1")
        shutil.copytree(data_directory, data_directory + ".image")
        cluster.start_nodes("a1")
    time.sleep(16)
    cluster.proxy.blocked_pairs = {frozenset("ab"), frozenset("bc")}
    topology.update({f"Ma2{index}": ("Ta2", "Sa1", "R1", "c") for index in range(4)})
    cluster.apply_topology(via=["a1"])
    cluster.kill_nodes("a1", "c1")
    cluster.proxy.blocked_pairs = set()
    if is_rollback:
        shutil.rmtree(data_directory)
        shutil.move(data_directory + ".image", data_directory)
        cluster.start_nodes("a1")
    else:
        cluster.take_over_site("a")
        cluster.run_command("cluster", "skip-verification", "a")
    gateway.send_rounds(1, ["Ma01"])
    if not is_control:
        topology["Ma12"] = ("Ta9", "Sa0", "R1", "a")
        cluster.topology = {**topology, **{f"Ma2{index}": ("Ta2", "Sa1", "R1", "a") for index in range(4)}}
        cluster.apply_topology()
        cluster.topology = topology
    cluster.start_nodes("c1")
    time.sleep(20)
    gateway.send_rounds(100)
    violations = gateway.wait_for_match(3)
    for site in "abc":
        view = cluster.nodes["b1"].get_view("region_global/R1@" + site)
        if view["value"]["meter_count"] != 48:
            violations.append(f"region_global/R1@{site}: expected meter_count=48, got {view['value']['meter_count']}, status {view['status']}")
    log(cluster.get_status())
    return [f"expected no command at up to 52896 W, got {command}" for command in receiver.commands] + violations


run_scenario(run_merge)
