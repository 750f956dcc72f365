#!/usr/bin/env python3
"""B1, ID-2: in a fleet, new readings of a restarted meter get 200 as duplicates and are lost.

The clocks of 20,000 meters count from their start. M0 saves the sequences 1 to 300 and restarts. Its first 20 readings
are lost while it joins the network, and its gateway posts the next 30 in one request. With --control, M0 is the only
meter that reports.
"""
import time

from harness import Cluster, log_message, run_main, send_request, wait_until

METER_COUNT = 20_000


def post_readings(cluster, readings, query=""):
    def post_once():
        status, reply = send_request(cluster.get_url(), "/v1/readings" + query, "POST", readings, 30)
        return reply if status in (200, 422) else None

    return wait_until(post_once, 60, "POST /v1/readings returns 200 or 422")


def create_reading(meter_index, sequence, power_w):
    return {"meter_id": "M%d" % meter_index, "sequence": sequence, "timestamp_ms": 2000 * sequence + 7, "power_w": power_w}


def run_test(is_control):
    rows = [("M%d" % index, "T%d" % (index // 50), "S1", "R1", "site-a", "") for index in range(METER_COUNT)]
    with Cluster(rows, nodes_per_site=1) as cluster:
        for sequence in range(1, 41):
            meter_indexes = range(1 if is_control else METER_COUNT)
            for start in range(0, len(meter_indexes), 5000):
                post_readings(cluster, [create_reading(index, sequence, 100) for index in meter_indexes[start:start + 5000]])
        post_readings(cluster, [create_reading(0, sequence, 100) for sequence in range(41, 301)])
        time.sleep(10)
        reply = post_readings(cluster, [create_reading(0, sequence, 9000) for sequence in range(21, 51)])
        log_message("saved", reply["saved_count"], "duplicates", reply["duplicate_count"],
                    "errors", {error["reason"] for error in reply["errors"]}, cluster.get_view("meter/M0")["value"])
        return "%d new readings were acknowledged as duplicates" % reply["duplicate_count"] if reply["duplicate_count"] else None


run_main(run_test)
