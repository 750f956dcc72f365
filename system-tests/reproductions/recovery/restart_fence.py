#!/usr/bin/env python3
"""P2, P6: which restarts need a confirmation. The standby of site a is b.

The whole cluster restarts unaided. Site a restarts node by node during a cut, and goes on saving readings. Then b takes
it over while cut off from c, and its former nodes, which reach only c, must acknowledge nothing.
"""
from harness import Cluster, Gateway, require, run_scenario, wait_until


def run_restarts(cluster: Cluster, is_control: bool) -> list[str]:
    cluster.create("abc", {"a": 3, "b": 1, "c": 1}, use_proxy=True)
    gateway, names = Gateway(cluster), cluster.list_node_names("a")
    gateway.send_rounds(2)
    all_names = cluster.list_node_names("a", "b", "c")
    cluster.kill_nodes(*all_names)
    cluster.start_nodes(*all_names)
    if gateway.send_readings([gateway.create_reading("Ma00")], "a1", timeout_s=30):
        return ["the restarted cluster saves nothing"]
    cluster.wait_until_healthy()
    require(wait_until(lambda: cluster.get_status().count(": lag ") == 3, 30, 1), "a site has no standby copy")

    cluster.proxy.blocked_pairs = {frozenset("ab"), frozenset("ac")}
    for name in names:
        cluster.kill_nodes(name)
        cluster.start_nodes(name)
        if not wait_until(lambda: cluster.nodes[name].send_request("GET", "/readyz")[0] == 200, 30):
            return [f"node {name} of the cut-off site is not ready after its restart"]
        if gateway.send_readings([gateway.create_reading("Ma00")], name, timeout_s=15):
            return [f"the cut-off site saves nothing after the restart of {name}"]

    cluster.proxy.blocked_pairs = {frozenset("ab"), frozenset("bc")}
    cluster.kill_nodes(*names, "c1")
    cluster.take_over_site("a", via=["b1"])
    cluster.start_nodes("c1")
    cluster.run_command("cluster", "confirm-site", "c", via=["c1"])
    cluster.start_nodes(*names)
    if not gateway.send_readings([gateway.create_reading("Ma00")], "a1", timeout_s=10):
        return ["former nodes that reach only an uninformed site acknowledged a reading"]
    require(all(cluster.nodes[name].is_running() for name in names), "site c knew of the takeover")
    return []


run_scenario(run_restarts)
