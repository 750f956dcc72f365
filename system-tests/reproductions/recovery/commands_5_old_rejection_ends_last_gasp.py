#!/usr/bin/env python3
"""P7, RULE-1: a late reading from before a last gasp makes the meter held, which blocks a justified shed indefinitely.

Three of four meters send a last gasp through a healthy feed. The gateway then delivers one reading of each from 30 s before it.
The fourth meter then reports 200 kW against a threshold of 100 kW. --control omits those readings.
"""
import random
import time

from command_receiver import CommandReceiver
from harness import log, require, run_scenario


def run_test(cluster, is_control):
    cluster.create("a", 1)
    receiver, node, history = CommandReceiver(), cluster.nodes["a1"], []
    meter_ids = [f"Ma0{index}" for index in range(4)]
    receiver.arm_rules(cluster, {"name": "overload", "view": "transformer/Ta0", "shed_above": 100000, "restore_below": 50000, "hold_ms": 1000})

    def post_rounds(round_count, ids, power_w, voltage_mv=230000):
        for _ in range(round_count):
            readings = [{"meter_id": meter_id, "timestamp_ms": int(time.time() * 1000), "power_w": power_w, "voltage_mv": voltage_mv} for meter_id in ids]
            history.extend(readings)
            for body in (readings, *[[]] * 7):
                node.post_readings(body, "?feed=gateway")
                time.sleep(random.uniform(0.17, 0.18))

    post_rounds(36, meter_ids, 1000)
    post_rounds(1, meter_ids[:3], 0, 0)
    post_rounds(5, meter_ids[3:], 1000)
    require(node.get_view("transformer/Ta0")["value"]["deenergized_meter_count"] == 3, "the last gasps were not saved")
    if not is_control:
        late_readings = [{**reading, "timestamp_ms": reading["timestamp_ms"] + 500} for reading in history[60:63]]
        results = node.post_readings(late_readings, "?feed=gateway")
        require(results == ["acknowledged"] * 3, f"expected no rejection, got {results}")
    post_rounds(12, meter_ids[3:], 200000)
    rule = node.send_request("GET", "/v1/rules")[1]["rules"][0]
    log(rule)
    return [] if receiver.commands else [f"no shed after 16 s at 200000 W: phase={rule['phase']} reason={rule['reason']}"]


run_scenario(run_test)
