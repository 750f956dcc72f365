"""Status and versions under faults of gateways, nodes and sites."""

import contextlib
import os
import shutil
import signal
import time

from cluster import ClusterTest, get_time_ms, post_readings


class ViewTest(ClusterTest):
    def stop_small_feed(self):
        self.start_cluster(("a", range(5)), ("a", range(5, 100)))
        small = self.start_gateway(range(5), 100, "small")
        self.start_gateway(range(5, 100), 100)
        self.wait_until(self.read_power, ("fresh", 10_000))
        small.stop()
        self.wait_until(lambda: self.read_power("transformer/T0"), ("stale", 500))

    def start_two_sites(self, node_count):
        """Site a owns the region and T0, and site b owns T1. Returns the gateway of T1."""
        self.start_cluster(("a", range(30)), ("b", range(30, 40)), node_count=node_count)
        self.start_gateway(range(30), 100)
        gateway = self.start_gateway(range(30, 40), 100, url=self.get_node("b-1")["http_url"])
        self.wait_until(self.read_power, ("fresh", 4000))
        return gateway

    def test_small_lost_feed_degrades_the_region(self):
        self.stop_small_feed()
        self.wait_until(lambda: self.read_view()["value"]["silent_meter_count"], 5)
        self.wait_until(self.read_power, ("degraded", 10_000), 3)
        self.assert_constant(self.read_power, ("degraded", 10_000), 5)

    def test_backfill_without_a_token_restores_no_feed(self):
        self.stop_small_feed()
        reply = post_readings(self.url, [(0, None, get_time_ms() - 50_000, 1)], "?feed=small&backfill=true")
        self.assertEqual(reply["saved_count"], 1)
        self.assert_constant(lambda: self.read_power("transformer/T0"), ("stale", 500), 2)
        self.wait_until(lambda: self.read_view()["value"]["silent_meter_count"], 5)
        post_readings(
            self.url, [(meter, None, get_time_ms() - 4000, 100) for meter in range(5)], "?feed=small&backfill=true"
        )
        self.assert_constant(lambda: self.read_view("transformer/T0")["status"] == "fresh", False, 2)

    def test_new_reader_gets_the_last_version_across_a_cut(self):
        self.start_two_sites(1)
        self.assert_constant(self.read_power, ("fresh", 4000), 6)
        self.block_paths(["a"], ["b"])
        self.wait_until(lambda: self.read_power("transformer/T1"), ("stale", 1000), 5)

    def test_rolled_back_site_leaves_no_frozen_fresh_copy(self):
        gateway = self.start_two_sites(3)
        nodes = [self.get_node(f"b-{number}") for number in (1, 2, 3)]
        for node in nodes:
            os.kill(node["pid"], signal.SIGSTOP)
        for node in nodes:
            shutil.copytree(node["data_directory"], self.directory / node["name"])
        for node in nodes:
            os.kill(node["pid"], signal.SIGCONT)
        gateway.interval_s = 0.01
        version = self.read_view("transformer/T1")["version"]
        self.wait_until(lambda: self.read_view("transformer/T1")["version"] > version + 800, True, 80)
        for node in nodes:
            self.kill_node(node["name"])
            shutil.rmtree(node["data_directory"])
            shutil.move(self.directory / node["name"], node["data_directory"])
        gateway.interval_s = 0.5
        gateway.powers_w = dict.fromkeys(range(30, 40), 200)
        self.run_local("start")
        self.wait_until(
            lambda: (self.read_power(), self.read_power("transformer/T1")), (("fresh", 5000), ("fresh", 2000))
        )

    def test_version_rises_when_a_recovered_transformer_is_added_elsewhere(self):
        self.start_two_sites(3)
        self.kill_node("b-2")
        self.kill_node("b-3")
        self.wait_until(lambda: self.read_view()["status"], "stale")
        time.sleep(3)  # force-recover refuses a replica that had a leader within the last 2 s.
        self.check_command(
            "cluster", "force-recover", "--site", "b", "--confirm", "--url", self.get_node("b-1")["http_url"]
        )
        self.wait_until(lambda: self.read_power("transformer/T1"), ("fresh", 1000))
        version = self.read_view("transformer/T1")["version"]
        self.apply_topology(("a", range(30)), ("b", []), ("b", [40]))
        self.wait_until(self.read_power, ("fresh", 3000))
        self.block_paths(["a"], ["b"])
        self.apply_topology(("a", range(30)), ("a", range(30, 40)), ("b", [40]))
        url = self.get_node("a-2")["http_url"]
        self.start_gateway(range(30, 40), 100, url=url)
        self.wait_until(lambda: self.read_power("transformer/T1", url), ("fresh", 1000))
        self.assertGreater(self.read_view("transformer/T1", url)["version"], version)

    def test_restarted_node_answers_with_no_older_version(self):
        self.start_cluster(("a", range(20)), node_count=3)
        owner = self.find_owner()
        lagging, restarted = sorted({"a-1", "a-2", "a-3"} - {owner})
        url = self.get_node(restarted)["http_url"]
        gateway = self.start_gateway(range(20), 100, url=self.get_node(owner)["http_url"])
        self.wait_until(lambda: self.read_power(url=self.get_node(lagging)["http_url"]), ("fresh", 2000))
        self.block_paths([lagging], [owner, restarted])
        gateway.powers_w = dict.fromkeys(range(20), 200)
        self.wait_until(lambda: self.read_power(url=url), ("fresh", 4000))
        version = self.read_view(url=url)["version"]
        self.kill_node(restarted)
        self.block_paths([owner], [lagging, restarted])
        self.run_local("start-node", restarted)
        versions = []
        deadline = time.monotonic() + 15
        while time.monotonic() < deadline:
            with contextlib.suppress(OSError):
                versions.append(self.read_view(url=url).get("version", version))
            time.sleep(0.05)
        self.assertGreaterEqual(min(versions), version)
