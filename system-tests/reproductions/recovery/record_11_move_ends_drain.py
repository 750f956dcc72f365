#!/usr/bin/env python3
"""OPS-3: a drained node "gets no replica until add-node names it again", but `move-site` ends the drain.

Site a has five nodes, and a5 is drained. The site moves to site b and back (--control omits this).
"""
import json

from harness import log, run_scenario, wait_until


def run_test(cluster, is_control):
    cluster.create("ab", {"a": 5, "b": 3})
    cluster.run_command("cluster", "drain-node", "a5")
    for destination in "" if is_control else "ba":
        cluster.run_command("cluster", "move-site", "a", "--to", destination)

    def list_groups():
        status = json.loads(cluster.run_command("cluster", "status", "--json")[1].splitlines()[-1])
        return [group["id"] for site in status["sites"] for group in site["groups"] if "a5" in group["voters"]]

    group_ids = wait_until(list_groups, 20, 2)
    log(cluster.get_status())
    return [f"the drained node a5 votes in the groups {group_ids}"] if group_ids else []


run_scenario(run_test)
