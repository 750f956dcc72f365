#!/usr/bin/env python3
"""ID-2: backfill of a reset counter makes its current readings get 200 without being shown.

A meter with a correct clock sends the sequences 501 to 504. Its counter restarts during a gateway's outage. The gateway
backfills 1 to 3, and then posts every 3 s. Each current reading has a lower sequence and a later timestamp than the shown
one, so it must get sequence_conflict. The restart costs the clock 2 s. --control omits the backfill.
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
        for sequence in range(501, 505):
            post_readings(cluster, [{"meter_id": "M0", "sequence": sequence, "timestamp_ms": get_unix_ms(), "power_w": 100}])
            time.sleep(2)
        start_ms = get_unix_ms()

        def create_readings(sequences):
            return [{"meter_id": "M0", "sequence": sequence, "timestamp_ms": start_ms + 2000 * sequence - 2000, "power_w": 9000} for sequence in sequences]

        time.sleep(6)
        if not is_control:
            log_message("backfill:", post_readings(cluster, create_readings(range(1, 4)), "?backfill=true")["saved_count"], "saved")
        next_sequence, acknowledged_count = 4, 0
        for elapsed_ms in range(9000, 42001, 3000):
            time.sleep(max(0, start_ms + elapsed_ms - get_unix_ms()) / 1000)
            sequences = range(next_sequence, elapsed_ms // 2000 + 1)
            next_sequence = sequences.stop
            reply = post_readings(cluster, create_readings(sequences))
            acknowledged_count += reply["saved_count"] + reply["duplicate_count"]
        value = cluster.get_view("meter/M0")["value"]
        log_message("%d of %d current readings were acknowledged" % (acknowledged_count, next_sequence - 4), value)
        if acknowledged_count and value["power_w"] != 9000:
            return "%d current readings were acknowledged and not shown" % acknowledged_count
        return None


run_main(run_test)
