#!/usr/bin/env python3
"""SITE-1: a standby node that restarts with a slow wall clock replaces the newest copies by its old one.

Node b2, which holds a copy of site a, is down for 35 s, while b1 and b3 keep copying. Site a is destroyed. Node b2 starts with
a clock that is 60 s slow (--control: correct), and site a is taken over.
"""
import time

from harness import Gateway, log, run_scenario
from wrong_clock import offset_wall_clock


def run_test(cluster, is_control):
    cluster.create("ab")
    gateway = Gateway(cluster)

    def send_for_duration(duration_s):
        deadline = time.time() + duration_s
        while time.time() < deadline:
            gateway.send_rounds(1, ["Ma00"], "a1")

    send_for_duration(10)
    cluster.kill_nodes("b2")
    send_for_duration(35)
    cluster.kill_nodes(*cluster.list_node_names("a"))
    destruction_time = time.time()
    with offset_wall_clock(0 if is_control else -60):
        cluster.start_nodes("b2")
    time.sleep(4)
    log("\n".join(line for line in cluster.get_status(via=["b1"]).splitlines() if "standby" in line))
    complete_time = cluster.take_over_site("a", via=["b1"])
    time.sleep(3)
    reading_count = cluster.nodes["b1"].get_view("meter/Ma00")["value"]["reading_count"]
    lost_duration_s = destruction_time - gateway.acknowledgements[reading_count - 1][0]
    message = (f"{reading_count} of {len(gateway.acknowledgements)} readings remain: the last {lost_duration_s:.1f} s are lost;"
               f" the printed time is {destruction_time - complete_time:.1f} s before the destruction")
    log(message)
    return [message] if lost_duration_s > 15 else []


run_scenario(run_test)
