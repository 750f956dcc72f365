#!/usr/bin/env python3
"""FRESH-5, FRESH-8: timely meters whose coarse clock is set back to the correct time are listed as outages.

Each of 20 meters reports every 5 s on a clock that ticks every 4 s and is 47 s fast. After 30 s the clocks are corrected.
docs/actors.md says that they stay live, and allows other steps 4 to 10 s. --control uses exact clocks.
"""
import time

from harness import Cluster, SetupError, get_unix_ms, log_message, run_main, send_request, wait_until

METER_COUNT = 20
PERIOD_MS = 5000


def post_readings(cluster, readings, query=""):
    def post_once():
        status, reply = send_request(cluster.get_url(), "/v1/readings" + query, "POST", readings, 30)
        return reply if status in (200, 422) else None

    return wait_until(post_once, 60, "POST /v1/readings returns 200 or 422")


def run_test(is_control):
    tick_ms = 1 if is_control else 4000
    rows = [("M%d" % index, "T%d" % index, "S1", "R1", "site-a", "") for index in range(METER_COUNT)]
    with Cluster(rows, nodes_per_site=1) as cluster:
        start_ms, last_listed_s = get_unix_ms(), {}
        for index in range(METER_COUNT * 22):
            due_ms = start_ms + index * PERIOD_MS // METER_COUNT
            since_correction_ms = due_ms - start_ms - 30_000
            time.sleep(max(0, due_ms - get_unix_ms()) / 1000)
            clock_ms = due_ms + (47_000 if since_correction_ms < 0 else 0)
            post_readings(cluster, [{"meter_id": "M%d" % (index % METER_COUNT), "sequence": 1 + index // METER_COUNT,
                                     "timestamp_ms": clock_ms // tick_ms * tick_ms, "power_w": 500, "voltage_mv": 230_000}])
            if since_correction_ms >= 0:
                if get_unix_ms() - due_ms > 900:
                    raise SetupError("reading %d had a delay of over 900 ms" % index)
                for match in cluster.get_json("/v1/queries/outages")["matches"]:
                    last_listed_s[match["view"]] = since_correction_ms // 1000
        log_message("seconds from the correction to each transformer's last listing:", sorted(last_listed_s.values()))
        late_count = sum(seconds > 20 for seconds in last_listed_s.values())
        return "%d of %d transformers were outages over 20 s after the correction" % (late_count, METER_COUNT) if late_count else None


run_main(run_test)
