#!/usr/bin/env python3
"""P7, docs/rules.md: a change of owner lets an outdated last gasp confirm a restore right after its lost feed returns.

Three meters of Ta0 send last gasps, their feed is lost for 8 s, and it returns. The owner then gets SIGTERM (--control omits that).
With --move, Ta0 moves to site b instead. Expected: no restore within the silence timeout of 6 s after the return.
"""
import re
import signal
import sys
import threading
import time

from command_receiver import CommandReceiver
from harness import Gateway, log, require, run_scenario, wait_until


def run_test(cluster, is_control):
    is_move = "--move" in sys.argv
    cluster.create(*(("ab", 1) if is_move else ("a", 3)))
    gateway, receiver, is_connected, readings = Gateway(cluster), CommandReceiver(), threading.Event(), []
    receiver.arm_rules(cluster, {"name": "overload", "view": "transformer/Ta0", "shed_above": 100000, "restore_below": 50000, "hold_ms": 1000})
    owner_name = re.search(r"partition 1 +owner (\w+)", cluster.get_status())[1]
    node = next(node for node in cluster.nodes.values() if node.name != owner_name)

    has_overload_ended = threading.Event()

    def run_feed():
        while is_connected.wait():
            batch = list(readings)
            load = {**gateway.create_reading("Ma00"), "power_w": 1000 if has_overload_ended.is_set() else 160000}
            for reading, result in zip(batch, node.post_readings([*batch, load], "?feed=gateway")):
                if result != "retry":
                    readings.remove(reading)
            time.sleep(0.1)

    def send_round(**fields):
        readings.extend({**gateway.create_reading(f"Ma0{index}"), **fields} for index in range(1, 4))
        require(wait_until(lambda: not readings, 10, 0.01), "the readings were not acknowledged")
        return receiver.commands

    is_connected.set()
    threading.Thread(target=run_feed, daemon=True).start()
    require(wait_until(lambda: send_round(power_w=1000, voltage_mv=230000), 20, 1), "the rule did not shed")
    send_round(power_w=0, voltage_mv=0)
    is_connected.clear()
    time.sleep(8)
    require(len(receiver.commands) == 1, "the rule restored before its feed returned")
    has_overload_ended.set()
    is_connected.set()
    return_time = time.time()
    time.sleep(0.5)
    if is_move and not is_control:
        cluster.topology.update({f"Ma0{index}": ("Ta0", "Sb0", "R1", "b") for index in range(4)})
        cluster.apply_topology()
    elif not is_control:
        cluster.nodes[owner_name].process.send_signal(signal.SIGTERM)
    require(wait_until(lambda: len(receiver.commands) > 1, 15), "the rule did not restore")
    delay_s = receiver.commands[1]["decided_unix_ms"] / 1000 - return_time
    log(f"restore after {delay_s:.1f} s")
    return [f"expected no restore within 6 s of the feed's return, got one after {delay_s:.1f} s"] if delay_s < 5.5 else []


run_scenario(run_test)
