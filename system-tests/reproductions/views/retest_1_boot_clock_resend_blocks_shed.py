#!/usr/bin/env python3
"""RULE-1, P2: an unchanged retry makes the last gasps of meters with boot-relative clocks held, and blocks a `shed`.

In a partition of 20,000, three of a transformer's four meters send a last gasp. The gateway resends their last 30 readings.
The fourth meter draws 160 kW against 100 kW. --control omits the resend.
"""
import time

from harness import Cluster, Gateway, Webhook, log_message, run_main, send_request, wait_until

METER_COUNT = 20_000


def post_readings(cluster, readings):
    wait_until(lambda: send_request(cluster.get_url(), "/v1/readings", "POST", readings, 30)[0] in (200, 422), 60, "the POST is answered")


def create_reading(meter_id, sequence, power_w=1000):
    return {"meter_id": meter_id, "sequence": sequence, "timestamp_ms": 1000 * sequence + 7, "power_w": power_w,
            "voltage_mv": 230_000 if power_w else 0}


def run_test(is_control):
    rows = [("M%d" % index, "T%d" % (0 if index < 4 else 1 + index // 50), "S1", "R1", "site-a", "") for index in range(METER_COUNT)]
    webhook = Webhook()
    with Cluster(rows, nodes_per_site=1) as cluster:
        for sequence in range(1, 41):
            for start in range(4, METER_COUNT, 5000):
                post_readings(cluster, [create_reading(row[0], sequence) for row in rows[start:start + 5000]])
        cluster.apply_rules([{"name": "overload", "view": "transformer/T0", "field": "power_w", "shed_above": 100_000,
                              "restore_below": 50_000, "hold_ms": 2000, "mode": "armed", "accept_unproven": True, "webhook": webhook.url}])
        gateway, sent_readings = Gateway(cluster.list_urls(), "gateway", {"M0": {"power_w": 1000, "voltage_mv": 230_000}}), []
        for sequence in range(1, 41):
            for meter_id in ("M1", "M2", "M3"):
                sent_readings.append(create_reading(meter_id, sequence, 1000 if sequence < 40 else 0))
                gateway.add_reading(sent_readings[-1])
            time.sleep(1)
        for reading in [] if is_control else sent_readings[-90:]:
            gateway.add_reading(reading)
        time.sleep(2)
        gateway.values["M0"] = {"power_w": 160_000, "voltage_mv": 230_000}
        deadline = time.monotonic() + 15
        while time.monotonic() < deadline and not webhook.commands:
            time.sleep(0.2)
        rule = cluster.get_json("/v1/rules")["rules"][0]
        log_message(len(gateway.rejections), "rejections:", {error["reason"] for _, error in gateway.rejections})
        return None if webhook.commands else "no shed in 15 s: %s, %s, held_source_count=%s" % (rule["phase"], rule["reason"], rule["held_source_count"])


run_main(run_test)
