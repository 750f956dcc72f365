#!/usr/bin/env python3
"""P2, TOPO-8: after skip-verification and one move, a meter keeps two owners past the heal, in a healthy cluster.

While b is cut off, site a exchanges Ma00 and Mc00 with site c. Site a is destroyed and c loses power. Site a is taken
over by b, and its verification is skipped. Another meter moves from a to b (--control omits this). Site c returns.
With --rollback, site a restarts from an old disk instead, and nothing is skipped.
"""
import shutil
import sys
import time
from harness import Gateway, log, run_scenario


def run_takeover(cluster, is_control):
    cluster.create("abc", 1, use_proxy=True)
    gateway, topology = Gateway(cluster), cluster.topology
    gateway.send_rounds(2)
    is_rollback, data_directory, complete_time = "--rollback" in sys.argv, cluster.nodes["a1"].data_directory, time.time()
    if is_rollback:
        cluster.kill_nodes("a1")
        shutil.copytree(data_directory, data_directory + ".image")
        cluster.start_nodes("a1")
    time.sleep(10)
    cluster.proxy.blocked_pairs = {frozenset("ab"), frozenset("bc")}
    topology["Ma00"], topology["Mc00"] = topology["Mc33"], topology["Ma33"]
    cluster.apply_topology(via=["a1"])
    cluster.kill_nodes("a1", "c1")
    cluster.proxy.blocked_pairs = set()
    if is_rollback:
        shutil.rmtree(data_directory)
        shutil.move(data_directory + ".image", data_directory)
        cluster.start_nodes("a1")
    else:
        complete_time = cluster.take_over_site("a")
        cluster.run_command("cluster", "skip-verification", "a")
    gateway.send_rounds(1, ["Ma01"])
    if not is_control:
        topology["Ma10"] = topology["Mb33"]
        lines = ["meter_id,transformer_id,substation_id,region_id,site", ",".join(("Ma10", *topology["Ma10"]))]
        cluster.run_command("topology", "apply", "--changes", cluster.write_file("changes.csv", lines), "--yes", "--timeout-seconds", "30")
    cluster.start_nodes("c1")
    time.sleep(20)
    failures = gateway.replay_readings(complete_time - 1)
    for node in ("b1", "c1"):
        failures += gateway.send_readings([gateway.create_reading(meter) for meter in topology], node, timeout_s=5)
    violations = [f"{reading['meter_id']} gets {result}" for reading, result in failures] + gateway.wait_for_match(10)
    for node in ("b1", "c1"):
        log(f"Ma00 at {node}: {cluster.nodes[node].get_view('meter/Ma00')}")
    log(cluster.get_status())
    log(cluster.run_command("topology", "apply", cluster.write_topology(), "--dry-run", check=False)[1])
    return violations


run_scenario(run_takeover)
