#!/usr/bin/env python3
"""Lowering silent_after_ms during a hold lets a frozen value count toward it, so a rule sheds too early.

The rule needs 45 s above 50,000 W. Ma00 reports 100,000 W once, at 0 s. The other meters exceed the threshold only from 22 s on,
so `shed` is due at 67 s. At 40 s, silent_after_ms goes from 120,000 back to its default. --control sets degraded_percent instead.
"""
import time
from harness import Gateway, log, require, run_scenario


def run_test(cluster, is_control):
    cluster.create("a")
    gateway, node = Gateway(cluster), cluster.nodes["a1"]
    cluster.run_command("cluster", "set", "silent_after_ms=120000")
    rule = "  - {name: overload, view: region/R1, shed_above: 50000, restore_below: 100, hold_ms: 45000}"
    cluster.run_command("rules", "apply", cluster.write_file("rules.yaml", ["rules:", rule]))
    gateway.send_rounds(5)
    gateway.send_readings([{**gateway.create_reading("Ma00"), "power_w": 100000}])
    start_time, process = time.time(), None
    while (elapsed_s := time.time() - start_time) < 90:
        power_w = 1000 if elapsed_s < 22 else 5000
        gateway.send_readings([{**gateway.create_reading(meter), "power_w": power_w} for meter in cluster.topology if meter != "Ma00"])
        if elapsed_s > 39 and not process:
            process = cluster.start_command("cluster", "set", "degraded_percent=11" if is_control else "silent_after_ms=6000")
        decisions = node.send_request("GET", "/v1/decisions")[1].get("decisions", [])
        if any(decision["action"] == "shed" and decision["outcome"] != "blocked" for decision in decisions):
            summary = f"`shed` was decided at {elapsed_s:.1f} s, after {elapsed_s - 22:.1f} s of the 45 s hold on current values"
            log(summary)
            return [summary] if elapsed_s < 65 else []
        time.sleep(0.5)
    require(False, "the rule did not decide within 90 s")


run_scenario(run_test)
