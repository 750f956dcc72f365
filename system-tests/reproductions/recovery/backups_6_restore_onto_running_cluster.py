#!/usr/bin/env python3
"""`cluster restore` reports success and restores nothing on nodes that were once restored from the same backup.

After the first restore, a wrong topology file deletes half of the meters. The operator restores again.
--control uses another backup of the same state for the second restore, which is refused.
"""
import os
from harness import Gateway, log, run_scenario


def run_test(cluster, is_control):
    cluster.create("a")
    Gateway(cluster).send_rounds(5)
    directories = [os.path.join(cluster.directory, name) for name in ("backup-1", "backup-2")]
    for directory in directories:
        cluster.run_command("cluster", "backup", "--output", directory)
    cluster.kill_nodes(*cluster.nodes)
    for name in list(cluster.nodes):
        cluster.define_node(name, "a")
    cluster.start_nodes(*cluster.nodes)
    cluster.run_command("cluster", "restore", "--input", directories[0])
    cluster.topology = {meter: row for meter, row in cluster.topology.items() if row[1] != "Sa0"}
    cluster.apply_topology()
    exit_code, output = cluster.run_command("cluster", "restore", "--input", directories[is_control], check=False)
    log(output)
    view = cluster.nodes["a1"].get_view("meter/Ma00")
    if exit_code == 0 and not view["value"]:
        return [f"the second restore exited with 0, but meter/Ma00, which has 5 readings in the backup, gets {view['status']}"]
    return []


run_scenario(run_test)
