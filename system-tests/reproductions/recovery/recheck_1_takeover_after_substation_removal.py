#!/usr/bin/env python3
"""TOPO-8, SITE-3: a taken-over site is never reconciled if its lost change removed a substation that a cut-off site still links.

While b is cut off, one change moves Mc21 to site a and puts the transformers of Sa0 under Sa1, which removes Sa0. Site a is destroyed, the cut
heals, and b takes a over. Expected: site a serves unaided, and Mc21 has its archived readings. --control keeps Sa0.
"""
import time

from harness import Gateway, log, run_scenario


def run_takeover(cluster, is_control):
    cluster.create("abc", 1, use_proxy=True)
    gateway, topology, violations = Gateway(cluster), cluster.topology, []
    gateway.send_rounds(5)
    time.sleep(16)
    cluster.proxy.blocked_pairs = {frozenset("ab"), frozenset("bc")}
    topology["Mc21"] = topology["Ma33"]
    for meter, (transformer, substation, region, site) in topology.items():
        if substation == "Sa0" and not (is_control and transformer == "Ta1"):
            topology[meter] = (transformer, "Sa1", region, site)
    cluster.apply_topology(via=["a1"])
    cluster.kill_nodes("a1")
    cluster.proxy.blocked_pairs = set()
    time.sleep(3)
    complete_time = cluster.take_over_site("a")
    reading = gateway.create_reading("Ma30")
    if gateway.send_readings([reading], timeout_s=40):
        causes = [line.strip() for line in cluster.get_status().splitlines() if "unverified" in line]
        violations.append(f"expected site a to save a reading within 40 s of its takeover, got retry: {causes}")
        log(cluster.apply_topology()[1])
        gateway.send_readings([reading])
    gateway.replay_readings(complete_time - 1)
    log(gateway.wait_for_match(5))
    reading_count = cluster.nodes["b1"].get_view("meter/Mc21")["value"]["reading_count"]
    if reading_count != 5:
        violations.append(f"expected reading_count=5 for Mc21, got {reading_count}")
    return ["; ".join(violations)] if violations else []


run_scenario(run_takeover)
