#!/usr/bin/env python3
"""UPG-1: a healthy site from which a99bac65 has removed two dead nodes elects no owner after the upgrade.

OLD_TIELINE must name bin/tieline of a built a99bac65. --control removes the two nodes while they run.
"""
import os
import signal
import time

import harness
from harness import Gateway, log, require, run_scenario, wait_until


def run_test(cluster, is_control):
    new_executable, harness.TIELINE = harness.TIELINE, os.environ["OLD_TIELINE"]
    cluster.create("a", 5)
    gateway = Gateway(cluster)
    if not is_control:
        cluster.kill_nodes("a4", "a5")
        require(wait_until(lambda: any("voters are now [a1, a2, a3]," in open(node.log_file).read() for node in cluster.nodes.values()), 60),
                "a4 and a5 still vote after 60 s")
    for name in ("a4", "a5"):
        cluster.run_command("cluster", "remove-node", name)
        cluster.kill_nodes(name)
    time.sleep(5)
    gateway.send_rounds(3)
    require(cluster.wait_until_healthy(), "the cluster is not healthy before the upgrade")
    cluster.kill_nodes("a1", "a2", "a3", signal_number=signal.SIGTERM)
    harness.TIELINE = new_executable
    cluster.start_nodes("a1", "a2", "a3")
    failures = gateway.send_readings([gateway.create_reading(meter) for meter in cluster.topology], timeout_s=25)
    if not failures:
        return gateway.wait_for_match()
    log(cluster.get_status())
    log(cluster.run_command("cluster", "force-recover", "--site", "a", "--confirm", check=False)[1])
    log(f"after force-recover, {len(gateway.send_readings([reading for reading, _ in failures], timeout_s=10))} readings have no acknowledgement")
    return [f"expected 16 acknowledgements within 25 s of the upgrade, got retry for {len(failures)}"]


run_scenario(run_test)
