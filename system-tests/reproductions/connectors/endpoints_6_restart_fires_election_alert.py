#!/usr/bin/env python3
"""One restart of a site fires TielineFrequentElections (MON-2). Needs prometheus, and takes six minutes.

docs/monitoring.md: the alert means "over one election per group and minute". The three nodes are killed and started once.
Expected: the alert does not fire. --control leaves the restart out.
"""
import contextlib
import signal
import time

from harness import IS_CONTROL, run_reproduction, run_tieline, start_cluster, wait_until
from prometheus_alerts import list_alerts, start_prometheus

UNEXPECTED_ALERT = ("TielineFrequentElections", "site-a")


def main():
    with start_cluster(["A,Ta,Sa,Ra,site-a,250"], 3) as cluster, contextlib.ExitStack() as stack:
        port = start_prometheus(cluster, stack)
        time.sleep(20)
        if not IS_CONTROL:
            cluster.signal_site("site-a", signal.SIGKILL)
            time.sleep(1)
            run_tieline("local", "start", "--directory", cluster.directory, "--topology", cluster.work_directory / "topology.csv")
        is_firing = wait_until(lambda: UNEXPECTED_ALERT in list_alerts(port), 325)
        return is_firing, f"expected no {UNEXPECTED_ALERT}, got {list_alerts(port)}"


if __name__ == "__main__":
    run_reproduction(main)
