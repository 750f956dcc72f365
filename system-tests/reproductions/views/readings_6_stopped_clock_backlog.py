#!/usr/bin/env python3
"""ID-3, ID-4: the backlog of a stopped clock gets sequence_conflict if it takes three requests.

A meter with a stopped clock reports every 5 s. Its first saved reading has the sequence 101. The gateway then posts the
sequences 1 to 100 in four requests, 1 s apart. --control uses a running clock.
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
        head_ms, reasons = get_unix_ms(), []

        def create_readings(sequences):
            return [{"meter_id": "M0", "sequence": sequence, "power_w": sequence,
                     "timestamp_ms": head_ms - (5000 * (101 - sequence) if is_control else 3_600_000)} for sequence in sequences]

        post_readings(cluster, create_readings([101]))
        for first_sequence in range(1, 101, 25):
            reply = post_readings(cluster, create_readings(range(first_sequence, first_sequence + 25)))
            reasons += [error["reason"] for error in reply["errors"]]
            time.sleep(1)
        log_message(cluster.get_view("meter/M0")["value"])
        return "%d of 100 first attempts were rejected: %s" % (len(reasons), set(reasons)) if reasons else None


run_main(run_test)
