#!/usr/bin/env python3
"""RES-2: paused Java clients keep every binary connection, so that no other client can connect.

--control ends the clients instead of pausing them.
"""
import signal
import time
from harness import Gateway, log, require, run_scenario

MAX_CONNECTION_COUNT = 8
PAUSE_DURATION_S = 40


def run_test(cluster, is_control):
    write_file = cluster.write_file
    limits = [f"limits: {{max_connection_count: {MAX_CONNECTION_COUNT}}}"]
    cluster.write_file = lambda name, lines: write_file(name, lines + limits if name.endswith(".yaml") else lines)
    cluster.create("a", 1)
    Gateway(cluster).send_rounds(1)
    node = cluster.nodes["a1"]
    for _ in range(MAX_CONNECTION_COUNT + 1):
        client = cluster.start_command("watch", "region/R1")
        is_connected = "power_w" in client.stdout.readline()
        client.send_signal(signal.SIGKILL if is_control else signal.SIGSTOP)
        if not is_connected:
            break
    require(is_control or "has reached its limit" in open(node.log_file).read(), "the node has refused no connection")
    time.sleep(PAUSE_DURATION_S)
    log([line for line in node.send_request("GET", "/metrics")[1]["text"].splitlines() if line.startswith("tieline_client_connections")])
    _, output = cluster.run_command("watch", "region/R1", "--seconds", "3", check=False)
    return [] if "power_w" in output else [f"expected a view after a pause of {PAUSE_DURATION_S} s, got: {output}"]


run_scenario(run_test)
