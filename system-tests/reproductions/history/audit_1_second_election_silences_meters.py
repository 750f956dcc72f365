#!/usr/bin/env python3
"""FRESH-4, QRY-1, QRY-3: two elections within a second make every reporting meter of the partition silent.

The owner pauses until its successor is elected, and the successor then pauses for 0.7 s. No node restarts. If the third
leader has the second's first entry but none of its commands, it advances the owner time by 12 s. Transformers whose meters
reported under 3 s ago are listed as outages, and the start of a real outage moves back by about 11 s for good.

--control pauses the successor 1 s after its election.
"""

import os
import random
import signal
import time

from local_cluster import SetupError, get_unix_ms, run_test, wait_until

ATTEMPT_COUNT = 25
REPORTING_METERS = ("M1", "M2", "M3")


def find_leader(cluster):
    """Return the highest term of partition 1 in the nodes' logs, and the name of its leader."""
    return max(
        (int(line.split()[-1]), path.parent.name)
        for path in cluster.directory.glob("nodes/*/node.log") for line in path.read_text().splitlines()
        if "group 1: elected leader of term " in line
    )


def post_readings(cluster, node_name, meter_ids):
    cluster.post_readings(node_name, [{"meter_id": item, "timestamp_ms": get_unix_ms(), "power_w": 1000, "voltage_mv": 230000} for item in meter_ids])


def list_outages(cluster, node_name):
    """Return since_unix_ms by view, or None without a complete answer."""
    status_code, reply = cluster.send_request(node_name, "/v1/queries/outages")
    if status_code != 200 or reply["unreachable_sites"] or reply["topology_changing"]:
        return None
    return {match["view"]: match["since_unix_ms"] for match in reply["matches"]}


def pause_two_leaders(cluster, delay_s):
    pids = {node["name"]: node["pid"] for node in cluster.list_nodes()}
    term, first_name = find_leader(cluster)
    try:
        os.kill(pids[first_name], signal.SIGSTOP)
        if not wait_until(lambda: find_leader(cluster)[0] > term, 10, 0.001):
            raise SetupError(f"no election within 10 s after pausing {first_name}")
        second_name = find_leader(cluster)[1]
        os.kill(pids[first_name], signal.SIGCONT)
        time.sleep(delay_s)
        os.kill(pids[second_name], signal.SIGSTOP)
        time.sleep(0.7)
    finally:
        cluster.signal_site("site-a", signal.SIGCONT)


def test_outages(cluster, options):
    cluster.start_cluster([f"M{index},T{index},S1,R1,site-a" for index in range(4)])
    post_readings(cluster, "site-a-1", ["M0"])
    for node in cluster.list_nodes() if options.sync_delay_ms else ():
        with (cluster.directory / "nodes" / node["name"] / "sync-delay").open("r+b") as stream:
            stream.write((options.sync_delay_ms * 10**6).to_bytes(8, "big"))
    for _ in range(7):
        time.sleep(1)
        post_readings(cluster, "site-a-1", REPORTING_METERS)
    expected = wait_until(lambda: list_outages(cluster, "site-a-1"), 3)
    if list(expected or ()) != ["transformer/T0"]:
        raise SetupError(f"the outages before the fault are {expected}")
    for attempt in range(ATTEMPT_COUNT):
        sent_s = time.monotonic()
        post_readings(cluster, "site-a-1", REPORTING_METERS)
        delay_s = 1 if options.control else random.uniform(0, max(0.01, options.sync_delay_ms / 1000))
        pause_two_leaders(cluster, delay_s)
        actual = wait_until(lambda: list_outages(cluster, "site-a-1"), 2, 0.05)
        age_s = time.monotonic() - sent_s
        print(f"attempt={attempt} delay_s={delay_s:.3f} leader={find_leader(cluster)} reading_age_s={age_s:.1f} outages={actual}")
        if actual and actual.keys() != expected.keys() and age_s < 5:
            return [f"expected only the outage transformer/T0; got {sorted(actual)} {age_s:.1f} s after the others' readings,"
                    f" and since_unix_ms of T0 changed by {actual['transformer/T0'] - expected['transformer/T0']} ms"]
        post_readings(cluster, "site-a-1", REPORTING_METERS)
        time.sleep(1)
    return []


run_test(test_outages, __doc__, lambda parser: parser.add_argument("--sync-delay-ms", type=int, default=50, help="added to every node's fsync"))
