#!/usr/bin/env python3
"""DUR-3, P6: a cut-off site loses power and one of its three disks. It says that it waits, and resumes after confirm-site.

--control omits the cut. The site must then resume unaided.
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
    if not is_control:
        if not gateway.send_readings(readings, "a2", timeout_s=10):
            return ["site a saved a reading without a confirmation"]
        command = "tieline cluster confirm-site a"
        for text, expected in ((cluster.get_status(via=names), command),
                               (str(cluster.nodes["a2"].send_request("GET", "/v1/cluster")), command),
                               (str(cluster.nodes["a2"].send_request("GET", "/metrics")), 'tieline_site_unconfirmed{node="a2",owner_site="a",site="a"} 1')):
            if expected not in text:
                return [f"expected {expected} in {text}"]
        log(cluster.run_command(*command.split()[1:], via=names)[1])
    return ["site a saves nothing within 15 s"] if gateway.send_readings(readings, "a2", timeout_s=15) else []


run_scenario(run_power_loss)
