#!/usr/bin/env python3
"""RULE-1, P2: a resend of saved readings makes last gasps held, and blocks a justified `shed`.

Four meters without sequences report through one feed, in a partition of 17,000. Three send a last gasp. The gateway then
resends its acknowledged readings unchanged, as after a restart from an old checkpoint. The remaining meter draws 160 kW,
and the rule sheds above 100 kW. --control omits the resend.
"""
import time

from harness import Cluster, Gateway, Webhook, get_unix_ms, log_message, run_main, send_request, wait_until

METER_COUNT = 17_000


def post_readings(cluster, readings, query=""):
    def post_once():
        status, reply = send_request(cluster.get_url(), "/v1/readings" + query, "POST", readings, 30)
        return reply if status in (200, 422) else None

    return wait_until(post_once, 60, "POST /v1/readings returns 200 or 422")


def run_test(is_control):
    rows = [("M%d" % index, "T%d" % (0 if index < 4 else 1 + index // 50), "S1", "R1", "site-a", "") for index in range(METER_COUNT)]
    webhook = Webhook()
    with Cluster(rows, nodes_per_site=1) as cluster:
        for start in range(4, METER_COUNT, 5000):
            post_readings(cluster, [{"meter_id": row[0], "timestamp_ms": get_unix_ms(), "power_w": 1} for row in rows[start:start + 5000]])
        cluster.apply_rules([{"name": "overload", "view": "transformer/T0", "field": "power_w", "shed_above": 100_000,
                              "restore_below": 50_000, "hold_ms": 2000, "mode": "armed", "webhook": webhook.url}])
        gateway, sent_readings = Gateway(cluster.list_urls(), "gateway", {"M0": {"power_w": 1000, "voltage_mv": 230_000}}), []
        for cycle in range(41):
            for meter_id in ("M1", "M2", "M3"):
                sent_readings.append({"meter_id": meter_id, "timestamp_ms": get_unix_ms() - cycle * cycle % 37,
                                      "power_w": 1000 if cycle < 40 else 0, "voltage_mv": 230_000 if cycle < 40 else 0})
                gateway.add_reading(sent_readings[-1])
            time.sleep(1.5)
        for reading in [] if is_control else sent_readings:
            gateway.add_reading(reading)
        time.sleep(2)
        gateway.values["M0"] = {"power_w": 160_000, "voltage_mv": 230_000}
        deadline = time.monotonic() + 20
        while time.monotonic() < deadline and not webhook.commands:
            time.sleep(0.2)
        rule = cluster.get_json("/v1/rules")["rules"][0]
        log_message(len(gateway.rejections), "rejections:", {error["reason"] for _, error in gateway.rejections})
        return None if webhook.commands else "no shed in 20 s: %s, %s, held_source_count=%s" % (rule["phase"], rule["reason"], rule["held_source_count"])


run_main(run_test)
