#!/usr/bin/env python3
"""SITE-5: a site cannot move to its healthy standby while a third site is down, and no command overrides that.

--control leaves site c running.
"""
import time
from harness import Gateway, run_scenario


def run_move(cluster, is_control):
    cluster.create("abc", 1)
    gateway = Gateway(cluster)
    gateway.send_rounds(2)
    time.sleep(10)
    if not is_control:
        cluster.kill_nodes("c1")
    arguments = ("cluster", "move-site", "a", "--to", "b", "--timeout-seconds", "20")
    exit_code, output = cluster.run_command(*arguments, check=False)
    if not is_control:
        if exit_code == 0 or "--without-standby" not in output:
            return ["expected a refusal that names --without-standby: " + output]
        exit_code, output = cluster.run_command(*arguments, "--without-standby", check=False)
    if exit_code:
        return ["move-site fails: " + output]
    gateway.send_rounds(1, ["Ma00"])
    return []


run_scenario(run_move)
