#!/usr/bin/env python3
"""`cluster backup` ends an idle, healthy owner with OutOfMemoryError. --control waits for 50 s instead of up to eight backups.

Site a has 1,000,000 meters with ids of 100 bytes, which give about 100 MB of checkpoints, on a node with a heap of 640 MiB.
"""
import hashlib
import os
import shutil
import time
from harness import log, require, run_scenario


def run_test(cluster, is_control):
    java_options = os.environ.get("TIELINE_JAVA_OPTIONS", "-Xmx640m")
    # `cluster init` refuses so small a heap.
    os.environ["TIELINE_JAVA_OPTIONS"] = "-Xmx2g"
    topology = {"M" + hashlib.sha512(str(index).encode()).hexdigest()[:99]: (f"T{index // 500}", f"S{index // 10000}", "R1", "a")
                for index in range(1000000)}
    topology["Mb"] = ("Tb", "Sb", "R1", "b")
    cluster.create("ab", 1, topology=topology)
    cluster.kill_nodes("a1")
    os.environ["TIELINE_JAVA_OPTIONS"] = java_options
    cluster.start_nodes("a1")
    time.sleep(30)
    require(cluster.wait_until_healthy(10), "the cluster is not healthy before the backup")
    if is_control:
        time.sleep(50)
        log(cluster.get_status().splitlines()[1])
    node, directory = cluster.nodes["a1"], os.path.join(cluster.directory, "backup")
    for _ in range(0 if is_control else 8):
        if node.is_running():
            shutil.rmtree(directory, ignore_errors=True)
            log(cluster.run_command("cluster", "backup", "--output", directory, "--timeout-seconds", "15", check=False)[1])
            time.sleep(3)
    with open(node.log_file) as file:
        return [] if node.is_running() else ["node a1 has stopped: " + file.read().splitlines()[-1]]


run_scenario(run_test)
