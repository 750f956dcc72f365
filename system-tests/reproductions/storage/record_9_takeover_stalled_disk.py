#!/usr/bin/env python3
"""SITE-2, DUR-1: one stalled disk in the standby site makes `take-over-site` hang past its timeout, without naming the node.

The fdatasync of site-b-3 blocks (--control: that node is killed instead). Site-b has four nodes. Site-a is destroyed and taken over.
"""
import subprocess
import time

from local_cluster import LocalCluster, run_script, run_tieline


def check_takeover(is_control):
    with LocalCluster(4, 1000, site_count=2, java_options="-Xmx256m -XX:TieredStopAtLevel=1") as cluster:
        time.sleep(12)
        if is_control:
            cluster.kill_nodes("site-b-3")
        else:
            cluster.set_sync_delay("site-b-3", 3600)
        cluster.kill_nodes(*(f"site-a-{number}" for number in range(1, 5)))
        try:
            result = run_tieline("cluster", "take-over-site", "site-a", "--confirm", "--timeout-seconds", 15, "--url", cluster.get_url("site-b-1"),
                                 check=False, timeout_s=50)
        except subprocess.TimeoutExpired as error:
            return True, f"with --timeout-seconds 15 the command still runs after 50 s; stdout={error.stdout!r} stderr={error.stderr!r}"
        return result.returncode != 0, f"the command exited with {result.returncode}: {result.stderr.strip()[-300:]}"


run_script(check_takeover)
