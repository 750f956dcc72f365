"""P1, DUR-3: after a power loss, one disk of an abandoned forced recovery erases the logs of the other four nodes.

Five nodes lose power. site-a-1 returns, is recovered, saves no reading and dies. The other four return, wait for
`confirm-site`, and save readings. site-a-1 boots again and waits, as documented. Then the site loses power, and all five start.
--removed runs `cluster remove-node site-a-1` first, and the node boots only with the power's return.
--control leaves out the forced recovery.
"""
import sys
import time

from harness import Cluster, Load, SetupError, Topology, check_counts, log_message, run_scenario, send_request, wait_until


def run_test(is_control):
    topology, cluster = Topology.create_grid(["site-a"]), Cluster()
    cluster.create_cluster(topology.format_csv(), {"site-a": 5})
    recovered_name, *other_names = cluster.nodes
    urls = [cluster.get_url(name) for name in other_names]
    for name in cluster.nodes:
        cluster.nodes[name]["process"].kill()
    for name in cluster.nodes:
        cluster.stop_node(name)
    cluster.start_node(recovered_name)
    time.sleep(4)
    if not is_control:
        log_message(cluster.run_command("cluster", "force-recover", "--site", "site-a", "--confirm",
                                        "--url", cluster.get_url(recovered_name), check=True)[1])
    cluster.stop_node(recovered_name)
    cluster.start_nodes(other_names)
    load = Load(urls, topology.meters, 0.1)
    if wait_until(lambda: any(load.acknowledged.values()), 10):
        return ["four of five nodes acknowledged a reading without the fifth or a confirmation"]
    log_message(cluster.run_command("cluster", "status", "--url", urls[0])[1])
    cluster.run_command("cluster", "confirm-site", "site-a", "--url", urls[0], check=True)
    if not wait_until(lambda: min(load.acknowledged.values()) >= 30, 90):
        raise SetupError("four of five nodes saved no 30 readings per meter within 90 s")
    if "--removed" in sys.argv:
        cluster.run_command("cluster", "remove-node", recovered_name, "--url", urls[0], check=True)
        log_message("healthy after remove-node:", cluster.wait_until_healthy(urls[0]))
    else:
        cluster.start_node(recovered_name)
        time.sleep(5)
        log_message("/readyz of", recovered_name, send_request(cluster.get_url(recovered_name), "/readyz"))
    problems = check_counts(load, urls[:1], topology, ["site-a"])
    if problems or not load.flush_pending():
        raise SetupError("counts differ before the power loss: %s" % problems[:3])
    log_message("power loss after %d acknowledged readings" % sum(load.acknowledged.values()))
    for name in cluster.nodes:
        cluster.nodes[name]["process"].kill()
    for name in cluster.nodes:
        cluster.stop_node(name)
    cluster.start_nodes(list(cluster.nodes))
    time.sleep(10)
    # Without a standby nothing orders the two histories, so the operator chooses.
    cluster.stop_node(recovered_name)
    problems = check_counts(load, urls[:1], topology, ["site-a"])
    log_message(cluster.run_command("cluster", "status", "--url", urls[0])[1])
    for name in other_names:
        with open(cluster.nodes[name]["log_file"]) as log_file:
            log_message(name, [line.strip() for line in log_file if "discarding" in line][:1])
    return problems[:3]


run_scenario(run_test)
