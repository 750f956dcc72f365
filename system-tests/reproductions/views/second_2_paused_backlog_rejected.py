#!/usr/bin/env python3
"""ID-1: a backlog that is sent at several times its pace gets sequence_conflict after one pause of about a reporting interval.

docs/event-identity.md allows a backlog in no gap "at twice its pace or more". Each meter sends a current reading, and then its
earlier readings at one request per second. --control omits the pause.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, get_unix_ms, log_message, run_main, send_request, wait_until

# (reporting interval in ms, the one longer request interval in s, whether readings have a sequence)
CASES = {"M0": (5_000, 5, False), "M1": (10_000, 10, False), "M2": (10_000, 20, False), "M3": (5_000, 5, True), "M4": (2_000, 2, False), "M5": (3_000, 3, True)}
BACKLOG_COUNT = 20


def count_rejections(cluster, meter, is_control):
    interval_ms, pause_s, has_sequence = CASES[meter]
    start_ms, results = get_unix_ms(), []

    def post_reading(index):
        reading = {"meter_id": meter, "timestamp_ms": start_ms + (index - BACKLOG_COUNT) * interval_ms, "power_w": 1_000 + index}
        return send_request(cluster.get_url(), "/v1/readings", "POST", [dict(reading, sequence=100 + index) if has_sequence else reading])

    wait_until(lambda: post_reading(BACKLOG_COUNT)[0] == 200, 20, "the current reading is saved")
    for index in range(BACKLOG_COUNT):
        time.sleep(pause_s if index == 5 and not is_control else 0.95)
        results += [error["reason"] for error in post_reading(index)[1]["errors"] if error["result"] != "retry"]
    log_message(meter, len(results), set(results), cluster.get_view("meter/" + meter)["value"]["reading_count"])
    return len(results)


def run_test(is_control):
    with Cluster([(meter, "T0", "S1", "R1", "site-a", "") for meter in CASES], 1) as cluster, ThreadPoolExecutor(len(CASES)) as executor:
        counts = list(executor.map(lambda meter: count_rejections(cluster, meter, is_control), CASES))
        return "expected no rejection among %d readings per meter, got %s" % (BACKLOG_COUNT, counts) if any(counts) else None


run_main(run_test)
