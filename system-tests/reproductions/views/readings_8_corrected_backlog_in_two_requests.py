#!/usr/bin/env python3
"""ID-4: the backlog of a corrected clock gets sequence_conflict if it takes two requests.

A clock that is 10 s fast is corrected during a gateway's outage. The gateway posts the current reading 12, then 4 to 9, then
10 and 11, without `backfill`. The last two requests are 1.2 s apart, or 0.2 s with --control.
"""
import time

from harness import Cluster, get_unix_ms, log_message, run_main, send_request, wait_until


def post_readings(cluster, readings, query=""):
    def post_once():
        status, reply = send_request(cluster.get_url(), "/v1/readings" + query, "POST", readings, 30)
        return reply if status in (200, 422) else None

    return wait_until(post_once, 60, "POST /v1/readings returns 200 or 422")


def run_test(is_control):
    with Cluster([("M0", "T0", "S1", "R1", "site-a", "")], nodes_per_site=1) as cluster:
        backlog = []
        for sequence in range(1, 13):
            time.sleep(2)
            reading = {"meter_id": "M0", "sequence": sequence, "timestamp_ms": get_unix_ms() + (10_000 if sequence < 12 else 0), "power_w": sequence}
            if 4 <= sequence < 12:
                backlog.append(reading)
            else:
                post_readings(cluster, [reading])
        errors = post_readings(cluster, backlog[:6])["errors"]
        time.sleep(0.2 if is_control else 1.2)
        errors += post_readings(cluster, backlog[6:])["errors"]
        log_message(cluster.get_view("meter/M0")["value"])
        return "%d of 8 first attempts were rejected: %s" % (len(errors), {error["reason"] for error in errors}) if errors else None


run_main(run_test)
