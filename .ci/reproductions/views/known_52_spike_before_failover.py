#!/usr/bin/env python3
"""P7: a meter freezes at a spike that the overload does not need, the owner stops, and the hold restarts.

--needed lowers the other meters for 0.6 s after the spike, so the hold must restart.
"""
import signal
import sys
import time

from harness import Cluster, Gateway, Webhook, get_unix_ms, log_message, run_main, wait_until

HOLD_MS = 15_000


def run_test(unused_is_control):
    webhook = Webhook()
    rows = [("M%d" % index, "T0", "S0", "R1", "site-b", "") for index in range(4)]
    rows += [("M%d" % index, "T1", "S1", "R1", "site-a", "") for index in range(4, 9)]
    with Cluster(rows) as cluster:
        cluster.apply_rules([{"name": "overload", "view": "region/R1", "shed_above": 100_000, "restore_below": 50_000,
                              "hold_ms": HOLD_MS, "mode": "armed", "webhook": webhook.url}])
        owner = next(group["owner"] for group in cluster.get_status()["sites"][1]["groups"] if not group["catalog"])
        gateway = Gateway([url for url in cluster.list_urls("site-b") if url != cluster.get_url(owner)], None, {}, period_s=0.2)
        Gateway(cluster.list_urls("site-a"), None, {row[0]: {"power_w": 10} for row in rows[4:]})

        def report_power(power_w, duration_s):
            gateway.values = {"M%d" % index: {"power_w": power_w} for index in range(3)}
            time.sleep(duration_s)

        report_power(1_000, 5)
        start_ms = get_unix_ms()
        report_power(40_000, 6.4)
        gateway.add_reading({"meter_id": "M3", "timestamp_ms": get_unix_ms(), "power_w": 200_000})
        time.sleep(0.25)
        if "--needed" in sys.argv:
            report_power(1_000, 0.6)
            start_ms = get_unix_ms()
            report_power(40_000, 0.3)
        cluster.send_signal(owner, signal.SIGKILL)
        wait_until(lambda: webhook.commands, 40, "the rule sheds")
        delay_ms = webhook.commands[0][0] - start_ms
        log_message("shed after %d ms" % delay_ms)
        return None if HOLD_MS <= delay_ms < HOLD_MS + 5_000 else "shed was sent %d ms into the overload; hold_ms is %d" % (delay_ms, HOLD_MS)


run_main(run_test)
