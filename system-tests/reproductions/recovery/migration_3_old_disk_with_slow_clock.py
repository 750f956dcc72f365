#!/usr/bin/env python3
"""DUR-3, DUR-4: after a finished forced recovery, a power loss with an old disk in the recovered node stops the site.

That node restarts with a clock that is one hour behind. --control keeps the present disk.
"""
import shutil
import time

from harness import Gateway, log, require, run_scenario
from wrong_clock import offset_wall_clock


def run_test(cluster, is_control):
    cluster.create("a", 3)
    gateway = Gateway(cluster)
    gateway.send_rounds(3)
    cluster.kill_nodes("a2", "a3")
    time.sleep(3)
    data_directory = cluster.nodes["a1"].data_directory
    shutil.copytree(data_directory, data_directory + "-old")
    cluster.run_command("cluster", "force-recover", "--site", "a", "--confirm")
    urls = [cluster.define_node(name, "a").url for name in ("a4", "a5")]
    cluster.start_nodes("a4", "a5")
    cluster.run_command("cluster", "add-node", *urls, via=["a1"])
    for name in ("a2", "a3"):
        cluster.run_command("cluster", "remove-node", name)
    gateway.send_rounds(3)
    require(cluster.wait_until_healthy(), "the cluster is not healthy after the forced recovery")
    cluster.kill_nodes("a1", "a4", "a5")
    if not is_control:
        shutil.rmtree(data_directory)
        shutil.move(data_directory + "-old", data_directory)
    with offset_wall_clock(-3600):
        cluster.start_nodes("a1", wait=False)
    cluster.start_nodes("a4", "a5")
    failures = gateway.send_readings([gateway.create_reading(meter) for meter in cluster.topology], timeout_s=15)
    log(cluster.get_status())
    return [f"expected 16 acknowledgements within 15 s of the restart, got retry for {len(failures)}"] if failures else gateway.wait_for_match()


run_scenario(run_test)
