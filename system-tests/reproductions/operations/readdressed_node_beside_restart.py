"""OPS-3, DUR-1: a node with a new, unrecorded address owns nothing, and `cluster add-node` ends the wait for its vote.

site-a-2 restarts with a new address, which is the first documented step. Before `cluster add-node`, the owner is
killed and restarted, up to six times. --control runs `cluster add-node` before those restarts.
"""
import signal
import time

from harness import Cluster, Load, Topology, check_counts, log_message, run_scenario


def run_test(is_control):
    topology, cluster = Topology.create_grid(["site-a"]), Cluster()
    cluster.create_cluster(topology.format_csv(), {"site-a": 3})
    urls = [cluster.get_url("site-a-1"), cluster.get_url("site-a-3")]
    load = Load(urls, topology.meters, 0.1)
    cluster.stop_node("site-a-2", signal.SIGTERM)
    cluster.define_node("site-a-2", "site-a", data_directory=cluster.nodes["site-a-2"]["data_directory"])
    cluster.start_node("site-a-2")
    add_node_arguments = ["cluster", "add-node", cluster.get_url("site-a-2"), "--url", urls[0], "--timeout-seconds", 20]
    if is_control:
        cluster.run_command(*add_node_arguments, check=True)
    time.sleep(5)
    for _ in range(6):
        owners = [group["owner"] for group in cluster.get_status(urls[0])["sites"][0]["groups"]]
        log_message("owners of the catalog and the partition:", owners)
        if "site-a-2" in owners and not is_control:
            return ["the node at an unrecorded address is an owner"]
        if None in owners:
            break
        victim = next((owner for owner in reversed(owners) if owner != "site-a-2"), "site-a-1")
        cluster.stop_node(victim)
        cluster.start_node(victim)
        time.sleep(4)
    log_message(cluster.run_command("cluster", "status", "--url", urls[0])[1])
    exit_code, output = cluster.run_command(*add_node_arguments)
    log_message("add-node: exit code", exit_code, output.splitlines()[-1])
    if exit_code != 0:
        return ["cluster add-node fails"]
    if not load.flush_pending():
        return ["readings are not saved after add-node"]
    return check_counts(load, urls, topology, ["site-a"])[:3]


run_scenario(run_test)
