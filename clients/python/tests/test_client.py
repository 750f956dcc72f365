"""The client against a local cluster."""

import asyncio
import json
import os
import signal
import subprocess
import tempfile
import time
import unittest
import urllib.request
from pathlib import Path

from tieline import Client, IngestResult, TielineError

LAUNCHER = Path(__file__).parents[3] / "bin" / "tieline"
FEED_METER_COUNT = 20


async def wait_until(subscription, condition):
    async with asyncio.timeout(60):
        view = subscription.read()
        while not condition(view):
            view = await subscription.wait_for_change(view)
        return view


async def post_until_decided(client, reading):
    """Resends after "retry", as a gateway does."""
    async with asyncio.timeout(60):
        while True:
            result = await client.post_events("readings", [reading])
            if not any(error["result"] == "retry" for error in result.errors):
                return result


class ClientTest(unittest.IsolatedAsyncioTestCase):
    nodes: list[dict]

    @classmethod
    def setUpClass(cls):
        directory = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        topology = directory / "topology.csv"
        rows = ["meter_id,transformer_id,substation_id,region_id,site", "M1,T1,S1,R1,a", "M2,T2,S2,R2,b"]
        rows += ["M3,T3,S3,R3,b"]
        rows += [f"F{index},TF{index},SF,RF,b" for index in range(FEED_METER_COUNT)]
        topology.write_text("\n".join(rows) + "\n")
        start: list = [LAUNCHER, "local", "start", "--directory", directory, "--topology", topology]
        subprocess.run([*start, "--nodes-per-site", "1"], check=True, stdout=subprocess.DEVNULL)
        stop: list = [LAUNCHER, "local", "stop", "--directory", directory]
        cls.addClassCleanup(lambda: subprocess.run(stop, check=True, stdout=subprocess.DEVNULL))
        cls.nodes = json.loads((directory / "cluster.json").read_text())["nodes"]

    async def test_follower_gets_the_start_and_the_end_of_an_outage(self):
        async with Client(self.nodes[0]["http_url"]) as client, asyncio.timeout(60):
            pages = client.follow_events(view="transformer/T3", view_type=["meter"], cursor=None)
            events = []
            for voltage_mv in (0, 230_000):
                reading = {"meter_id": "M3", "timestamp_ms": time.time_ns() // 1_000_000, "power_w": 0}
                await post_until_decided(client, {**reading, "voltage_mv": voltage_mv})
                while not (page := await anext(pages)).events:
                    self.assertFalse(page.gap)
                events += page.events
            self.assertEqual([event.type for event in events], ["outage_start", "outage_end"])
            self.assertEqual(events[1].value["start_unix_ms"], events[0].unix_ms)
            self.assertEqual((await client.read_events(view="meter/M3", type="outage_end")).events, events[1:])
            with self.assertRaisesRegex(TielineError, "cursor must be"):
                await anext(client.follow_events(cursor="invalid"))

    async def test_copy_turns_stale_while_the_node_is_frozen(self):
        async with Client(self.nodes[0]["http_url"]) as client:
            subscription = client.subscribe("region/R2")
            reading: dict = {"meter_id": "M2", "timestamp_ms": time.time_ns() // 1_000_000, "power_w": 21}
            await post_until_decided(client, reading)
            self.assertEqual(await post_until_decided(client, reading), IngestResult(0, 1, []))
            rejected = await post_until_decided(client, {**reading, "meter_id": "M1", "measured_ms": -1})
            self.assertIn("measured_ms must be between", rejected.errors[0]["message"])
            fresh = await wait_until(subscription, lambda view: view.status != "stale" and view.value["power_w"])
            self.assertEqual((fresh.value["power_w"], fresh.value["reading_count"]), (21, 1))
            # The meter turns silent 6 s after a reading, so a slow machine needs newer ones.
            async with asyncio.timeout(60):
                while subscription.read().status != "fresh":
                    reading["timestamp_ms"] += 1
                    await post_until_decided(client, reading)

            os.kill(self.nodes[0]["pid"], signal.SIGSTOP)
            try:
                stale = await wait_until(subscription, lambda view: view.status == "stale")
            finally:
                os.kill(self.nodes[0]["pid"], signal.SIGCONT)
            self.assertEqual(stale.value["power_w"], 21)
            self.assertGreater(stale.age_ms, 1000)
            resumed = await wait_until(subscription, lambda view: view.status != "stale")
            self.assertGreaterEqual(resumed.version, stale.version)

    async def run_command(self, *arguments):
        command = [LAUNCHER, *arguments, "--url", self.nodes[0]["http_url"]]
        return await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True)

    async def post_other_meters(self, client):
        while True:
            reading: dict = {"timestamp_ms": time.time_ns() // 1_000_000, "power_w": 1}
            readings = [{**reading, "meter_id": f"F{index}"} for index in range(1, FEED_METER_COUNT)]
            await client.post_events("readings", readings)
            await asyncio.sleep(0.5)

    async def test_lost_feed_flags_its_views_until_it_is_retired(self):
        async with Client(self.nodes[0]["http_url"]) as client:
            self.addCleanup(asyncio.create_task(self.post_other_meters(client)).cancel)
            region, transformer = client.subscribe("region/RF"), client.subscribe("transformer/TF0")
            self.assertIsNone((await wait_until(region, lambda view: view.status == "fresh")).feed_age_ms)
            body = json.dumps([{"meter_id": "F0", "timestamp_ms": time.time_ns() // 1_000_000, "power_w": 1}])
            url = self.nodes[1]["http_url"] + "/v1/readings?feed=gateway%2F1"
            urllib.request.urlopen(urllib.request.Request(url, body.encode(), {"Content-Type": "application/json"}))

            stale = await wait_until(transformer, lambda view: view.reason == "feed_behind")
            self.assertEqual(stale.status, "stale")
            await wait_until(region, lambda view: view.degraded_reason == "feed_behind" and view.feed_age_ms)
            self.assertIn("feed gateway/1 (stale", (await self.run_command("explain", "region/RF")).stdout)
            self.assertIn("stale (feed_behind)", (await self.run_command("get", "transformer/TF0")).stdout)
            self.assertRegex((await self.run_command("feeds", "list")).stdout, r"lost +~?\d+ +1 +1  gateway/1")

            self.assertIn("with 1 sources", (await self.run_command("feeds", "retire", "gateway/1")).stdout)
            await wait_until(transformer, lambda view: view.degraded_reason == "sources_silent")
            await wait_until(region, lambda view: view.status == "fresh")
            self.assertIn("there is no feed", (await self.run_command("feeds", "retire", "gateway/1")).stderr)

    async def test_reports_unknown_names(self):
        async with Client(self.nodes[0]["http_url"]) as client:
            view = await wait_until(client.subscribe("region/missing"), lambda view: view.reason == "not_found")
            self.assertIsNone(view.value)
            with self.assertRaisesRegex(TielineError, "missing"):
                await client.post_events("missing", [])
