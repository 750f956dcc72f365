#!/usr/bin/env python3
"""P7, FRESH-5: one live meter whose clock is 2 minutes slow blocks a rule that does not need its value.

All 16 meters post numbered readings by plain HTTP. Transformer Ta0 is overloaded by meters with correct clocks. Ma33, on another
transformer and substation, draws 500 W. Expected: the rule on the region's overloaded_transformer_count sheds.
--control gives Ma33 a correct clock.
"""
from command_receiver import CommandReceiver
from harness import Gateway, log, run_scenario, wait_until


def run_test(cluster, is_control):
    cluster.write_topology = lambda: cluster.write_file("grid.csv", [
        "meter_id,transformer_id,substation_id,region_id,site,rating_kva", *(",".join((meter, *row, "100")) for meter, row in cluster.topology.items())])
    cluster.create("a", 1)
    gateway, receiver, node = Gateway(cluster), CommandReceiver(), cluster.nodes["a1"]
    receiver.arm_rules(cluster, {"name": "overloads", "view": "region/R1", "field": "overloaded_transformer_count", "shed_above": 0,
                                 "restore_below": -1, "hold_ms": 1000})

    def post_round():
        readings = [{**gateway.create_reading(meter), "power_w": 40000 if meter.startswith("Ma0") else 500} for meter in cluster.topology]
        readings[-1]["timestamp_ms"] -= 0 if is_control else 120_000
        gateway.send_readings(readings)
        return receiver.commands

    has_shed = wait_until(post_round, 40, 1)
    rule, view = node.send_request("GET", "/v1/rules")[1]["rules"][0], node.get_view("region/R1")
    log(cluster.run_command("explain", "region/R1", check=False)[1])
    return [] if has_shed else [f"no shed in 40 s: value={rule['value']} reason={rule['reason']} status={view['status']} "
                                f"held_source_count={rule['held_source_count']}"]


run_scenario(run_test)
