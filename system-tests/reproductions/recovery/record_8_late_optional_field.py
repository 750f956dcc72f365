#!/usr/bin/env python3
"""FRESH-6, P7: a meter's newest voltage and energy are discarded if a reading without those fields overtakes them.

Sequence 1 has 190 V and 100 Wh, sequence 2 has 230 V and 200 Wh, and all later readings have only a power. Sequence 2 arrives just after
sequence 3, as after one `retry` (--control: in order). A rule sheds after 3 s below 207 V.
"""
import time

from command_receiver import CommandReceiver
from harness import Gateway, require, run_scenario


def run_test(cluster, is_control):
    cluster.create("a")
    gateway, receiver = Gateway(cluster), CommandReceiver()
    receiver.arm_rules(cluster, {"name": "undervoltage", "view": "transformer/Ta0", "field": "min_voltage_mv",
                                 "shed_below": 207000, "restore_above": 220000, "hold_ms": 3000})
    gateway.send_rounds(3, via="a1")
    readings = []
    for fields in ({"voltage_mv": 190000, "energy_wh": 100}, {"voltage_mv": 230000, "energy_wh": 200}, dict[str, int]()):
        readings.append({**gateway.create_reading("Ma00"), **fields})
        time.sleep(0.1)
    for index in (0, 1, 2) if is_control else (0, 2, 1):
        require(not gateway.send_readings([readings[index]], "a1"), f"{readings[index]} was not acknowledged")
    gateway.send_rounds(60, via="a1")
    view = cluster.nodes["a1"].get_view("transformer/Ta0")
    actual = (view["value"]["min_voltage_mv"], view["value"]["energy_wh"], [command["action"] for command in receiver.commands])
    is_correct = actual[0] != 190000 and actual[1:] == (200, [])
    return [] if is_correct else [f"expected (230000, 200, []) as voltage, energy and commands, got {actual} with status {view['status']}"]


run_scenario(run_test)
