#!/usr/bin/env python3
"""The directories and a backup of an earlier release, killed under load, open whole, and a resend counts nothing twice.

Usage: upgrade_under_load.py FORMER_LAUNCHER, the bin/tieline of a built checkout of that release. CI has none, so it omits this.
Release 0.1.0 writes no backups.
"""
import os
import subprocess
import sys
import threading
import time

import harness
from harness import Gateway, log, require, run_scenario

TOPOLOGY = {f"M{site}{meter}": (f"T{site}{meter // 50}", f"S{site}", "R1", site) for site in "ab" for meter in range(500)}


def check_resend(gateway, readings):
    for start in range(0, len(readings), 2000):
        if failures := gateway.send_readings(readings[start:start + 2000], query="?backfill=true"):
            return [f"{len(failures)} resent readings were not acknowledged, for example {failures[0]}"]
    return gateway.wait_for_match(30)[:3]


def read_count(cluster):
    view = harness.wait_until(lambda: cluster.list_running_nodes()[0].get_view("region/R1")["value"], 30)
    return view["reading_count"] if view else 0


def run_upgrade(cluster, is_control):
    launcher, harness.TIELINE = harness.TIELINE, sys.argv[1]
    cluster.create("ab", topology=TOPOLOGY)
    gateway, readings, stop_event = Gateway(cluster), [], threading.Event()

    def send_load():
        while not stop_event.wait(0.05):
            readings.extend(gateway.create_reading(meter) for meter in TOPOLOGY)
            gateway.send_readings(readings[-len(TOPOLOGY):], "a1", timeout_s=10)

    load = threading.Thread(target=send_load, daemon=True)
    load.start()
    time.sleep(15)
    backup_directory, backup_count = os.path.join(cluster.directory, "backup"), len(gateway.acknowledgements)
    has_backups = "  backup " in subprocess.check_output([sys.argv[1], "cluster", "--help"], text=True)
    if has_backups:
        cluster.run_command("cluster", "backup", "--output", backup_directory)
    time.sleep(5)
    cluster.kill_nodes(*cluster.nodes)
    stop_event.set()
    load.join()
    log(f"{len(gateway.acknowledgements)} of {len(readings)} readings were acknowledged, {backup_count} before the backup")

    harness.TIELINE = launcher
    cluster.start_nodes(*cluster.nodes)
    require(cluster.wait_until_healthy(), "the upgraded cluster is not healthy")
    if (count := read_count(cluster)) < len(gateway.acknowledgements):
        return [f"the upgraded cluster counts {count} of {len(gateway.acknowledgements)} acknowledged readings"]
    if (violations := check_resend(gateway, readings)) or not has_backups:
        return violations

    cluster.kill_nodes(*cluster.nodes)
    for node in list(cluster.nodes.values()):
        cluster.define_node(node.name, node.site)
    cluster.start_nodes(*cluster.nodes)
    cluster.run_command("cluster", "restore", "--input", backup_directory)
    require(cluster.wait_until_healthy(), "the restored cluster is not healthy")
    if (count := read_count(cluster)) < backup_count:
        return [f"the restored cluster counts {count} of the {backup_count} readings from before the backup"]
    return check_resend(gateway, readings)


run_scenario(run_upgrade)
