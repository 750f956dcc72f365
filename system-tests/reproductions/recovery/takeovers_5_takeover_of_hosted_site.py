#!/usr/bin/env python3
"""SITE-2: take-over-site describes a past takeover as the one that it would make now.

Site a is taken over by site b and saves readings. Two of b's three nodes are then destroyed (--control: all three),
and the operator asks what a takeover of site a would lose. It must refuse, or name the standby c and its copy's time.
"""
import json
import time
from harness import Gateway, log, run_scenario


def run_takeovers(cluster, is_control):
    cluster.create("abc", {"a": 1, "b": 3, "c": 1})
    cluster.run_command("cluster", "set", "standby_interval_ms=2000")
    time.sleep(5)
    cluster.kill_nodes("a1")
    cluster.take_over_site("a")
    Gateway(cluster).send_rounds(2)
    time.sleep(15)
    cluster.kill_nodes("b1", "b2", *(["b3"] if is_control else []))
    exit_code, output = cluster.run_command("cluster", "take-over-site", "a", "--json", check=False)
    log(output)
    if exit_code:
        return []
    result = json.loads(output.splitlines()[-1])
    log(cluster.run_command("cluster", "take-over-site", "a", "--confirm", "--timeout-seconds", "10", check=False)[1])
    return [] if result["host_site"] == "c" else [f"the dry run succeeds with the host and time of the past takeover: {result}"]


run_scenario(run_takeovers)
