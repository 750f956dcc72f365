#!/usr/bin/env python3
"""A drained node gets replicas again when its site moves away and back. --control leaves the moves out.

--while-hosted drains the node between the two moves.
"""
import json
import sys
from harness import log, run_scenario


def run_test(cluster, is_control):
    cluster.create("ab", {"a": 4, "b": 3})
    commands = [("drain-node", "a1"), ("move-site", "a", "--to", "b")]
    if "--while-hosted" in sys.argv:
        commands.reverse()
    for command in commands + [("move-site", "a", "--to", "a")]:
        if not is_control or command[0] != "move-site":
            cluster.run_command("cluster", *command)
    status = json.loads(cluster.run_command("cluster", "status", "--json")[1].splitlines()[-1])
    log(cluster.get_status())
    group_ids = [group["id"] for group in status["sites"][0]["groups"] if "a1" in group["replicas"]]
    return [f"the drained node a1 is a replica of the groups {group_ids} without `add-node`"] if group_ids else []


run_scenario(run_test)
