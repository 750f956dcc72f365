#!/usr/bin/env python3
"""ID-2: after a step back of its clock, every current reading of a meter gets 200 and none is shown, if its gateway posts at 2/3 of its period.

The requests that have a reading are then alternately one and two posting intervals apart. --control posts once per period.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, get_unix_ms, log_message, run_main, send_request

# (reporting period, posting interval), in ms
CASES = {"M0": (3_000, 2_000), "M1": (1_500, 1_000), "M2": (2_000, 1_400)}
STEP_BACK_MS = 600_123
FIRST_SET_BACK_INDEX = 4
READING_COUNT = 18
PROBATION_MS = 6_000


def count_hidden_readings(cluster, meter, is_control):
    period_ms, posting_interval_ms = CASES[meter]
    posting_interval_ms = period_ms if is_control else posting_interval_ms
    start_ms, hidden_count = get_unix_ms(), 0
    for index in range(READING_COUNT):
        post_ms = start_ms - (-index * period_ms // posting_interval_ms) * posting_interval_ms
        time.sleep(max(0, post_ms - get_unix_ms()) / 1_000)
        reading = {"meter_id": meter, "timestamp_ms": start_ms + index * period_ms - (index >= FIRST_SET_BACK_INDEX) * STEP_BACK_MS, "power_w": 1_000 + index}
        status, _ = send_request(cluster.get_url(), "/v1/readings", "POST", [reading])
        time.sleep(0.3)
        hidden_count += index >= FIRST_SET_BACK_INDEX and status == 200 and cluster.get_view("meter/" + meter)["value"]["power_w"] != reading["power_w"]
    return hidden_count


def run_test(is_control):
    with Cluster([(meter, "T0", "S1", "R1", "site-a", "") for meter in CASES]) as cluster, ThreadPoolExecutor() as executor:
        hidden_counts = list(executor.map(lambda meter: count_hidden_readings(cluster, meter, is_control), CASES))
        log_message(hidden_counts)
        if any(count * period_ms > PROBATION_MS + period_ms for count, (period_ms, _) in zip(hidden_counts, CASES.values())):
            return "expected each meter to be shown after its probation, got %s hidden readings" % hidden_counts
        return None


run_main(run_test)
