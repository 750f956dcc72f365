#!/usr/bin/env python3
"""LINK-6: a change of a site's own nodes during a cut discards its last versions of the far site's transformers.

Site b is cut off. Site a, with four nodes, removes a1 (--control omits this). Every process keeps running.
A new reader in site a must get the last version of each of site b's views.
"""
import time

from harness import Gateway, log, run_scenario


def run_test(cluster, is_control):
    cluster.create("ab", 4, use_proxy=True, topology={
        f"M{site}{index}": (f"T{site}{index}", f"S{site}{index}", "R1", site) for site in "ab" for index in range(8)})
    cluster.run_command("cluster", "split", "--partition", str(2**20 + 1), "--parts", "4")
    Gateway(cluster).send_rounds(3)
    time.sleep(10)
    log(cluster.get_status())
    cluster.proxy.blocked_pairs.add(frozenset("ab"))
    time.sleep(3)
    if not is_control:
        cluster.run_command("cluster", "remove-node", "a1", via=["a2"])
    time.sleep(5)
    failures = [f"{view} at {name}" for index in range(8) for view in (f"transformer/Tb{index}", f"substation/Sb{index}")
                for name in ("a2", "a4") if all(cluster.nodes[name].get_view(view)["value"] is None for _ in range(2))]
    log(failures)
    return [f"{len(failures)} of 32 reads got no version, for example {failures[0]}"] if failures else []


run_scenario(run_test)
