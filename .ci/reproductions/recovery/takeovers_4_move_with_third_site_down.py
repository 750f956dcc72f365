#!/usr/bin/env python3
"""SITE-5: a site cannot move to its healthy standby while a third site is down, and no command overrides that.

--control leaves site c running.
"""
import time
from harness import Gateway, log, run_scenario


def run_move(cluster, is_control):
    cluster.create("abc", 1)
    gateway = Gateway(cluster)
    gateway.send_rounds(2)
    time.sleep(10)
    if not is_control:
        cluster.kill_nodes("c1")
    arguments = ("cluster", "move-site", "a", "--to", "b", "--timeout-seconds", "20")
    exit_code, output = cluster.run_command(*arguments, check=False)
    if exit_code == 0:
        gateway.send_rounds(1, ["Ma00"])
        return []
    violations = ["move-site fails: " + output]
    cluster.take_over_site("c")
    exit_code, output = cluster.run_command(*arguments, check=False)
    return violations + (["after the takeover of site c, move-site fails: " + output] if exit_code else [])


run_scenario(run_move)
