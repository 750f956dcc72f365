#!/usr/bin/env python3
"""ID-2: after a clock's step back or a counter's reset, every current reading gets 200 and none is shown, if the gateway posts on its own timer.

Two meters report every 3 s, and their gateway posts new readings every 2 s. The clock of Ma00, which has no sequence, steps back
by 10 minutes. Ma01 also resets its counter. --control posts every second.
"""
import time
from harness import log, require, run_scenario

READING_INTERVAL_S = 3
STEP_TIME_S = 30
END_TIME_S = 90
METERS = ("Ma00", "Ma01")


def create_readings(start_ms, elapsed_s):
    has_stepped = elapsed_s >= STEP_TIME_S
    reading = {"timestamp_ms": start_ms + 1000 * elapsed_s - (600_700 if has_stepped else 0), "power_w": 1000 + elapsed_s}
    sequence = elapsed_s // READING_INTERVAL_S + (0 if has_stepped else 100_000)
    return [{**reading, "meter_id": METERS[0]}, {**reading, "meter_id": METERS[1], "sequence": sequence}]


def run_test(cluster, is_control):
    cluster.create("a", 1)
    node = cluster.nodes["a1"]
    post_interval_s = 1 if is_control else 2
    start_s, pending_readings, hidden_counts = time.time(), [], dict.fromkeys(METERS, 0)
    for elapsed_s in range(END_TIME_S):
        time.sleep(max(0, start_s + elapsed_s - time.time()))
        if elapsed_s % READING_INTERVAL_S == 0:
            pending_readings += create_readings(int(start_s * 1000), elapsed_s)
        if pending_readings and elapsed_s % post_interval_s == 0:
            for reading, result in zip(pending_readings, node.post_readings(pending_readings)):
                require(result != "retry", f"got retry for {reading}")
                time.sleep(0.3)
                value = node.get_view("meter/" + reading["meter_id"])["value"]
                hidden_counts[reading["meter_id"]] += elapsed_s >= STEP_TIME_S and result == "acknowledged" and value["power_w"] != reading["power_w"]
            pending_readings = []
    log(f"meter/Ma00: {node.get_view('meter/Ma00')}")
    summary = f"expected at most 3 acknowledged readings that are not shown, got {hidden_counts} of {(END_TIME_S - STEP_TIME_S) // READING_INTERVAL_S} each"
    log(summary)
    return [summary] if max(hidden_counts.values()) > 3 else []


run_scenario(run_test)
