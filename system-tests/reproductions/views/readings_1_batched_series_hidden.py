#!/usr/bin/env python3
"""ID-2: after a clock steps back, current readings get 200 and are never shown if the gateway posts every 3 s.

A meter without sequences measures every 2 s. Its clock steps back by 50 s. docs/event-identity.md allows two
acknowledged readings that are not shown. With --control the gateway posts every 2 s.
With --same-grid, the partition has 17,000 meters and the timestamps repeat, so the readings are lost as duplicates.
With --irregular, the gateway posts after 2 s and 6 s in turn. Three requests, with five readings, may be acknowledged.
"""
import sys
import time

from harness import Cluster, get_unix_ms, log_message, run_main, send_request, wait_until


def post_readings(cluster, readings, query=""):
    def post_once():
        status, reply = send_request(cluster.get_url(), "/v1/readings" + query, "POST", readings, 30)
        return reply if status in (200, 422) else None

    return wait_until(post_once, 60, "POST /v1/readings returns 200 or 422")


def run_test(is_control):
    post_interval_ms = 2000 if is_control else 3000
    post_times_ms, max_hidden_count = list(range(0, 36001, post_interval_ms)), 2
    if "--irregular" in sys.argv:
        post_times_ms, max_hidden_count = [time_ms for time_ms in range(0, 36001, 2000) if time_ms % 8000 <= 2000], 5
    meter_count, step_ms = (17_000, 56_000) if "--same-grid" in sys.argv else (1, 50_300)
    rows = [("M%d" % index, "T%d" % (index // 50), "S1", "R1", "site-a", "") for index in range(meter_count)]
    with Cluster(rows, nodes_per_site=1) as cluster:
        for start in range(1, meter_count, 5000):
            post_readings(cluster, [{"meter_id": row[0], "timestamp_ms": get_unix_ms(), "power_w": 1} for row in rows[start:start + 5000]])
        history_end_ms = get_unix_ms()
        post_readings(cluster, [{"meter_id": "M0", "timestamp_ms": history_end_ms + 2000 * index, "power_w": 100} for index in range(-100, 1)])
        start_ms, next_index, acknowledged_count = history_end_ms + 4000, 0, 0
        for elapsed_ms in post_times_ms:
            time.sleep(max(0, start_ms + elapsed_ms - get_unix_ms()) / 1000)
            indexes = range(next_index, elapsed_ms // 2000 + 1)
            next_index = indexes.stop
            reply = post_readings(cluster, [{"meter_id": "M0", "timestamp_ms": start_ms + 2000 * index - step_ms, "power_w": 9000} for index in indexes])
            acknowledged_count += reply["saved_count"] + reply["duplicate_count"]
        value = cluster.get_view("meter/M0")["value"]
        log_message("%d of %d current readings were acknowledged" % (acknowledged_count, next_index), value)
        if acknowledged_count > max_hidden_count and value["power_w"] != 9000:
            return "%d current readings were acknowledged and not shown" % acknowledged_count
        return None


run_main(run_test)
