#!/usr/bin/env python3
"""P7: `restore` is sent on last gasps as soon as their lost feed returns, before a meter with supply has to report.

--failover stops the owner a second after the feed has returned.
"""
import signal
import sys
import time

from harness import Cluster, Gateway, Webhook, get_unix_ms, log_message, run_main, wait_until


def run_test(unused_is_control):
    rows = [("M%d" % index, "T0", "S1", "R1", "site-a", "") for index in range(4)]
    webhook = Webhook()
    with Cluster(rows) as cluster:
        gateway = Gateway(cluster.list_urls(), "gateway", {row[0]: {"power_w": 160_000 if row is rows[0] else 1_000, "voltage_mv": 230_000} for row in rows})
        cluster.apply_rules([{"name": "overload", "view": "transformer/T0", "shed_above": 100_000, "restore_below": 50_000, "shed_effect_ms": 0,
                              "hold_ms": 2_000, "mode": "armed", "webhook": webhook.url}])
        wait_until(lambda: webhook.commands, 30, "the rule sheds")
        gateway.values = {"M0": gateway.values["M0"]}
        time.sleep(0.3)
        for row in rows[1:]:
            gateway.add_reading({"meter_id": row[0], "timestamp_ms": get_unix_ms(), "power_w": 0, "voltage_mv": 0})
        wait_until(lambda: not gateway.pending, 5, "the last gasps are saved")
        gateway.paused = True
        gateway.values = {"M0": {"power_w": 1_000, "voltage_mv": 230_000}}
        time.sleep(8)
        owner = next(group["owner"] for group in cluster.get_status()["sites"][0]["groups"] if not group["catalog"])
        gateway.paused = False
        return_ms = get_unix_ms()
        if "--failover" in sys.argv:
            gateway.urls.remove(cluster.get_url(owner))
            time.sleep(1)
            cluster.send_signal(owner, signal.SIGTERM)
        wait_until(lambda: webhook.commands[-1][1]["action"] == "restore", 20, "the rule restores")
        delay_ms = webhook.commands[-1][0] - return_ms
        log_message("restore after %d ms" % delay_ms)
        return "restore was sent %d ms after the feed returned" % delay_ms if delay_ms < 6_000 else None


run_main(run_test)
