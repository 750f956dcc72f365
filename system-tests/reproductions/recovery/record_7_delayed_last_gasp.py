#!/usr/bin/env python3
"""RULE-1: "A last gasp behind a confirmed feed is not held". One that arrives over 6 s late stays held, and blocks a justified `shed`.

Three of a transformer's four meters lose their supply while their gateway is cut off for 8 s (--control: 3 s). The gateway then delivers
the last gasps as current readings and confirms its feed. The remaining meter draws 160 kW, and the rule sheds above 100 kW.
"""
import time

from command_receiver import CommandReceiver
from harness import Gateway, log, require, run_scenario


def run_test(cluster, is_control):
    cluster.create("a")
    gateway, receiver, node = Gateway(cluster), CommandReceiver(), cluster.nodes["a1"]
    meter_ids = [f"Ma0{index}" for index in range(4)]
    receiver.arm_rules(cluster, {"name": "overload", "view": "transformer/Ta0", "shed_above": 100000, "restore_below": 50000, "hold_ms": 2000})

    def create_readings(reporting_ids, power_w, voltage_mv):
        return [{**gateway.create_reading(meter_id), "power_w": power_w, "voltage_mv": voltage_mv} for meter_id in reporting_ids]

    def post_readings(readings):
        for body in (readings, [], []):
            require(set(node.post_readings(body, "?feed=gateway")) <= {"acknowledged"}, "a reading was not acknowledged")
            time.sleep(0.16)

    gateway.send_rounds(1)
    for _ in range(6):
        post_readings(create_readings(meter_ids, 1000, 230000))
    last_gasps = create_readings(meter_ids[1:], 0, 0)
    time.sleep(3 if is_control else 8)
    post_readings(last_gasps)
    for _ in range(50):
        post_readings(create_readings(meter_ids[:1], 160000, 230000))
    log(node.send_request("GET", "/v1/feeds")[1])
    rule = node.send_request("GET", "/v1/rules")[1]["rules"][0]
    return [] if receiver.commands else [f"no shed in 25 s: {rule['phase']}, {rule['reason']}, held_source_count={rule['held_source_count']}"]


run_scenario(run_test)
