#!/usr/bin/env python3
"""P7: rules shed load on readings that all arrive 50 s or an hour late, with or without a feed, with or without a hold.

Each view also has a rule whose `max_clock_lag_ms` covers the age, which must shed after the probation of 30 s.
"""
import time

from harness import Cluster, Gateway, Webhook, get_unix_ms, run_main

CASES = [("gateway", 3_600_000), ("", 3_600_000), ("", 50_000)]
RULE_KINDS = {"immediate": {"hold_ms": 0}, "hold": {"hold_ms": 2_000}, "declared": {"hold_ms": 2_000, "max_clock_lag_ms": 3_700_000}}


def run_test(unused_is_control):
    webhook = Webhook()
    with Cluster([("M%d" % index, "T%d" % index, "S1", "R1", "site-a", "") for index in range(len(CASES))]) as cluster:
        rules = [dict(keys, name="%s-%d" % (kind, index), view="transformer/T%d" % index, shed_above=100_000, restore_below=50_000,
                      mode="armed", webhook=webhook.url) for index in range(len(CASES)) for kind, keys in RULE_KINDS.items()]
        cluster.apply_rules(rules)
        gateways = [Gateway(cluster.list_urls(), feed, {}) for feed, _ in CASES]
        for sequence in range(1, 43):
            for index, (_, delay_ms) in enumerate(CASES):
                gateways[index].add_reading({"meter_id": "M%d" % index, "sequence": sequence, "timestamp_ms": get_unix_ms() - delay_ms, "power_w": 160_000})
            time.sleep(1)
        rule_names = sorted({command["rule"] for _, command in webhook.commands})
        expected_names = [rule["name"] for rule in rules if "max_clock_lag_ms" in rule]
        return None if rule_names == expected_names else "expected commands of %s, got %s" % (expected_names, rule_names)


run_main(run_test)
