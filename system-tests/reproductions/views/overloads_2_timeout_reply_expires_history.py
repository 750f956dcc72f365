#!/usr/bin/env python3
"""docs/event-identity.md: the retry after a 503 gets `expired` for saved readings, instead of duplicates.

The node that saves one meter's irregular history pauses for 1.5 s, and then marks the whole body `retry`, acknowledged readings included.
The client resends only the readings that are marked. --control pauses the owner instead.
"""
import collections
import concurrent.futures
import itertools
import random
import signal
import time

from harness import Cluster, get_unix_ms, log_message, run_main, send_request

METER_COUNT = 12
READING_COUNT = 40_000


def post_until_answered(url, readings):
    reason_counts = collections.Counter()
    for _ in range(30):
        errors = send_request(url, "/v1/readings?backfill=true", "POST", readings)[1]["errors"]
        reason_counts.update(error["reason"] for error in errors)
        readings = [readings[error["index"]] for error in errors if error["result"] == "retry"]
        if not readings:
            break
    return reason_counts


def run_test(is_control):
    generator = random.Random(1)
    with Cluster([("M%d" % index, "T%d" % index, "S1", "R1", "site-a", "") for index in range(METER_COUNT)]) as cluster, concurrent.futures.ThreadPoolExecutor() as executor:
        for index in range(METER_COUNT):
            owner = next(group["owner"] for group in cluster.get_status()["sites"][0]["groups"] if not group["catalog"])
            receiver, observer = [name for name in cluster.nodes if name != owner]

            def get_reading_count():
                return cluster.get_view("transformer/T%d" % index, observer)["value"]["reading_count"]

            timestamps_ms = itertools.accumulate((generator.randrange(500, 20_000) for _ in range(READING_COUNT - 1)), initial=get_unix_ms() - READING_COUNT * 12_000)
            readings = [{"meter_id": "M%d" % index, "timestamp_ms": timestamp_ms, "power_w": 1_000} for timestamp_ms in timestamps_ms]
            future = executor.submit(post_until_answered, cluster.get_url(receiver), readings)
            while not future.done() and get_reading_count() < READING_COUNT // 2:
                time.sleep(0.002)
            paused_node = owner if is_control else receiver
            cluster.send_signal(paused_node, signal.SIGSTOP)
            time.sleep(1.5)
            cluster.send_signal(paused_node, signal.SIGCONT)
            reason_counts = future.result()
            time.sleep(1)
            log_message("M%d" % index, dict(reason_counts), "reading_count", get_reading_count())
            if reason_counts["expired"]:
                return "expected no rejection, got %d expired; reading_count is %d of %d" % (reason_counts["expired"], get_reading_count(), READING_COUNT)
    return None


run_main(run_test)
