#!/usr/bin/env python3
"""QRY-1: total_count is the number of matches on all pages. Two zones of a city link garage/G1; with --control, one does."""
from sample_application import create_cluster, log, require, run_scenario


def check_count(cluster, is_control):
    create_cluster(cluster, 1, *([] if is_control else ["SHARED_GARAGE"]))
    for _ in range(3):
        status, page = cluster.nodes["a1"].send_request("GET", "/v1/queries/garages?view=city/C")
    log(page)
    require(status == 200 and not (page["unreachable_sites"] or page["topology_changing"] or page["next_cursor"]), "the page is incomplete")
    return [] if page["total_count"] == len(page["matches"]) else [f"total_count is {page['total_count']} for {len(page['matches'])} matches"]


run_scenario(check_count)
