#!/usr/bin/env python3
"""P7: a rule sends `restore` on last gasps although the owner has since received later readings of those meters.

A rule has shed. The supply is interrupted for 1 s, and the four meters send a last gasp through a healthy feed. They reboot, count from 1 again,
and report 160 kW twice a second. The hold is 10 s.
--control: the 0 W readings have 230 V, so they are no last gasps.
"""
import time

from command_receiver import CommandReceiver
from harness import Gateway, log, require, run_scenario


def run_test(cluster, is_control):
    cluster.create("a")
    gateway, receiver, node = Gateway(cluster), CommandReceiver(), cluster.nodes["a1"]
    meter_ids = [f"Ma0{index}" for index in range(4)]
    gateway.sequences = dict.fromkeys(meter_ids, 5000)
    receiver.arm_rules(cluster, {"name": "overload", "view": "transformer/Ta0", "shed_above": 100000, "restore_below": 50000, "hold_ms": 10000})

    def post_rounds(round_count, power_w, voltage_mv):
        results = set()
        for _ in range(round_count):
            readings = [{**gateway.create_reading(meter_id), "power_w": power_w, "voltage_mv": voltage_mv} for meter_id in meter_ids]
            for body in (readings, [], []):
                results.update(node.post_readings(body, "?feed=gateway"))
                time.sleep(0.16)
        return results

    post_rounds(30, 40000, 230000)
    require([command["action"] for command in receiver.commands] == ["shed"], f"expected one shed, got {receiver.commands}")
    post_rounds(2, 0, 230000 if is_control else 0)
    gateway.sequences.clear()
    results = post_rounds(30, 40000, 230000)
    require(results == {"acknowledged"}, f"expected no rejection, got {results}")
    log(node.send_request("GET", "/v1/rules")[1])
    return [f"while the meters reported 160000 W, the webhook got {command}" for command in receiver.commands[1:]]


run_scenario(run_test)
