#!/usr/bin/env python3
"""SITE-3: the replay time of `take-over-site --backup` is the clock of the machine that ran `cluster backup`.

That machine's clock is 60 s fast (--control: correct). Every node's clock is correct. The documented replay then misses readings.
"""
import os
import time

from harness import Gateway, log, require, run_scenario
from wrong_clock import offset_wall_clock


def run_test(cluster, is_control):
    cluster.create("ab")
    gateway, backup_directory = Gateway(cluster), os.path.join(cluster.directory, "backup")
    gateway.send_rounds(5)
    with offset_wall_clock(0 if is_control else 60):
        cluster.run_command("cluster", "backup", "--output", backup_directory)
    backup_time = time.time()
    gateway.send_rounds(30)
    cluster.kill_nodes(*cluster.list_node_names("a"))
    complete_time = cluster.take_over_site("a", "--backup", backup_directory)
    log(f"the printed time is {complete_time - backup_time:+.1f} s from the end of the backup")
    require(not gateway.replay_readings(complete_time - 1), "the replay was not acknowledged")
    gateway.send_rounds(2)
    return gateway.wait_for_match(6)[:1]


run_scenario(run_test)
