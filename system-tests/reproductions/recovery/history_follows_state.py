#!/usr/bin/env python3
"""Every acknowledged reading is stored and counted once after a move, a split, a move of a site, a takeover and a restore.

After each step, all readings are read back and sent again. With OLD_TIELINE, the path of an earlier release's bin/tieline, that release first loads the
cluster, writes a backup and is killed. Its readings are not stored, but they must stay counted once, in the upgraded cluster and in a restore of that backup.
"""
import os

import harness
from harness import Cluster, Gateway, log, require, run_scenario, wait_until


def read_sequences(cluster: Cluster, meter: str) -> list[int] | None:
    status, body = cluster.list_running_nodes()[-1].send_request("GET", f"/v1/readings/meter/{meter}?limit=1000")
    return sorted(reading["sequence"] for reading in body["readings"]) if status == 200 else None


def check_history(step: str, gateway: Gateway, unstored_count: int) -> list[str]:
    """Returns the violations. The first unstored_count readings of each meter are from an earlier release."""
    violations = []
    for meter, sent_count in gateway.sequences.items():
        wait_until(lambda: read_sequences(gateway.cluster, meter) is not None, 30)
        stored = read_sequences(gateway.cluster, meter)
        if stored != list(range(unstored_count + 1, sent_count + 1)):
            violations.append(f"{meter}: expected the sequences {unstored_count + 1} to {sent_count}, got {stored}")
            break
    violations += [f"a resend of {reading} got {result}" for reading, result in gateway.replay_readings(0)[:1]]
    violations += gateway.wait_for_match()[:1]
    log(f"checked {len(gateway.acknowledgements)} readings after {step}")
    return [f"after {step}: {violation}" for violation in violations]


def write_backup(cluster: Cluster, name: str) -> str:
    directory = os.path.join(cluster.directory, name)
    cluster.run_command("cluster", "backup", "--output", directory)
    return directory


def restore_backup(cluster: Cluster, directory: str) -> None:
    cluster.kill_nodes(*(node.name for node in cluster.list_running_nodes()))
    cluster.start_nodes(*(cluster.define_node(site + "1", site).name for site in "abc"))
    cluster.run_command("cluster", "restore", "--input", directory)


def run_test(cluster: Cluster, _is_control: bool) -> list[str]:
    new_executable = harness.TIELINE
    harness.TIELINE = os.environ.get("OLD_TIELINE", new_executable)
    cluster.create("abc")
    gateway, violations, unstored_count, old_backup = Gateway(cluster), [], 0, None
    initial_topology = dict(cluster.topology)
    gateway.send_rounds(10)
    if harness.TIELINE != new_executable:
        if "backup" in cluster.run_command("cluster", "--help", check=False)[1]:
            old_backup = write_backup(cluster, "old-backup")
        cluster.kill_nodes(*cluster.nodes)
        harness.TIELINE, unstored_count = new_executable, 10
        cluster.start_nodes(*cluster.nodes)
        gateway.send_rounds(3)
        violations += check_history("the upgrade", gateway, unstored_count)

    for meter, neighbor in (("Ma00", "Mb00"), ("Ma00", "Mc00"), ("Mb01", "Ma20")):
        cluster.topology[meter] = cluster.topology[neighbor]
        cluster.apply_topology()
        gateway.send_rounds(2)
    violations += check_history("the moves", gateway, unstored_count)

    for command in (("split", "--site", "a"), ("move-site", "a", "--to", "c"), ("move-site", "a", "--to", "a")):
        cluster.run_command("cluster", *command)
        gateway.send_rounds(3)
        violations += check_history(" ".join(command), gateway, unstored_count)

    cluster.kill_nodes(*cluster.list_node_names("a"))
    require(not gateway.replay_readings(cluster.take_over_site("a")), "the replay after the takeover was not acknowledged")
    gateway.send_rounds(3)
    violations += check_history("the takeover", gateway, unstored_count)

    restore_backup(cluster, write_backup(cluster, "backup"))
    gateway.send_rounds(1)
    violations += check_history("the restore", gateway, unstored_count)

    if old_backup:
        cluster.topology = initial_topology
        restore_backup(cluster, old_backup)
        require(not gateway.replay_readings(0), "the replay after the restore of the earlier release's backup was not acknowledged")
        gateway.send_rounds(1)
        violations += check_history("the restore of the earlier release's backup", gateway, unstored_count)
    return violations


run_scenario(run_test)
