#!/usr/bin/env python3
"""FRESH-5: a reading that is 30 s old counts as current, because its coarse clock repeats a timestamp.

A numbered meter reports every 2 s on a clock that ticks every 8 s. Its gateway stops for 30 s after the first reading of a
tick, and then posts the oldest reading of its backlog. The meter must stay held. --control uses an exact clock.
"""
import time

from harness import Cluster, get_unix_ms, log_message, run_main, send_request, wait_until


def post_readings(cluster, readings, query=""):
    def post_once():
        status, reply = send_request(cluster.get_url(), "/v1/readings" + query, "POST", readings, 30)
        return reply if status in (200, 422) else None

    return wait_until(post_once, 60, "POST /v1/readings returns 200 or 422")


def run_test(is_control):
    tick_ms = 1 if is_control else 8000
    with Cluster([("M0", "T0", "S1", "R1", "site-a", "")], nodes_per_site=1) as cluster:
        start_ms = (get_unix_ms() // 8000 + 1) * 8000 + 100
        for index in range(10):
            due_ms = start_ms + 2000 * index
            time.sleep(max(0, due_ms + (30_000 if index == 9 else 0) - get_unix_ms()) / 1000)
            post_readings(cluster, [{"meter_id": "M0", "sequence": 1 + index, "timestamp_ms": due_ms // tick_ms * tick_ms,
                                     "power_w": 500, "voltage_mv": 190_000 if index == 9 else 230_000}])
        time.sleep(2)
        view = cluster.get_view("transformer/T0")
        log_message(view)
        if view["value"]["held_meter_count"] == 0:
            return "a reading with a delay of 30 s is live: status=%s, min_voltage_mv=%s" % (view["status"], view["value"]["min_voltage_mv"])
        return None


run_main(run_test)
