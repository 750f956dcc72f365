#!/usr/bin/env python3
"""A Python client with several URLs must not stay on a node that serves no reads.

Site a loses power, and only a1 returns, so a1 is never ready. A client with the URLs [a1, b1] subscribes to a view of
the healthy site b. --control leaves a1 stopped. Run from a checkout's root; needs the package websockets.
"""
import asyncio
import os
import sys

sys.path[:0] = [os.environ.get("HARNESS_DIRECTORY", "system-tests/reproductions/recovery"), "clients/python"]
from harness import Gateway, log, require, run_scenario  # noqa: E402
from tieline import Client  # noqa: E402

VIEW = "substation/Sb0"


async def read_view(urls):
    async with Client(urls) as client:
        subscription = client.subscribe(VIEW)
        for _ in range(100):
            await asyncio.sleep(0.2)
            if subscription.read().status != "stale":
                break
        return subscription.read()


def check_failover(cluster, is_control):
    cluster.create("ab", {"a": 3, "b": 1})
    Gateway(cluster).send_rounds(1)
    cluster.kill_nodes("a1", "a2", "a3")
    if not is_control:
        cluster.start_nodes("a1")
    first, second = cluster.nodes["a1"], cluster.nodes["b1"]
    view = asyncio.run(read_view([first.url, second.url]))
    log(f"a1: {first.send_request('GET', '/readyz')}, read: {first.get_view(VIEW)['status']}")
    require(second.get_view(VIEW)["status"] in ("fresh", "degraded"), f"b1 does not serve {VIEW}")
    return [f"after 20 s the client has {view}, although b1 serves the view"] if view.status == "stale" else []


run_scenario(check_failover)
