#!/usr/bin/env python3
"""SITE-1: one standby node whose disk corrupts its checkpoint files stops the other holder's copies, and the reported lag stays low.

Two sites of three nodes, without a cut or an overload. One bit of each new checkpoint file of site a's first holder is flipped.
Site a saves readings for 70 s, is destroyed, and is taken over. --control flips no bit.
"""
import glob
import os
import re
import threading
import time
from harness import Gateway, log, require, run_scenario, wait_until


def corrupt_checkpoints(data_directory, stop_event):
    corrupted_paths = set()
    while not stop_event.is_set():
        for path in set(glob.glob(os.path.join(data_directory, "checkpoint-*-1"))) - corrupted_paths:
            try:
                with open(path, "r+b") as file:
                    if first_byte := file.read(1):
                        file.seek(0)
                        file.write(bytes([first_byte[0] ^ 1]))
                        corrupted_paths.add(path)
            except FileNotFoundError:
                pass
        time.sleep(0.001)


def get_lags_s(cluster):
    texts = {name: cluster.nodes[name].send_request("GET", "/metrics")[1]["text"] for name in cluster.list_node_names("b")}
    return {name: float(value) for name, text in texts.items() for value in re.findall(r"^tieline_standby_lag_seconds\S* (\S+)", text, re.M)}


def run_test(cluster, is_control):
    cluster.create("ab")
    gateway = Gateway(cluster)
    gateway.send_rounds(3, ["Ma00"])
    time.sleep(11)
    require(sorted(get_lags_s(cluster)) == ["b2", "b3"], "expected the holders b2 and b3")
    deadline, stop_event = time.time() + 70, threading.Event()
    if not is_control:
        threading.Thread(target=corrupt_checkpoints, args=[cluster.nodes["b2"].data_directory, stop_event], daemon=True).start()
    while time.time() < deadline:
        gateway.send_rounds(1, ["Ma00"], "a1")
    log(f"tieline_standby_lag_seconds, of which TielineStandbyBehind takes the minimum: {get_lags_s(cluster)}")
    reported_lag_s = int(re.search(r"standby in site b: lag (\d+) ms", cluster.get_status())[1]) / 1000
    log(f"warnings in site b: {[line for name in cluster.list_node_names('b') for line in open(cluster.nodes[name].log_file) if ' WARN ' in line]}")
    cluster.kill_nodes(*cluster.list_node_names("a"))
    stop_event.set()
    cluster.take_over_site("a")
    reading_count = wait_until(lambda: cluster.nodes["b1"].get_view("meter/Ma00")["value"], 20)["reading_count"]
    times = [acknowledgement_time for acknowledgement_time, _ in gateway.acknowledgements]
    lost_duration_s = times[-1] - times[max(0, reading_count - 1)]
    summary = f"expected a loss of at most 15 s, got {lost_duration_s:.1f} s ({len(times) - reading_count} readings) after a reported lag of {reported_lag_s} s"
    log(summary)
    return [summary] if lost_duration_s > 15 else []


run_scenario(run_test)
