#!/usr/bin/env python3
"""FRESH-8: one HTTP gateway that follows docs/feeds.md is renamed if its readings are sparse and its round trip exceeds 200 ms.

Each gateway has its own feed name, passes its newest token, and repeats its unacknowledged readings. --control adds no latency.
"""
import random
import time

import harness
from harness import Cluster, Gateway, get_unix_ms, log_message, run_main, send_request

ROUND_TRIPS_MS = (260, 260, 260, 460, 460, 460)
METER_COUNT = 10


def run_test(is_control):
    delays_s = {}

    def send_delayed_request(url, path, *arguments):
        delay_s = delays_s.get(path.partition("feed=")[2].partition("&")[0], 0)
        time.sleep(delay_s)
        response = send_request(url, path, *arguments)
        time.sleep(delay_s)
        return response

    harness.send_request = send_delayed_request
    names = ["g%d" % index for index in range(len(ROUND_TRIPS_MS))]
    if not is_control:
        delays_s.update({name: round_trip_ms / 2_000 for name, round_trip_ms in zip(names, ROUND_TRIPS_MS)})
    with Cluster([("%s-%d" % (name, index), "T" + name, "S1", "R1", "site-a", "") for name in names for index in range(METER_COUNT)], 1) as cluster:
        gateways = [Gateway(cluster.list_urls(), name, {}) for name in names]
        for gateway in gateways:
            for index in range(METER_COUNT):
                gateway.add_reading({"meter_id": "%s-%d" % (gateway.feed, index), "timestamp_ms": get_unix_ms(), "power_w": index, "voltage_mv": 230_000 if index else 0})
        generator = random.Random(1)
        for tick in range(600):
            if tick == 520:
                delays_s.clear()
            for gateway in gateways:
                if generator.random() < 0.1:
                    gateway.add_reading({"meter_id": "%s-%d" % (gateway.feed, generator.randrange(1, METER_COUNT)), "timestamp_ms": get_unix_ms(),
                                         "power_w": 1_000, "voltage_mv": 230_000})
            time.sleep(0.1)
        feeds = {feed["name"]: feed["state"] for feed in cluster.get_json("/v1/feeds")["feeds"]}
        statuses = {name: cluster.get_view("transformer/T" + name)["status"] for name in names}
        log_message(feeds, statuses)
        return None if set(feeds) == set(names) else "expected the feeds %s, got %s and the view statuses %s" % (names, feeds, statuses)


run_main(run_test)
