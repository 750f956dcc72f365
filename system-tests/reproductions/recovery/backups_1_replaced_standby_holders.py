#!/usr/bin/env python3
"""Replacing two nodes of the standby site during a cut deletes the only copies of the cut-off site.

Site b replaces b2 and b3 by b10 and b11, one at a time and adding first, while site a is unreachable. Site a does not return.
--control names the new nodes b4 and b5, which sort after the holders.
"""
import time
from harness import Gateway, log, run_scenario


def run_test(cluster, is_control):
    cluster.create("ab")
    gateway = Gateway(cluster)
    gateway.send_rounds(5)
    time.sleep(15)
    cluster.kill_nodes(*cluster.list_node_names("a"))
    log(cluster.run_command("cluster", "take-over-site", "a", via=["b1"])[1])
    for old_name, new_name in zip(("b2", "b3"), ("b4", "b5") if is_control else ("b10", "b11")):
        node = cluster.define_node(new_name, "b")
        cluster.start_nodes(new_name)
        cluster.run_command("cluster", "add-node", node.url, via=["b1"])
        time.sleep(10)
        cluster.run_command("cluster", "remove-node", old_name, via=["b1"])
        cluster.kill_nodes(old_name)
        time.sleep(5)
    violations = []
    for address in ("substation/Sa0", "transformer/Ta0"):
        view = cluster.nodes[new_name].get_view(address)
        log(f"{address} at {new_name}: {view['status']}")
        if not view["value"]:
            violations.append(f"{address} at {new_name}: expected its last version, got {view['status']}")
    exit_code, output = cluster.run_command("cluster", "take-over-site", "a", "--confirm", via=["b1"], check=False)
    return ([output] if exit_code else gateway.wait_for_match(via="b1")) + violations


run_scenario(run_test)
