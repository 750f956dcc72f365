#!/usr/bin/env python3
"""SITE-7: a node with over 30 times the largest checkpoint file as its heap accepts a restore, and exits with OutOfMemoryError.

--control gives the node 384 MiB instead of 96 MiB. --near-limit gives it 144 MiB, which holds its tables, but not the rest of the node.
"""
import glob
import os
import sys
import time
from harness import Gateway, run_scenario

METER_COUNT = 500_000


def run_test(cluster, is_control):
    os.environ["TIELINE_JAVA_OPTIONS"] = "-Xmx1g"
    cluster.create("a", 1, topology={f"M{index}": (f"T{index // 50}", f"S{index // 2500}", "R1", "a") for index in range(METER_COUNT)})
    gateway, meters = Gateway(cluster), list(cluster.topology)
    for first in range(0, METER_COUNT, 25_000):
        gateway.send_rounds(2, meters[first:first + 25_000])
    backup_directory = os.path.join(cluster.directory, "backup")
    cluster.run_command("cluster", "backup", "--output", backup_directory)
    cluster.kill_nodes("a1")
    largest_mib = max(map(os.path.getsize, glob.glob(backup_directory + "/*"))) / 2**20
    heap_mib = 384 if is_control else 144 if "--near-limit" in sys.argv else 96
    os.environ["TIELINE_JAVA_OPTIONS"] = f"-Xms64m -Xmx{heap_mib}m"
    node = cluster.define_node("a1", "a")
    cluster.start_nodes("a1")
    _, output = cluster.run_command("cluster", "restore", "--input", backup_directory, "--timeout-seconds", "15", check=False)
    time.sleep(3)
    if "OutOfMemoryError" not in open(node.log_file).read():
        return []
    return [f"expected a restore or a refusal with a heap of {heap_mib} MiB and a largest file of {largest_mib:.1f} MiB, got OutOfMemoryError: {output.splitlines()[-1]}"]


run_scenario(run_test)
