#!/usr/bin/env python3
"""P7, RULE-2: a continuous sag never passes a hold if meters send their voltage in only every n-th reading.

Each transformer has 30 meters that report every 2 s through a feed. Every voltage is 190 V. The meters take turns, so a new voltage
arrives every 2 s, and min_voltage_mv is 190000 in every version. Expected: a shed after the hold of 10 s.
--control sends the voltage in every second reading.
"""
import time

from command_receiver import CommandReceiver
from harness import log, run_scenario

VOLTAGE_PERIODS_S = (4, 8, 10, 30, 60)
METER_COUNT = 30


def run_test(cluster, is_control):
    cluster.create("a", 1, topology={f"M{period_s}-{index}": (f"T{period_s}", "S1", "R1", "a")
                                     for period_s in VOLTAGE_PERIODS_S for index in range(METER_COUNT)})
    receiver, node, observations = CommandReceiver(), cluster.nodes["a1"], {}
    receiver.arm_rules(cluster, *({"name": f"period-{period_s}-hold-{hold_s}", "view": f"transformer/T{period_s}", "field": "min_voltage_mv",
                                   "shed_below": 207000, "restore_above": 215000, "hold_ms": hold_s * 1000}
                                  for period_s in VOLTAGE_PERIODS_S for hold_s in (10, 20)))
    for round_index in range(30):
        readings = [{"meter_id": f"M{period_s}-{index}", "sequence": round_index + 1, "timestamp_ms": int(time.time() * 1000), "power_w": 500,
                     **({} if (round_index + index) % (2 if is_control else period_s // 2) else {"voltage_mv": 190000})}
                    for period_s in VOLTAGE_PERIODS_S for index in range(METER_COUNT)]
        for body in (readings, *[[]] * 9):
            node.post_readings(body, "?feed=gateway")
            time.sleep(0.19)
        for rule in node.send_request("GET", "/v1/rules")[1]["rules"]:
            observations.setdefault(rule["name"], set()).add((rule["value"], rule["phase"], rule["reason"]))
    shed_names = {command["rule"] for command in receiver.commands}
    log({command["rule"]: command["decided_unix_ms"] - receiver.commands[0]["decided_unix_ms"] for command in receiver.commands})
    return [f"{name} did not shed in 60 s; its (value, phase, reason) were {states}" for name, states in observations.items() if name not in shed_names]


run_scenario(run_test)
