#!/usr/bin/env python3
"""The Python client's event followers fill asyncio's default executor, so its WebSocket cannot connect by host name and its posts wait.

One client follows the events of 100 transformers, subscribes to a region and posts a reading. The node is healthy, and its URL has a host name.
Expected: the region's copy arrives within 20 s, and the post returns within 3 s. --control runs two followers.
"""
import asyncio
import logging
import sys
import time

from local_cluster import IS_CONTROL, get_time_ms, run_check

sys.dont_write_bytecode = True
sys.path.insert(0, "clients/python")
from tieline import Client  # noqa: E402

TRANSFORMER_COUNT = 100


async def measure_client(url):
    async def follow_transformer(number):
        async for _ in client.follow_events(view=f"transformer/T{number}", type="overload_start"):
            pass

    async with Client(url) as client:
        followers = [asyncio.create_task(follow_transformer(number)) for number in range(2 if IS_CONTROL else TRANSFORMER_COUNT)]
        await asyncio.sleep(1)
        region, start_s = client.subscribe("region/R1"), time.monotonic()
        await client.post_events("readings", [{"meter_id": "M0", "timestamp_ms": get_time_ms(), "power_w": 1000}])
        post_duration_s = time.monotonic() - start_s
        while region.read().version is None and time.monotonic() - start_s < 20:
            await asyncio.sleep(0.1)
        view = region.read()
        for follower in followers:
            follower.cancel()
    return view.version is None or post_duration_s > 3, (
        f"post_duration_s={post_duration_s:.1f}; after {time.monotonic() - start_s:.1f} s the region has version={view.version}, "
        f"status={view.status}, reason={view.reason}")


def main(cluster):
    logging.disable(logging.WARNING)
    cluster.start_nodes(*(("site-a", [number]) for number in range(TRANSFORMER_COUNT)), node_count=1)
    return asyncio.run(measure_client(cluster.url.replace("127.0.0.1", "localhost")))


if __name__ == "__main__":
    run_check(main)
