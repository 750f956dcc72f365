#!/usr/bin/env python3
"""P7: `restore` is sent on last gasps while the meters' current readings of 160 kW get `expired`.

In a partition of 17,000, four meters without sequences stamp whole seconds. After a `shed` they send a last gasp, and reboot
with clocks that are 90 s slow. --control keeps the clocks correct.
--conflict shifts the timestamps by another 300 ms, so that they repeat no saved one and get `sequence_conflict` (retest-3).
"""
import sys
import time

from harness import Cluster, Gateway, Webhook, get_unix_ms, log_message, run_main, send_request, wait_until

METER_COUNT = 17_000


def post_readings(cluster, readings):
    wait_until(lambda: send_request(cluster.get_url(), "/v1/readings", "POST", readings, 30)[0] in (200, 422), 60, "the POST is answered")


def create_readings(timestamp_ms, power_w):
    return [{"meter_id": "M%d" % index, "timestamp_ms": timestamp_ms, "power_w": power_w, "voltage_mv": 230_000 if power_w else 0} for index in range(4)]


def run_test(is_control):
    rows = [("M%d" % index, "T%d" % (0 if index < 4 else 1 + index // 50), "S1", "R1", "site-a", "") for index in range(METER_COUNT)]
    webhook = Webhook()
    with Cluster(rows, nodes_per_site=1) as cluster:
        for start in range(4, METER_COUNT, 5000):
            post_readings(cluster, [{"meter_id": row[0], "timestamp_ms": get_unix_ms(), "power_w": 1} for row in rows[start:start + 5000]])
        cluster.apply_rules([{"name": "overload", "view": "transformer/T0", "field": "power_w", "shed_above": 100_000,
                              "restore_below": 50_000, "hold_ms": 10_000, "mode": "armed", "webhook": webhook.url}])
        gateway, start_ms = Gateway(cluster.list_urls(), "gateway", {}), get_unix_ms() // 1000 * 1000
        post_readings(cluster, [reading for second in range(-200, 0) for reading in create_readings(start_ms + 1000 * second, 1000)])
        for second in range(42):
            time.sleep(max(0, start_ms + 1000 * second - get_unix_ms()) / 1000)
            if second == 20:
                wait_until(lambda: webhook.commands, 1, "the rule sheds")
            clock_error_ms = 0 if second <= 20 or is_control else 90_300 if "--conflict" in sys.argv else 90_000
            for reading in create_readings(start_ms + 1000 * second - clock_error_ms, 0 if second == 20 else 40_000):
                gateway.add_reading(reading)
        actions = [(command["action"], command["value"]) for _, command in webhook.commands]
        log_message(actions, len(gateway.rejections), "rejections:", {error["reason"] for _, error in gateway.rejections})
        return "the rule sent %s while its meters reported 160000 W" % actions[1:] if actions[1:] else None


run_main(run_test)
