#!/usr/bin/env python3
"""RULE-1: an invalid reading that precedes a last gasp in one request makes the meter held, and blocks a `shed`.

Three of each transformer's four meters send an invalid reading and then a last gasp. The fourth draws 160 kW against 100 kW.
--control posts the invalid readings one request earlier.
"""
import time

from harness import Cluster, Webhook, get_unix_ms, run_main, send_request

KINDS = ("boot_clock", "same_second", "null_timestamp", "exact_clock")


def run_test(is_control):
    rows = [("%s-%d" % (kind, index), kind, "S1", "R1", "site-a", "") for kind in KINDS for index in range(4)]
    webhook, token, start_ms = Webhook(), None, get_unix_ms()
    with Cluster(rows, nodes_per_site=1) as cluster:
        cluster.apply_rules([{"name": kind.replace("_", "-"), "view": "transformer/" + kind, "field": "power_w", "shed_above": 100_000,
                              "restore_below": 50_000, "hold_ms": 2000, "mode": "armed", "accept_unproven": kind == "boot_clock", "webhook": webhook.url} for kind in KINDS])

        def create_readings(indexes, sequence, power_w, is_invalid=False):
            now_ms = get_unix_ms() - 20 * is_invalid
            timestamps = (now_ms - start_ms, now_ms // 1000 * 1000, None if is_invalid else now_ms, now_ms)
            return [{"meter_id": "%s-%d" % (kind, index), "sequence": sequence, "timestamp_ms": timestamp_ms, "power_w": power_w,
                     "voltage_mv": 4294967295 if is_invalid else 230_000 if power_w else 0}
                    for kind, timestamp_ms in zip(KINDS, timestamps) for index in indexes]

        for sequence in range(1, 140):
            readings = create_readings([0], sequence, 1000 if sequence < 50 else 160_000)
            if sequence < 39:
                readings += create_readings([1, 2, 3], sequence, 1000)
            if sequence == (39 if is_control else 40):
                readings += create_readings([1, 2, 3], 39, 1000, True)
            if sequence == 40:
                readings += create_readings([1, 2, 3], 40, 0)
            query = "?feed=gateway" + ("&feed_token=" + token if token else "")
            token = send_request(cluster.get_url(), "/v1/readings" + query, "POST", readings)[1].get("feed_token")
            time.sleep(0.2)
        blocked = {rule["name"]: rule["reason"] for rule in cluster.get_json("/v1/rules")["rules"] if rule["state"] != "shed"}
        return "no shed in 18 s: %s" % blocked if blocked else None


run_main(run_test)
