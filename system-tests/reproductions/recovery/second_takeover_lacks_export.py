#!/usr/bin/env python3
"""SITE-3: a takeover discards the only archived state of a moved meter, so a later takeover empties that meter.

After a backup, Mc00 moves from site c to site b. Site c is taken over from the backup (--control omits this) and
replayed, and the cluster is healthy. Site b is then taken over from the same backup, and replayed.
"""
import os
import time
from harness import Gateway, log, require, run_scenario


def run_takeovers(cluster, is_control):
    cluster.create("abc", 1)
    gateway, backup_directory = Gateway(cluster), os.path.join(cluster.directory, "backup")
    gateway.send_rounds(5)
    time.sleep(4)
    cluster.run_command("cluster", "backup", "--output", backup_directory)
    cluster.topology["Mc00"] = cluster.topology["Mb00"]
    cluster.apply_topology()
    gateway.send_rounds(2)
    for site in "b" if is_control else "cb":
        require(not gateway.wait_for_match() and cluster.wait_until_healthy(), f"the cluster is not exact before the loss of site {site}")
        cluster.kill_nodes(site + "1")
        complete_time = cluster.take_over_site(site, "--backup", backup_directory)
        require(not gateway.replay_readings(complete_time - 1), "the replay was not acknowledged")
        gateway.send_rounds(1)
    log(cluster.get_status())
    return gateway.wait_for_match(10)


run_scenario(run_takeovers)
