#!/usr/bin/env python3
"""SITE-2: one of three standby nodes whose disk corrupts its seed file blocks every attempt of a takeover.

One bit of each new checkpoint file of partition 1 on b2, its first voter, is flipped. --control flips no bit.
"""
import glob
import os
import threading
import time
from harness import Gateway, run_scenario


def corrupt_checkpoints(data_directory):
    corrupted_paths = set()
    while True:
        for path in set(glob.glob(os.path.join(data_directory, "checkpoint-*-1"))) - corrupted_paths:
            try:
                with open(path, "r+b") as file:
                    if first_byte := file.read(1):
                        file.seek(0)
                        file.write(bytes([first_byte[0] ^ 1]))
                        corrupted_paths.add(path)
            except FileNotFoundError:
                pass
        time.sleep(0.0001)


def run_test(cluster, is_control):
    cluster.create("ab")
    Gateway(cluster).send_rounds(3)
    time.sleep(12)
    cluster.kill_nodes(*cluster.list_node_names("a"))
    time.sleep(2)
    if not is_control:
        threading.Thread(target=corrupt_checkpoints, args=[cluster.nodes["b2"].data_directory], daemon=True).start()
    exit_code, output = cluster.run_command("cluster", "take-over-site", "a", "--confirm", "--timeout-seconds", "20", check=False)
    return [f"expected a takeover on the intact nodes, got exit code {exit_code}: {output.splitlines()[-1]}"] if exit_code else []


run_scenario(run_test)
