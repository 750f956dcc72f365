#!/usr/bin/env python3
"""OPS-2: with TLS, `cluster status --check` reports a working link with a round trip of 300 ms as cut, while the region is fresh everywhere.

--control omits TLS.
"""
import json
import os
import ssl
import subprocess
import time
import urllib.request
from harness import TIELINE, log, require, run_scenario

ROUND_TRIP_MS = os.environ.get("ROUND_TRIP_MS", "300")


def run_tieline(*arguments, check=True):
    process = subprocess.run([TIELINE, *arguments], capture_output=True, text=True, timeout=120)
    require(not check or process.returncode == 0, f"tieline {arguments} failed: {process.stderr}")
    return process


def get_region_status(node, context):
    headers = {"Authorization": "Bearer " + os.environ["TIELINE_TOKEN"]} if context else {}
    with urllib.request.urlopen(urllib.request.Request(node["http_url"] + "/v1/views/region/R1", headers=headers), context=context) as response:
        return json.load(response)["status"]


def run_test(cluster, is_control):
    directory = os.path.join(cluster.directory, "cluster")
    cluster.topology = {f"M{site}": (f"T{site}", f"S{site}", "R1", site) for site in "ab"}
    try:
        run_tieline("local", "start", "--directory", directory, "--topology", cluster.write_topology(), "--nodes-per-site", "1", *([] if is_control else ["--tls"]))
        nodes, context = json.load(open(directory + "/cluster.json"))["nodes"], None
        if not is_control:
            os.environ.update(TIELINE_CA_FILE=directory + "/security/ca.pem", TIELINE_TOKEN=open(directory + "/security/admin.token").read().strip())
            context = ssl.create_default_context(cafile=os.environ["TIELINE_CA_FILE"])
        run_tieline("local", "network", "--directory", directory, "--round-trip-ms", ROUND_TRIP_MS)
        time.sleep(15)
        false_alarms = []
        for _ in range(4):
            process = run_tieline("cluster", "status", "--check", "--url", nodes[0]["http_url"], check=False)
            statuses = [get_region_status(node, context) for node in nodes]
            cut_lines = [line for line in process.stdout.splitlines() if "gets no reply" in line]
            log(f"exit code {process.returncode}, {cut_lines}, region/R1: {statuses}")
            if cut_lines and "stale" not in statuses:
                false_alarms.append(cut_lines)
        return [f"expected exit code 0 while no copy of region/R1 is stale, got 1 in {len(false_alarms)} of 4 checks: {false_alarms[0]}"] if false_alarms else []
    finally:
        run_tieline("local", "stop", "--directory", directory, check=False)


run_scenario(run_test)
