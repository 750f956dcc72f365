#!/usr/bin/env python3
"""RULE-8, CON-2: once a rule's view has moved to another partition, `undelivered_action` is null although its last command expired.

--control moves another transformer.
"""
import json
import time
from harness import Gateway, allocate_port, require, run_scenario, wait_until


def run_test(cluster, is_control):
    cluster.create("ab")
    gateway, node = Gateway(cluster), cluster.nodes["a1"]
    rule = {"name": "overload", "view": "transformer/Ta0", "shed_above": 5000, "restore_below": 500, "hold_ms": 0,
            "mode": "armed", "webhook": f"http://127.0.0.1:{allocate_port()}/"}
    cluster.run_command("rules", "apply", cluster.write_file("rules.yaml", [json.dumps({"rules": [rule]})]))

    def list_states():
        return [(row["state"], row["undelivered_action"]) for row in node.send_request("GET", "/v1/rules")[1].get("rules", [])]

    for power_w in (9000, 9000, 500, 500):
        gateway.send_readings([{**gateway.create_reading(meter), "power_w": power_w} for meter in cluster.topology])
        time.sleep(1)
    require(wait_until(lambda: list_states() == [("unknown", "shed")], 15), "the command did not expire")
    moved_transformer = "Ta1" if is_control else "Ta0"
    cluster.topology.update({meter: (row[0], "Sb0", "R1", "b") for meter, row in cluster.topology.items() if row[0] == moved_transformer})
    cluster.apply_topology()
    time.sleep(3)
    states = wait_until(list_states, 10)
    return [] if states == [("unknown", "shed")] else [f"expected the state and undelivered_action ('unknown', 'shed'), got {states}"]


run_scenario(run_test)
