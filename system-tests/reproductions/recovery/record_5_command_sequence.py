#!/usr/bin/env python3
"""RULE-6: command sequences fall after a loss that includes topology changes, although all clocks are correct.

One site of three nodes. Two `topology apply` each add a meter (--control omits them), and a rule sends `shed` and `restore`.
Then all disks return as copies from before, or (--force-recover) only a node that missed all of this survives. The next `shed` must have a
higher sequence, because docs/rules.md requires receivers to ignore a lower one.
"""
import shutil
import sys
import time

from command_receiver import CommandReceiver
from harness import Gateway, log, require, run_scenario, wait_until


def run_test(cluster, is_control):
    cluster.create("a")
    names, gateway, receiver = cluster.list_node_names("a"), Gateway(cluster), CommandReceiver()
    directories = [cluster.nodes[name].data_directory for name in names]
    is_forced_recovery = "--force-recover" in sys.argv
    receiver.arm_rules(cluster, {"name": "overload", "view": "transformer/Ta0", "shed_above": 100000, "restore_below": 50000, "hold_ms": 0,
                                 "shed_effect_ms": 0})

    def wait_for_command(action, power_w):
        command_count = len(receiver.commands)

        def find_command():
            gateway.send_readings([{**gateway.create_reading(f"Ma0{index}"), "power_w": power_w} for index in range(4)])
            return next((command for command in receiver.commands[command_count:] if command["action"] == action), None)

        command = wait_until(find_command, 20)
        require(command, f"no {action} within 20 s")
        log(f"{action}: sequence={command['sequence']} decided_unix_ms={command['decided_unix_ms']}")
        return command

    gateway.send_rounds(2)
    if is_forced_recovery:
        cluster.kill_nodes("a3")
    else:
        cluster.kill_nodes(*names)
        for directory in directories:
            shutil.copytree(directory, directory + ".image")
        cluster.start_nodes(*names)
        require(cluster.wait_until_healthy(), "the cluster is not healthy after the restart")
    for index in range(0 if is_control else 2):
        cluster.topology[f"added{index}"] = cluster.topology["Ma00"]
        cluster.apply_topology()
    wait_for_command("shed", 40000)
    earlier = wait_for_command("restore", 1000)
    if is_forced_recovery:
        cluster.kill_nodes("a1", "a2")
        cluster.start_nodes("a3")
        time.sleep(3)
        cluster.run_command("cluster", "force-recover", "--site", "a", "--confirm")
    else:
        cluster.kill_nodes(*names)
        for directory in directories:
            shutil.rmtree(directory)
            shutil.move(directory + ".image", directory)
        cluster.start_nodes(*names)
    later = wait_for_command("shed", 40000)
    if later["sequence"] > earlier["sequence"]:
        return []
    return [f"shed has sequence {later['sequence']}, below {earlier['sequence']} of the restore that preceded it;"
            f" a conforming receiver ignores this rule for another {earlier['sequence'] / 2**20 - time.time():.0f} s"]


run_scenario(run_test)
