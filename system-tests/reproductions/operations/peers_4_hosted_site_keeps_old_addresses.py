"""OPS-3: after all nodes of a host site are readdressed, the idle nodes of the hosted site keep the old addresses.

site-a is moved to site-b. site-b's nodes restart at new addresses, and `cluster add-node` names all of them.
--all readdresses the idle nodes of site-a too. --control leaves out the move. --rolling readdresses one node at a time.
"""
import sys
import time

from harness import Cluster, Load, Topology, check_counts, log_message, run_scenario

SITES = ["site-a", "site-b"]


def run_test(is_control):
    topology, cluster = Topology.create_grid(SITES), Cluster()
    cluster.create_cluster(topology.format_csv(), {site: 3 for site in SITES})
    load = Load(cluster.list_urls("site-b"), topology.meters, 0.1)
    if not is_control:
        cluster.run_command("cluster", "move-site", "site-a", "--to", "site-b", "--url", load.urls[0], check=True)
    names = [name for name in cluster.nodes if name.startswith("site-b") or "--all" in sys.argv]
    for batch in [[name] for name in names] if "--rolling" in sys.argv else [names]:
        for name in batch:
            cluster.stop_node(name)
            cluster.define_node(name, cluster.nodes[name]["site"], data_directory=cluster.nodes[name]["data_directory"])
        cluster.start_nodes(batch)
        load.urls = cluster.list_urls("site-b")
        arguments = ["cluster", "add-node", *map(cluster.get_url, batch), "--url", cluster.get_url(batch[0]), "--timeout-seconds", 30]
        exit_code, output = cluster.run_command(*arguments, check=True)
        log_message("add-node: exit code", exit_code, output.splitlines()[-1])
    time.sleep(15)
    problems = check_counts(load, load.urls[:1] + cluster.list_urls("site-a")[:1], topology, SITES)
    exit_code, output = cluster.run_command("cluster", "status", "--check", "--url", load.urls[0])
    log_message(output)
    log_message("through site-a-1:", cluster.run_command("cluster", "status", "--url", cluster.get_url("site-a-1"))[1])
    return problems[:4] + ["cluster status --check fails"] * (exit_code != 0)


run_scenario(run_test)
