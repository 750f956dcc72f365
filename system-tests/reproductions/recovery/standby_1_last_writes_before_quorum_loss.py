#!/usr/bin/env python3
"""SITE-1: the readings that a site saved just before it lost its quorum never reach the standby, although a follower runs on for 30 s.

Two sites of three nodes. --control keeps the quorum.
"""
import re
import time
from harness import Gateway, require, run_scenario, wait_until


def is_copy_new(cluster):
    metrics = cluster.nodes["b2"].send_request("GET", "/metrics")[1]["text"]
    return any(float(value) < 3 for value in re.findall(r"^tieline_standby_lag_seconds\S* (\S+)", metrics, re.M))


def run_test(cluster, is_control):
    cluster.create("ab")
    gateway = Gateway(cluster)
    gateway.send_rounds(1, ["Ma00"])
    require(wait_until(lambda: is_copy_new(cluster), 60), "expected a new standby copy")
    gateway.send_rounds(3, ["Ma00"])
    time.sleep(0.5)
    if not is_control:
        cluster.kill_nodes("a1", "a2")
    time.sleep(30)
    cluster.kill_nodes(*(name for name in cluster.list_node_names("a") if cluster.nodes[name].is_running()))
    cluster.take_over_site("a")
    reading_count = wait_until(lambda: cluster.nodes["b1"].get_view("meter/Ma00")["value"], 20)["reading_count"]
    return [] if reading_count == 4 else [f"expected reading_count=4, got {reading_count}"]


run_scenario(run_test)
