"""P1, OWN-3: force-recover ignores a running, readdressed node that --url names, and overwrites its longer log.

site-a-1 dies, and the other two save readings. The site loses power, site-a-3 is lost, and the other two return at new
addresses. `add-node` has no quorum, so the operator runs `force-recover` with both URLs.
--control keeps the addresses.
"""
import time

from harness import Cluster, Load, SetupError, Topology, check_counts, log_message, run_scenario, wait_until


def run_test(is_control):
    topology, cluster, names = Topology.create_grid(["site-a"]), Cluster(), ["site-a-1", "site-a-2"]
    cluster.create_cluster(topology.format_csv(), {"site-a": 3})
    cluster.stop_node("site-a-1")
    load = Load(cluster.list_urls()[1:], topology.meters, 0.1)
    if not wait_until(lambda: min(load.acknowledged.values()) >= 20, 90) or not load.flush_pending():
        raise SetupError("two nodes saved no 20 readings per meter within 90 s")
    for name in cluster.nodes:
        cluster.stop_node(name)
    if not is_control:
        for name in names:
            cluster.define_node(name, "site-a", data_directory=cluster.nodes[name]["data_directory"])
    cluster.start_nodes(names)
    urls = load.urls = [cluster.get_url(name) for name in names]
    add_node_arguments = ["cluster", "add-node", *urls, "--url", urls[0], "--timeout-seconds"]
    log_message(cluster.run_command(*add_node_arguments, 5)[1])
    time.sleep(3)
    log_message(cluster.run_command("cluster", "force-recover", "--site", "site-a", "--confirm", "--url", ",".join(urls),
                                    check=True)[1])
    cluster.run_command(*add_node_arguments, 60, check=True)
    return check_counts(load, urls, topology, ["site-a"], 10)[:2]


run_scenario(run_test)
