#!/usr/bin/env python3
"""P7: a hold passes on readings that are older than max_clock_lag_ms (6 s), of clocks that are running and correct to within 0.5 s.

Each meter's path has a delay that rises once and then stays constant. Its overload has ended when the first reading of it arrives.
- small-step-back: the clock steps back by 0.5 s when the delay rises from 0 to 30 s.
- two-delays: the delay rises from 4 s to 9.5 s.
--control omits the step back and the initial delay.
"""
import time

from harness import Cluster, Gateway, SetupError, Webhook, get_unix_ms, log_message, run_main, wait_until

PERIOD_MS = 250
FIRST_DELAYED_INDEX = 34
# (step back, initial delay, later delay, start of the overload), in ms
CASES = {"small-step-back": (500, 0, 30_000, 32_000), "two-delays": (0, 4_000, 9_500, 22_000),
         "no-delay": (0, 0, 0, 32_000)}
OVERLOAD_DURATION_MS = 6_000


def run_test(is_control):
    webhook = Webhook()
    with Cluster([("M-" + name, "T-" + name, "S1", "R1", "site-a", "") for name in CASES]) as cluster:
        cluster.apply_rules([{"name": name, "view": "transformer/T-" + name, "shed_above": 100_000, "restore_below": 50_000, "hold_ms": 2_000,
                              "mode": "armed", "webhook": webhook.url} for name in CASES])
        gateway = Gateway(cluster.list_urls(), "gateway", {})
        wait_until(lambda: gateway.token, 10, "the gateway has a token")
        start_ms = get_unix_ms() // 1_000 * 1_000 + 2_000
        schedule = []
        for name, (step_back_ms, initial_delay_ms, later_delay_ms, overload_start_ms) in CASES.items():
            if is_control:
                step_back_ms, initial_delay_ms = 0, 0
            for index in range(300):
                elapsed_ms, is_delayed = index * PERIOD_MS, index >= FIRST_DELAYED_INDEX
                reading = {"meter_id": "M-" + name, "sequence": index + 1, "timestamp_ms": start_ms + elapsed_ms - is_delayed * step_back_ms,
                           "power_w": 160_000 if 0 <= elapsed_ms - overload_start_ms < OVERLOAD_DURATION_MS else 1_000}
                schedule.append((elapsed_ms + (later_delay_ms if is_delayed else initial_delay_ms), reading))
        for arrival_ms, reading in sorted(schedule, key=lambda entry: entry[0]):
            if arrival_ms < 72_000:
                time.sleep(max(0, start_ms + arrival_ms - get_unix_ms()) / 1_000)
                with gateway.lock:
                    gateway.pending[reading["meter_id"], reading["sequence"]] = reading
        # The time from the end of the overload to the command.
        delays_ms = {command["rule"]: arrival_ms - start_ms - CASES[command["rule"]][3] - OVERLOAD_DURATION_MS
                     for arrival_ms, command in webhook.commands if command["action"] == "shed"}
        log_message(delays_ms, gateway.rejections[:2])
        if delays_ms.pop("no-delay", None) is None:
            raise SetupError("the rule without a delay did not shed")
        return "expected no shed on delayed readings, got one this many ms after the overload had ended: %s" % delays_ms if delays_ms else None


run_main(run_test)
