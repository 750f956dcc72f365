#!/usr/bin/env python3
"""B1: after a forced recovery, or (--rollback) old disks, a Java writer's reading is saved for another meter. No site epoch changes.

One site of three nodes. Meter X is added and written; that change is then lost. The operator adds W, and then X again.
--control adds X before the lost interval.
"""
import os
import shutil
import subprocess
import sys
import time

from harness import TIELINE, SetupError, require, run_scenario, wait_until


def run_test(cluster, is_control):
    cluster.create("a")
    names, is_rollback = cluster.list_node_names("a"), "--rollback" in sys.argv
    directories = [cluster.nodes[name].data_directory for name in names]
    java = os.path.join(subprocess.check_output([TIELINE, "--print-jdk"], text=True).strip(), "bin", "java")
    source_file = os.path.join(os.path.dirname(os.path.abspath(__file__)), "ReadingWriter.java")
    writer = subprocess.Popen([java, "-XX:TieredStopAtLevel=1", "-cp", "tieline-cli/target/tieline.jar", source_file, cluster.nodes["a1"].url],
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    cluster.processes.append(writer)

    def save_reading(meter_id, sequence, power_w):
        print(meter_id, sequence, power_w, file=writer.stdin, flush=True)
        result = next((line.strip() for line in writer.stdout if line.startswith("result ")), None)
        if result != "result SAVED":
            raise SetupError(f"meter {meter_id} with sequence {sequence} got {result}")

    def add_meter(meter_id, neighbor_id):
        cluster.topology[meter_id] = cluster.topology[neighbor_id]
        cluster.apply_topology()

    save_reading("Ma00", 1, 1)
    if is_control:
        add_meter("X", "Ma00")
    cluster.kill_nodes(*(names if is_rollback else ["a3"]))
    if is_rollback:
        for directory in directories:
            shutil.copytree(directory, directory + ".image")
        cluster.start_nodes(*names)
        require(cluster.wait_until_healthy(), "the cluster is not healthy after the restart")
    add_meter("X", "Ma00")
    save_reading("X", 1, 111)
    cluster.kill_nodes(*(node.name for node in cluster.list_running_nodes()))
    if is_rollback:
        for directory in directories:
            shutil.rmtree(directory)
            shutil.move(directory + ".image", directory)
        cluster.start_nodes(*names)
    else:
        cluster.start_nodes("a3")
        time.sleep(3)
        cluster.run_command("cluster", "force-recover", "--site", "a", "--confirm")
    if not is_control:
        del cluster.topology["X"]
    add_meter("W", "Ma30")
    add_meter("X", "Ma00")
    save_reading("X", 2, 9999)
    time.sleep(1)
    require(wait_until(lambda: cluster.nodes["a3"].get_view("meter/W")["value"], 10), "meter W has no copy")
    views = {meter_id: cluster.nodes["a3"].get_view("meter/" + meter_id) for meter_id in "WX"}
    powers_w = {meter_id: view["value"]["power_w"] for meter_id, view in views.items()}
    return [] if powers_w == {"W": None, "X": 9999} else [f"only X sent 9999 W, but the meters show {powers_w}; W is {views['W']['status']}"]


run_scenario(run_test)
