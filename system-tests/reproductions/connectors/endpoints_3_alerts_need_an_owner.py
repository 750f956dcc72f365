#!/usr/bin/env python3
"""TielineIngestStopped does not fire for a site that has lost its quorum (MON-2). Needs prometheus.

Two of three nodes of site-a are killed while a gateway posts. Expected: the alert fires once no event is saved for 90 s.
--control stops the gateway instead. With --standby, every node of site-b is killed, which is the standby of site-a, and
TielineStandbyBehind is expected after 60 s; its control cuts the sites apart instead.
"""
import contextlib
import json
import os
import signal
import sys
import threading
import time

from harness import IS_CONTROL, create_reading, run_reproduction, run_tieline, send_request, start_cluster, wait_until
from prometheus_alerts import list_alerts, start_prometheus

CHECKS_STANDBY = "--standby" in sys.argv
EXPECTED_ALERT = ("TielineStandbyBehind" if CHECKS_STANDBY else "TielineIngestStopped", "site-a")
TIMEOUT_SECONDS = 135


def post_readings(url, stopped):
    while not stopped.wait(0.5):
        with contextlib.suppress(OSError):
            send_request(f"{url}/v1/readings", json.dumps([create_reading(meter_id, 1000) for meter_id in "AB"]).encode())


def main():
    with start_cluster(["A,Ta,Sa,Ra,site-a,250", "B,Tb,Sb,Rb,site-b,250"], 1 if CHECKS_STANDBY else 3) as cluster, contextlib.ExitStack() as stack:
        port, stopped = start_prometheus(cluster, stack), threading.Event()
        stack.callback(stopped.set)
        threading.Thread(target=post_readings, args=(cluster.get_url("site-a"), stopped), daemon=True).start()
        time.sleep(25)
        if alerts := list_alerts(port):
            raise RuntimeError(f"alerts fire before the fault: {alerts}")
        if CHECKS_STANDBY and IS_CONTROL:
            run_tieline("local", "partition", "--directory", cluster.directory, "--block", "site-a:site-b", "--block", "site-b:site-a")
        elif CHECKS_STANDBY:
            cluster.signal_site("site-b", signal.SIGKILL)
        elif IS_CONTROL:
            stopped.set()
        else:
            for node in cluster.list_nodes("site-a")[1:]:
                os.kill(node["pid"], signal.SIGKILL)
        is_firing = wait_until(lambda: EXPECTED_ALERT in list_alerts(port), TIMEOUT_SECONDS)
        return not is_firing, f"expected {EXPECTED_ALERT} within {TIMEOUT_SECONDS} s, got {list_alerts(port)}"


if __name__ == "__main__":
    run_reproduction(main)
