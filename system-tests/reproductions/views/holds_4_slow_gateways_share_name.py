#!/usr/bin/env python3
"""FRESH-3: two HTTP gateways with one feed name are never detected if their round trip exceeds the 200 ms schedule.

Both follow docs/feeds.md, and each has two chains of tokens. The views of the one that stops stay fresh. --control has no delay.
"""
import time

import harness
from harness import Cluster, Gateway, log_message, run_main, send_request


def run_test(is_control):
    reply_delay_s = 0 if is_control else 0.25

    def send_delayed_request(*arguments):
        reply = send_request(*arguments)
        time.sleep(reply_delay_s)
        return reply

    harness.send_request = send_delayed_request
    with Cluster([("M%d" % index, "T%d" % index, "S1", "R1", "site-a", "") for index in range(2)]) as cluster:
        for index, url in enumerate(cluster.list_urls()[:2]):
            send_request(url, "/v1/readings?feed=shared", "POST", [{"meter_id": "M%d" % index, "timestamp_ms": harness.get_unix_ms(), "power_w": 1_000}])
        gateways = [Gateway(cluster.list_urls()[index:], "shared", {"M%d" % index: {"power_w": 1_000}}) for index in range(2)]
        time.sleep(20)
        gateways[0].stopped = True
        time.sleep(2.5)
        statuses = [cluster.get_view("transformer/T%d" % index)["status"] for index in range(2)]
        log_message(cluster.get_json("/v1/feeds"))
        return None if statuses[0] == "stale" else "expected T0 stale 2.5 s after its gateway stopped, got %s for T0 and T1" % statuses


run_main(run_test)
