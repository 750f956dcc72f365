"""After a false attestation, `cluster salvage` makes every count exact."""

import json
import os
import signal
import urllib.request
from typing import Any

from cluster import ClusterTest, get_time_ms, post_readings, run_command

METERS = range(200)


class SalvageTest(ClusterTest):
    def save_readings(self, sequences: range, url: str) -> None:
        for sequence in sequences:
            readings = [(meter, sequence, get_time_ms(), sequence) for meter in METERS]
            self.wait_until(lambda: self.count_acknowledged(post_readings(url, readings)), len(METERS), 40)

    @staticmethod
    def count_acknowledged(reply: dict[str, Any]) -> int:
        return reply.get("saved_count", 0) + reply.get("duplicate_count", 0)

    def run_salvage(self, *arguments: str) -> dict[str, Any]:
        output = self.check_command("cluster", "salvage", *arguments, "--json", "--url", self.url)
        return json.loads(output.splitlines()[-1])

    def attest_falsely(self, node_names: list[str], *arguments: str) -> None:
        """Commands reach every node directly, so the nodes `node_names` pause while this one runs."""
        pids = [self.get_node(name)["pid"] for name in node_names]
        try:
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            command = ("cluster", *arguments, "--confirm", "--url", self.url)
            self.wait_until(lambda: run_command(*command).returncode, 0, 40)
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)

    def read_status(self) -> str:
        return self.check_command("cluster", "status", "--url", self.url)

    def read_gauge(self, name: str, url: str) -> float:
        with urllib.request.urlopen(url + "/metrics", timeout=20) as response:
            lines = response.read().decode().splitlines()
        return next(float(line.split()[-1]) for line in lines if line.startswith(name + "{"))

    def wait_for_totals(self, readings_per_meter: int, power_w: int) -> None:
        def read_totals() -> list[int | None]:
            value = self.read_view("transformer/T0").get("value", {})
            return [value.get("reading_count"), value.get("power_w")]

        self.wait_until(read_totals, [readings_per_meter * len(METERS), power_w * len(METERS)], 30)

    def test_salvage_after_a_takeover_of_a_running_site(self) -> None:
        self.start_cluster(("a", METERS), ("b", [1000]))
        former_url, self.url = self.url, self.get_node("b-1")["http_url"]
        self.save_readings(range(1, 11), former_url)
        self.wait_until(lambda: "no copy" in self.read_status(), False, 30)
        self.block_paths(["a"], ["b"])
        self.save_readings(range(11, 31), former_url)
        self.attest_falsely(["a-1"], "take-over-site", "a")
        self.save_readings(range(31, 41), former_url)
        self.save_readings(range(41, 51), self.url)
        directory = self.get_node("a-1")["data_directory"]
        refusal = run_command("cluster", "salvage", "--data-directory", directory, "--url", self.url)
        self.assertIn("in use", refusal.stderr)
        self.run_local("heal")
        self.wait_until(lambda: self.is_running("a-1"), False, 30)

        self.assertGreaterEqual(self.run_salvage("--data-directory", directory)["saved_count"], 30 * len(METERS))
        repeated = self.run_salvage("--data-directory", directory)

        self.assertEqual([repeated["saved_count"], repeated["duplicate_count"]], [0, 40 * len(METERS)])
        self.wait_for_totals(50, 50)

    def test_salvage_after_a_forced_recovery_beside_a_running_majority(self) -> None:
        self.start_cluster(("a", METERS), node_count=3)
        majority_url = self.get_node("a-2")["http_url"]
        self.save_readings(range(1, 11), self.url)
        self.block_paths(["a-1"], ["a-2", "a-3"])
        self.save_readings(range(11, 31), majority_url)
        self.attest_falsely(["a-2", "a-3"], "force-recover", "--site", "a")
        self.save_readings(range(31, 41), majority_url)
        self.save_readings(range(41, 51), self.url)
        self.run_local("heal")
        self.wait_until(lambda: self.read_status().count("keeps a history"), 2, 30)
        self.assertEqual(self.read_gauge("tieline_deposed_histories", majority_url), 1)
        self.wait_until(lambda: self.read_gauge("tieline_reported_losses", self.url), 1)

        self.assertGreaterEqual(self.run_salvage()["saved_count"], 30 * len(METERS))

        self.wait_for_totals(50, 50)
        self.assertEqual(self.run_salvage()["histories"], [])
        self.assertEqual(self.read_gauge("tieline_deposed_histories", majority_url), 0)
