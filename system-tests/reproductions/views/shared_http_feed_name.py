#!/usr/bin/env python3
"""FRESH-3: two HTTP gateways use one feed name, and the views of the one that stops stay fresh."""
import time

from harness import Cluster, Gateway, log_message, run_main


def run_test(unused_is_control):
    with Cluster([("M%d" % index, "T%d" % index, "S1", "R1", "site-a", "") for index in range(2)]) as cluster:
        gateways = [Gateway(cluster.list_urls()[index:], "shared", {"M%d" % index: {"power_w": 1_000}}) for index in range(2)]
        time.sleep(12)
        gateways[0].stopped = True
        time.sleep(2.5)
        log_message(cluster.get_json("/v1/feeds"))
        statuses = [cluster.get_view("transformer/T%d" % index)["status"] for index in range(2)]
        return None if statuses == ["stale", "fresh"] else "expected T0 stale and T1 fresh, got %s" % statuses


run_main(run_test)
