#!/usr/bin/env python3
"""P7: record-6 remains for readings that are rejected before they reach the owner's log.

A rule has shed. Its four meters send a last gasp, reboot, and report 160 kW twice a second with a field that is rejected.
Each transformer has another rejection. Expected: no `restore`. --control: the 0 W readings have 230 V, so they are no last gasps.
"""
import time

from command_receiver import CommandReceiver
from harness import log, require, run_scenario


def run_test(cluster, is_control):
    cluster.create("a", 1)
    receiver, node = CommandReceiver(), cluster.nodes["a1"]
    receiver.arm_rules(cluster, *({"name": f"overload-{index}", "view": f"transformer/Ta{index}", "shed_above": 100000, "restore_below": 50000,
                                   "hold_ms": 10000} for index in range(4)))

    def post_rounds(round_count, power_w, voltage_mv, overrides=({},) * 4):
        results = set()
        for _ in range(round_count):
            readings = [{"meter_id": f"Ma{transformer}{index}", "timestamp_ms": int(time.time() * 1000), "power_w": power_w,
                         "voltage_mv": voltage_mv, **overrides[transformer]} for transformer in range(4) for index in range(4)]
            for body in (readings, [], []):
                results.update((f"overload-{index // 4}", result) for index, result in enumerate(node.post_readings(body, "?feed=gateway")))
                time.sleep(0.16)
        return dict(results)

    post_rounds(30, 40000, 230000)
    require([command["action"] for command in receiver.commands] == ["shed"] * 4, f"expected four sheds, got {receiver.commands}")
    post_rounds(2, 0, 230000 if is_control else 0)
    results = post_rounds(30, 40000, 230000, ({"energy_wh": -1}, {"voltage_mv": 4294967295},
                                              {"timestamp_ms": int(time.time() * 1000) + 3600000}, {"voltage_mv": 16777215}))
    log(results)
    return [f"{command['rule']} sent {command['action']} on value={command['value']} while its meters reported 160000 W and got {results[command['rule']]}"
            for command in receiver.commands[4:]]


run_scenario(run_test)
