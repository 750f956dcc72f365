#!/usr/bin/env python3
"""API-9: a page skips no view. The source type gate has pinned = true in its ActorSchema; with --control, false."""
from sample_application import create_cluster, log, require, run_scenario, wait_until


def check_list(cluster, is_control):
    create_cluster(cluster, 1, *([] if is_control else ["PINNED_GATES"]))
    node = cluster.nodes["a1"]
    require(wait_until(lambda: node.get_view("gate/g1")["value"], 10), "gate/g1 is not readable")
    status, page = node.send_request("GET", "/v1/views/gate")
    log(page)
    require(status == 200, f"the list has status {status}")
    views = [view["view"] for view in page["views"]]
    return [] if views == ["gate/g1", "gate/g2"] else [f"/v1/views/gate lists {views}; expected gate/g1 and gate/g2"]


run_scenario(check_list)
