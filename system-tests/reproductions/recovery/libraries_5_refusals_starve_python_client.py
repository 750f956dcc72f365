#!/usr/bin/env python3
"""P4: refused subscriptions must not make a Python client's accepted ones stale.

The client subscribes to a region and 52,000 meters, of which the node refuses 2,001. --control has 49,000 meters.
No reading is sent. Needs the package websockets.
"""
import asyncio
import os
import sys

sys.path[:0] = [os.environ.get("HARNESS_DIRECTORY", "system-tests/reproductions/recovery"), "clients/python"]
from harness import log, run_scenario  # noqa: E402
from tieline import Client  # noqa: E402


async def sample_region(url, meter_count):
    async with Client(url) as client:
        region = client.subscribe("region/R1")
        for index in range(meter_count):
            client.subscribe(f"meter/M{index}")
        samples = []
        for _ in range(60):
            await asyncio.sleep(1)
            samples.append(region.read())
        return samples[-20:]


def check_region(cluster, is_control):
    cluster.create("a", 1, topology={f"M{index}": (f"T{index // 50}", "S1", "R1", "a") for index in range(52_000)})
    samples = asyncio.run(sample_region(cluster.nodes["a1"].url, 49_000 if is_control else 52_000))
    log(f"age_ms: {[sample.age_ms for sample in samples]}")
    stale_count = sum(sample.status == "stale" for sample in samples)
    return [f"region/R1 is stale in {stale_count} of 20 reads after 40 s"] if stale_count > 15 else []


run_scenario(check_region)
