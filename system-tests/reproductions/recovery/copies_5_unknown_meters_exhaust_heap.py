#!/usr/bin/env python3
"""RES-1: 16 clients that send bodies of 200,000 unknown meters exhaust the heap despite the common ceiling.

One node has 400,000 meters and a heap of 512 MiB. --control gives it 2 GiB.
"""
import collections
import http.client
import os
import threading
import time
from harness import Gateway, log, require, run_scenario

METER_COUNT = 400_000
CLIENT_COUNT = 16
LOAD_DURATION_S = 60


def post_unknown_meters(node, body, deadline_s):
    while time.time() < deadline_s:
        connection = http.client.HTTPConnection("127.0.0.1", node.http_port, timeout=30)
        try:
            connection.request("POST", "/v1/readings", body, {"Content-Type": "text/csv"})
            connection.getresponse().read()
        except (OSError, http.client.HTTPException):
            pass
        connection.close()
        time.sleep(1)


def run_test(cluster, is_control):
    os.environ["TIELINE_JAVA_OPTIONS"] = "-Xmx2g" if is_control else "-Xmx512m"
    cluster.create("a", 1, topology={f"M{index}": (f"T{index // 50}", f"S{index // 2500}", "R1", "a") for index in range(METER_COUNT)})
    node, gateway, meters = cluster.nodes["a1"], Gateway(cluster), list(cluster.topology)
    for first in range(0, METER_COUNT, 25_000):
        gateway.send_rounds(2, meters[first:first + 25_000])
    suffix = f",{int(time.time() * 1000)},1\n"
    bodies = [("meter_id,timestamp_ms,power_w\n" + "".join(f"X{client}-{row}{suffix}" for row in range(200_000))).encode() for client in range(CLIENT_COUNT)]
    deadline_s, result_counts = time.time() + LOAD_DURATION_S, collections.Counter()
    for body in bodies:
        threading.Thread(target=post_unknown_meters, args=[node, body, deadline_s], daemon=True).start()
    while time.time() < deadline_s and node.is_running():
        status, reply = node.send_request("POST", "/v1/readings", [gateway.create_reading(meter) for meter in meters[::40_000]], timeout_s=20)
        result_counts[reply.get("reason", status)] += 1
        time.sleep(0.05)
    log(f"results of the requests of 10 known meters: {dict(result_counts)}")
    errors = [line.strip() for line in open(node.log_file) if "OutOfMemoryError" in line]
    require(errors or node.is_running(), "the node has exited without OutOfMemoryError")
    return [f"expected a running node, got: {error}" for error in errors]


run_scenario(run_test)
