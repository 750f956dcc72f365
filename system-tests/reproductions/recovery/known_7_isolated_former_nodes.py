#!/usr/bin/env python3
"""Former nodes of a site acknowledge nothing in isolation. What they acknowledge after a false confirm-site is reported.

Site a is taken over. Its nodes start while they are cut off (--control leaves them stopped), and the cut then ends.
"""
import time
from harness import Gateway, log, require, run_scenario, wait_until


def run(cluster, is_control):
    cluster.create("ab", use_proxy=True)
    gateway, names = Gateway(cluster), cluster.list_node_names("a")
    gateway.send_rounds(3)
    require(wait_until(lambda: cluster.get_status().count(": lag ") == 2, 30, 1), "a site has no standby copy")
    cluster.kill_nodes(*names)
    cluster.take_over_site("a", via=["b1"])
    if not is_control:
        cluster.proxy.blocked_pairs = {frozenset("ab")}
        cluster.start_nodes(*names)
        readings = [gateway.create_reading("Ma00")]
        if not gateway.send_readings(readings, "a1", timeout_s=10):
            return ["the former nodes acknowledged a reading without a confirmation"]
        cluster.run_command("cluster", "confirm-site", "a", via=names)
        require(not gateway.send_readings(readings, "a1", timeout_s=30), "the former nodes did not serve")
        cluster.proxy.blocked_pairs = set()
        require(wait_until(lambda: not any(cluster.nodes[name].is_running() for name in names), 30, 1), "a former node still runs")
    time.sleep(2)
    status = cluster.get_status(via=["b1"])
    log(status)
    if ("former nodes of the site served" in status) == is_control:
        return ["expected a reported loss only after the isolated service: " + status]
    cluster.run_command("cluster", "acknowledge-loss", via=["b1"])
    exit_code, output = cluster.run_command("cluster", "status", "--check", via=["b1"], check=False)
    return [output] if exit_code else []


run_scenario(run)
