"""OPS-1, P1: a forced recovery that a crash interrupts keeps its recovery id, with the old log.

site-a-1 dies, the other two save readings, and the site loses power. Only site-a-1 returns. It is killed during its
forced recovery, while the partition's snapshot is being synced (strace delays that by 3 s). All three nodes then start
with intact disks. --control leaves out the forced recovery.
"""
import os
import subprocess
import time

from harness import Cluster, Load, SetupError, Topology, check_counts, log_message, run_scenario, wait_until


def run_test(is_control):
    topology, cluster, violations = Topology.create_grid(["site-a"]), Cluster(), []
    cluster.create_cluster(topology.format_csv(), {"site-a": 3})
    urls = cluster.list_urls()
    load = Load(urls[1:], topology.meters, 0.1)
    time.sleep(2)
    cluster.stop_node("site-a-1")
    if not wait_until(lambda: min(load.acknowledged.values()) >= 60, 90) or not load.flush_pending():
        raise SetupError("two nodes saved no 60 readings per meter within 90 s")
    for name in cluster.nodes:
        cluster.stop_node(name)
    cluster.start_node("site-a-1")
    time.sleep(4)
    recovery_arguments = ["cluster", "force-recover", "--site", "site-a", "--confirm", "--url"]
    node = cluster.nodes["site-a-1"]
    temporary_path = os.path.join(node["data_directory"], "snapshot-1.tmp")
    tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, "-p", str(node["pid"]), "-P", temporary_path,
                               "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=3s"])
    cluster.processes.append(tracer)
    time.sleep(1)
    if not is_control:
        command = cluster.start_command(*recovery_arguments, urls[0])
        if not wait_until(lambda: os.path.exists(temporary_path), 30, 0.05):
            raise SetupError("the forced recovery wrote no snapshot within 30 s")
        time.sleep(1)
        node["process"].kill()
        log_message(command.communicate(timeout=60)[0])
    cluster.stop_node("site-a-1")
    cluster.start_nodes(list(cluster.nodes))
    if not cluster.wait_until_healthy(urls[1], 25):
        violations.append("three intact disks elected no owner within 25 s")
        log_message(cluster.run_command("cluster", "status", "--url", urls[1])[1])
        log_message(cluster.run_command(*recovery_arguments, urls[1])[1])
    return violations + check_counts(load, urls[1:2], topology, ["site-a"])[:2]


run_scenario(run_test)
