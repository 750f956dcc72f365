#!/usr/bin/env python3
"""SITE-1, SITE-3: a follower with the history that a rollback discarded replaces the standby's newer copy, which keeps its time.

Site a has five nodes. While a5 is paused, a1 to a4 start from older disk images, save readings, and are copied. They then die, and a5 resumes.
--control leaves a5 paused. --restart kills and restarts a5 instead of pausing it.
"""
import shutil
import signal
import sys
import time
from harness import Gateway, log, require, run_scenario, wait_until

IMAGE_NODES = ("a1", "a2", "a3", "a4")


def run_test(cluster, is_control):
    cluster.create("ab", {"a": 5, "b": 1})
    gateway, is_paused = Gateway(cluster), "--restart" not in sys.argv
    directories = [cluster.nodes[name].data_directory for name in IMAGE_NODES]
    gateway.send_rounds(1)
    # A restart here would register a history, and the images would then wait for a5.
    for name in IMAGE_NODES:
        cluster.nodes[name].process.send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    for directory in directories:
        shutil.copytree(directory, directory + ".image")
    for name in IMAGE_NODES:
        cluster.nodes[name].process.send_signal(signal.SIGCONT)
    for _ in range(1500):
        require(not gateway.send_readings([gateway.create_reading("Ma01") for _ in range(1 if is_paused else 1000)], "a1"), "a reading of Ma01 was not acknowledged")
    time.sleep(1)
    cluster.kill_nodes(*IMAGE_NODES)
    if is_paused:
        cluster.nodes["a5"].process.send_signal(signal.SIGSTOP)
    else:
        cluster.kill_nodes("a5")
    for directory in directories:
        shutil.rmtree(directory)
        shutil.move(directory + ".image", directory)
    cluster.start_nodes(*IMAGE_NODES)
    gateway.send_rounds(5, ["Ma00"], "a1")
    acknowledgement_time = time.time()
    time.sleep(12)
    cluster.kill_nodes(*IMAGE_NODES)
    if not is_control and is_paused:
        cluster.nodes["a5"].process.send_signal(signal.SIGCONT)
    elif not is_control:
        cluster.start_nodes("a5")
    time.sleep(15)
    cluster.kill_nodes("a5")
    margin_s = cluster.take_over_site("a") - acknowledgement_time
    log(f"the copy is complete through {margin_s:.1f} s after the last acknowledgement")
    require(margin_s > 0, "the standby did not copy the site after its rollback")
    reading_count = wait_until(lambda: cluster.nodes["b1"].get_view("meter/Ma00")["value"], 20)["reading_count"]
    return [] if reading_count == 6 else [f"expected reading_count=6 in a copy that is complete through {margin_s:.1f} s after the last reading, got {reading_count}"]


run_scenario(run_test)
