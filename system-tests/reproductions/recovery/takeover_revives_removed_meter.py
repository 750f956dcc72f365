#!/usr/bin/env python3
"""SITE-3, TOPO-3: a takeover revives a removed meter's state without a report, if the export of its return is lost.

After a backup, Ma00 is removed from site a, added in site b, and moved to site a. Site b is taken over from the backup
(--control omits this) and replayed. Site a is then taken over from the backup, and replayed.
"""
import os
import time
from harness import Gateway, log, require, run_scenario


def run_takeovers(cluster, is_control):
    cluster.create("abc", 1)
    gateway, backup_directory = Gateway(cluster), os.path.join(cluster.directory, "backup")
    gateway.send_rounds(20)
    time.sleep(4)
    cluster.run_command("cluster", "backup", "--output", backup_directory)
    del cluster.topology["Ma00"]
    cluster.apply_topology()
    gateway.sequences["Ma00"] = 0
    for neighbor in ("Mb00", "Ma01"):
        cluster.topology["Ma00"] = cluster.topology[neighbor]
        cluster.apply_topology()
        gateway.send_rounds(2)
    if not is_control:
        cluster.kill_nodes("b1")
        require(not gateway.replay_readings(cluster.take_over_site("b", "--backup", backup_directory) - 1), "the replay for site b failed")
    require(not gateway.wait_for_match() and cluster.wait_until_healthy(), "the cluster is not exact before the loss of site a")
    cluster.kill_nodes("a1")
    failures = gateway.replay_readings(cluster.take_over_site("a", "--backup", backup_directory) - 1)
    failures += gateway.send_readings([gateway.create_reading(meter) for meter in cluster.topology])
    log(cluster.nodes["c1"].get_view("meter/Ma00"))
    log(cluster.get_status().splitlines()[-1])
    return [f"{reading} got {result}" for reading, result in failures] + gateway.wait_for_match(5)


run_scenario(run_takeovers)
