#!/usr/bin/env python3
"""RES-1: clients that reach several of a node's limits at once must not exhaust its heap.

One node with a heap of 128 MiB gets subscriptions, single reads, and large bodies of known and unknown meters.
--bodies-only omits the subscriptions and reads; --control gives the node 1 GiB.
"""

import asyncio
import collections
import concurrent.futures
import http.client
import json
import os
import pathlib
import sys
import time

import websockets
from local_cluster import IS_CONTROL, get_time_ms, run_check, send_request, wait_until

METER_COUNT = 100_000
LOAD_DURATION_S = 25
HEADER = "meter_id,timestamp_ms,sequence,power_w\n"


async def hold_subscriptions(url, meters, deadline_s):
    credit = {"type": "credit", "token_ms": time.monotonic() * 1000}
    try:
        async with asyncio.timeout(deadline_s - time.monotonic()), websockets.connect(url.replace("http", "ws") + "/v1/links") as socket:
            await socket.send(json.dumps([credit, *({"type": "subscribe", "id": meter, "view": f"meter/M{meter}"} for meter in meters)]))
            async for frame in socket:
                for message in json.loads(frame):
                    if message["type"] == "credit_request":
                        await socket.send(json.dumps({**credit, "id": message["id"]}))
    except (OSError, websockets.WebSocketException):
        pass


async def open_subscribers(url, deadline_s):
    await asyncio.gather(*(hold_subscriptions(url, range(first, first + 400), deadline_s) for first in range(0, 32_000, 400)))


def repeat_request(create_request, deadline_s):
    """Counts the responses and saved readings. create_request(index) returns the arguments of send_request."""
    counts = collections.Counter()
    while time.monotonic() < deadline_s:
        try:
            response = send_request(*create_request(counts["response_count"]))
            counts.update(response_count=1, saved_count=response.get("saved_count", 0))
        except (OSError, http.client.HTTPException):
            time.sleep(0.1)
    return dict(counts)


def check_heap(cluster):
    cluster.environment["TIELINE_JAVA_OPTIONS"] = ("-Xmx1g " if IS_CONTROL else "-Xmx128m ") + os.environ.get("TIELINE_JAVA_OPTIONS", "")
    cluster.start_nodes(*(("a", range(first, first + 50)) for first in range(0, METER_COUNT, 50)), node_count=1)
    url = cluster.url
    deadline_s = time.monotonic() + LOAD_DURATION_S

    def create_post(prefix, index):
        suffix = f",{get_time_ms()},{index + 1},1\n"
        return url + "/v1/readings", HEADER + "".join(f"{prefix}{(index * 90_000 + row) % METER_COUNT}{suffix}" for row in range(90_000))

    with concurrent.futures.ThreadPoolExecutor(16) as executor:
        requests = [lambda index: create_post("M", index), lambda index: create_post(f"X{index}-", index), lambda index: create_post(f"Y{index}-", index)]
        tasks = []
        if "--bodies-only" not in sys.argv:
            tasks.append(executor.submit(asyncio.run, open_subscribers(url, deadline_s)))
            tasks += [executor.submit(repeat_request, lambda index, offset=offset: (f"{url}/v1/views/meter/M{(40_000 + 8 * index + offset) % METER_COUNT}",), deadline_s)
                      for offset in range(8)]
            time.sleep(8)
        tasks += [executor.submit(repeat_request, request, deadline_s) for request in requests]
        print("response counts:", [task.result() for task in tasks])

    log_text = pathlib.Path(cluster.list_nodes()[0]["log_file"]).read_text()
    if "OutOfMemoryError" in log_text:
        return True, "the node exited with OutOfMemoryError"
    body = f"{HEADER}M1,{get_time_ms()},100000,1\n"
    wait_until(lambda: send_request(url + "/v1/readings", body).get("duplicate_count") == 1, 10, "a reading is saved")
    return False, "the node saves readings after the load"


run_check(check_heap)
