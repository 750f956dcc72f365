#!/usr/bin/env python3
"""DUR-3, P6: a cut-off site does not resume after a power loss that costs one of its three disks.

--control omits the cut. After a violation, the script follows the way out that the status names.
"""
import shutil
from harness import Gateway, log, run_scenario


def run_power_loss(cluster, is_control):
    cluster.create("ab", {"a": 3, "b": 1}, use_proxy=True)
    gateway, names = Gateway(cluster), cluster.list_node_names("a")
    gateway.send_rounds(2)
    if not is_control:
        cluster.proxy.blocked_pairs = {frozenset("ab")}
    cluster.kill_nodes(*names)
    shutil.rmtree(cluster.nodes["a1"].data_directory)
    cluster.start_nodes(*names)
    readings = [gateway.create_reading("Ma00")]
    if not gateway.send_readings(readings, "a2", timeout_s=30):
        return []
    violations = ["site a saves nothing 30 s after all three nodes have started"]
    for arguments in (("force-recover", "--site", "a", "--confirm"), ("skip-verification", "a")):
        log(cluster.get_status(via=names))
        log(cluster.run_command("cluster", *arguments, via=names, check=False)[1])
        if not gateway.send_readings(readings, "a2", timeout_s=15):
            break
        violations.append(f"site a saves nothing 15 s after 'cluster {arguments[0]}'")
    return violations


run_scenario(run_power_loss)
