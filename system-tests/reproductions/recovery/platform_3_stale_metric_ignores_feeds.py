#!/usr/bin/env python3
"""MON-2: tieline_pinned_stale_views stays 0, so TielineViewsStale cannot fire, while every pinned view is stale behind a lost feed.

--control keeps the feed running.
"""
import re
import time
from harness import Gateway, log, require, run_scenario


def run_test(cluster, is_control):
    cluster.create("a")
    gateway, node = Gateway(cluster), cluster.nodes["a1"]
    for round_index in range(100):
        if is_control or round_index < 15:
            require(not gateway.send_readings([gateway.create_reading(meter) for meter in cluster.topology], "a1", "?feed=gateway"), "a write failed")
        time.sleep(0.2)
    views = {address: node.get_view(address) for address in ("region/R1", "substation/Sa0", "substation/Sa1")}
    stale_views = {address: (view["reason"], view["age_ms"]) for address, view in views.items() if view["status"] == "stale"}
    metrics = "".join(other.send_request("GET", "/metrics")[1]["text"] for other in cluster.nodes.values())
    counts = [float(value) for value in re.findall(r"^tieline_pinned_stale_views\S* (\S+)", metrics, re.M)]
    require(counts, "no node has the metric tieline_pinned_stale_views")
    log("\n".join(re.findall(r"^tieline_pinned.*", metrics, re.M)))
    return [f"expected tieline_pinned_stale_views above 0 for {stale_views}, got {counts}"] if stale_views and not any(counts) else []


run_scenario(run_test)
