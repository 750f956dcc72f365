#!/usr/bin/env python3
"""UPG-1, P7: an upgrade suspends the armed rules of a cluster that was once restored from a backup.

OLD_TIELINE must name bin/tieline of a built a99bac65. That release restores a backup and gets `rules apply`. After a full stop, this
checkout opens its data. Expected: a shed at 160 kW. --control omits the backup and the restore.
"""
import os

import harness
from command_receiver import CommandReceiver
from harness import Gateway, log, run_scenario, wait_until


def run_test(cluster, is_control):
    new_executable, harness.TIELINE = harness.TIELINE, os.environ["OLD_TIELINE"]
    cluster.create("a", 1)
    gateway, receiver, name = Gateway(cluster), CommandReceiver(), "a1"
    if not is_control:
        backup_directory, name = os.path.join(cluster.directory, "backup"), "r1"
        cluster.run_command("cluster", "backup", "--output", backup_directory)
        cluster.kill_nodes("a1")
        cluster.define_node(name, "a")
        cluster.start_nodes(name)
        cluster.run_command("cluster", "restore", "--input", backup_directory)
    receiver.arm_rules(cluster, {"name": "overload", "view": "transformer/Ta0", "shed_above": 100000, "restore_below": 50000, "hold_ms": 1000})
    cluster.kill_nodes(name)
    harness.TIELINE = new_executable
    cluster.start_nodes(name)

    def post_round():
        gateway.send_readings([{**gateway.create_reading(f"Ma0{index}"), "power_w": 40000} for index in range(4)])
        return receiver.commands

    has_shed = wait_until(post_round, 20)
    rule = cluster.nodes[name].send_request("GET", "/v1/rules")[1]["rules"][0]
    log(rule)
    return [] if has_shed else [f"no shed after 20 s at 160000 W: phase={rule['phase']} reason={rule['reason']}"]


run_scenario(run_test)
