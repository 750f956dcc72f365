#!/usr/bin/env python3
"""SITE-1: after a site's loss, each holder has a different damaged checkpoint, and both delete their whole copies.

Two sites of three nodes. --control damages no file.
"""
import glob
import os
import time
from harness import Gateway, require, run_scenario, wait_until


def flip_first_bit(path):
    with open(path, "r+b") as file:
        first_byte = file.read(1)
        file.seek(0)
        file.write(bytes([first_byte[0] ^ 1]))


def run_test(cluster, is_control):
    cluster.create("ab")
    Gateway(cluster).send_rounds(3, ["Ma00"])
    time.sleep(20)
    cluster.kill_nodes(*cluster.list_node_names("a"))
    time.sleep(5)
    for name, group_id in [] if is_control else [("b2", 1), ("b3", 0)]:
        paths = glob.glob(os.path.join(cluster.nodes[name].data_directory, f"checkpoint-*-{group_id}"))
        require(len(paths) == 1, f"expected one checkpoint of group {group_id} at {name}, got {paths}")
        flip_first_bit(paths[0])
    exit_code, output = cluster.run_command("cluster", "take-over-site", "a", "--confirm", check=False)
    if exit_code != 0:
        return [f"expected a takeover, got: {output.splitlines()[-1]}"]
    reading_count = wait_until(lambda: cluster.nodes["b1"].get_view("meter/Ma00")["value"], 20)["reading_count"]
    return [] if reading_count == 3 else [f"expected reading_count=3, got {reading_count}"]


run_scenario(run_test)
