#!/usr/bin/env python3
"""API-10: /v1/sites gives a hosted site a round trip to itself, and none to its host. --control omits `move-site`."""
from harness import run_scenario


def run_test(cluster, is_control):
    cluster.create("abc", 1)
    if not is_control:
        cluster.run_command("cluster", "move-site", "a", "--to", "b")
    sites = cluster.nodes["c1"].send_request("GET", "/v1/sites")[1]["sites"]
    return [f"expected one round trip per other site, got {site}" for site in sites if set(site["round_trip_ms"]) != set("abc") - {site["name"]}]


run_scenario(run_test)
