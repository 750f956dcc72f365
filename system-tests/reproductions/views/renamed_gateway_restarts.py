#!/usr/bin/env python3
"""FRESH-3: of two renamed HTTP gateways, one restarts under the shared name and vouches for the other's dark meter, M2."""
import time

from harness import Cluster, Gateway, get_unix_ms, log_message, run_main


def run_test(unused_is_control):
    with Cluster([("M%d" % index, "T%d" % index, "S1", "R1", "site-a", "") for index in range(3)]) as cluster:
        gateways = [Gateway(cluster.list_urls()[index:], "shared", {"M%d" % index: {"power_w": 1_000}}) for index in range(2)]
        gateways[0].add_reading({"meter_id": "M2", "timestamp_ms": get_unix_ms(), "power_w": 0, "voltage_mv": 0})
        time.sleep(12)
        for gateway in gateways:
            gateway.stopped = True
        Gateway(cluster.list_urls(), "shared", {"M1": {"power_w": 1_000}})
        time.sleep(4)
        log_message(cluster.get_json("/v1/feeds"), cluster.get_view("transformer/T2"))
        statuses = [cluster.get_view("transformer/T%d" % index)["status"] for index in range(3)]
        return None if statuses == ["stale", "fresh", "stale"] else "expected T0 and T2 stale and T1 fresh, got %s" % statuses


run_main(run_test)
