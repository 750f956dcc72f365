#!/usr/bin/env python3
"""ID-2: a counter and its clock step back onto saved readings, and every later reading gets 200 as a duplicate.

The meter reports every 2 s, and its gateway posts every 3 s. Expected: each is saved and shown. --control posts every 2 s.
"""
import time

from harness import Cluster, get_unix_ms, log_message, run_main, send_request, wait_until

INTERVAL_MS = 2_000
SAVED_COUNT = 1_400
FIRST_REUSED_SEQUENCE = 300
REQUEST_COUNT = 10


def run_test(is_control):
    with Cluster([("M0", "T0", "S1", "R1", "site-a", "")], 1) as cluster:
        start_ms = get_unix_ms() - SAVED_COUNT * INTERVAL_MS

        def post_readings(sequences, power_w):
            readings = [{"meter_id": "M0", "sequence": sequence, "timestamp_ms": start_ms + sequence * INTERVAL_MS, "power_w": power_w} for sequence in sequences]
            return send_request(cluster.get_url(), "/v1/readings", "POST", readings)[0]

        wait_until(lambda: post_readings(range(1, SAVED_COUNT + 1), 1_000) == 200, 20, "the history is saved")
        posting_ms, start_s, statuses = 2_000 if is_control else 3_000, time.monotonic(), []
        for index in range(REQUEST_COUNT):
            time.sleep(max(0, start_s + (index + 1) * posting_ms / 1_000 - time.monotonic()))
            first, end = (FIRST_REUSED_SEQUENCE + count * posting_ms // INTERVAL_MS for count in (index, index + 1))
            statuses.append(post_readings(range(first, end), 2_000))
        log_message(statuses)
        time.sleep(1)
        value = cluster.get_view("meter/M0")["value"]
        actual = (set(statuses), value["sequence"], value["reading_count"])
        expected = ({200}, end - 1, SAVED_COUNT + end - FIRST_REUSED_SEQUENCE)
        return None if actual == expected else "expected the statuses, sequence and reading_count %s, got %s" % (expected, actual)


run_main(run_test)
