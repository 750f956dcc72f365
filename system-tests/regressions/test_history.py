"""Stored readings on real disks."""

import pathlib
import shutil

from cluster import ClusterTest, get_time_ms, post_readings, send_request

METER_COUNT = 10
NODE_NAMES = ("a-1", "a-2", "a-3")


class HistoryTest(ClusterTest):
    def post_next_readings(self) -> None:
        """Sends 20 readings per meter, and repeats the request until all are acknowledged."""
        first_sequence = len(self.readings) // METER_COUNT + 1
        readings = [
            (meter, sequence, get_time_ms(), sequence * METER_COUNT + meter)
            for sequence in range(first_sequence, first_sequence + 20)
            for meter in range(METER_COUNT)
        ]
        self.wait_until(lambda: post_readings(self.url, readings).get("errors"), [], 30)
        self.readings += readings

    def list_stored_readings(self) -> list[tuple[int, int, int, int]]:
        return sorted(
            (meter, reading["sequence"], reading["timestamp_ms"], reading["power_w"])
            for meter in range(METER_COUNT)
            for reading in send_request(f"{self.url}/v1/readings/meter/M{meter}").get("readings", [])
        )

    def list_segment_files(self, name: str) -> list[pathlib.Path]:
        return sorted(pathlib.Path(self.get_node(name)["data_directory"]).glob("history-*-*"))

    def kill_owner(self) -> str:
        """Returns its name, after further readings have been saved without it."""
        owner = self.find_owner()
        self.url = self.get_node(next(name for name in NODE_NAMES if name != owner))["http_url"]
        self.kill_node(owner)
        self.post_next_readings()
        return owner

    def test_readings_are_stored_once_after_kills_an_empty_disk_and_corruption(self) -> None:
        self.readings: list[tuple[int, int, int, int]] = []
        self.start_cluster(("a", range(METER_COUNT)), node_count=3)
        self.post_next_readings()
        self.wait_until(lambda: all(map(self.list_segment_files, NODE_NAMES)), True, 30)
        self.post_next_readings()
        # A second seal starts only after the first has been logged.
        self.wait_until(lambda: len(self.list_segment_files("a-1")), 2, 30)
        copies = {name: self.list_segment_files(name)[0] for name in NODE_NAMES}
        intact = copies["a-1"].read_bytes()

        def count_intact_copies() -> int:
            return sum(copy.exists() and copy.read_bytes() == intact for copy in copies.values())

        emptied = self.kill_owner()
        shutil.rmtree(self.get_node(emptied)["data_directory"])
        self.run_local("start-node", emptied)
        self.wait_until(count_intact_copies, 3, 30)
        self.wait_until(self.is_healthy, True, 30)

        self.run_local("stop")
        truncated, overwritten = (copy for name, copy in copies.items() if name != emptied)
        truncated.write_bytes(intact[:-1])
        overwritten.write_bytes(bytes(8) + intact[8:])
        self.run_local("start", "--topology", self.directory / "grid.csv")
        self.post_next_readings()
        self.wait_until(self.list_stored_readings, sorted(self.readings), 30)
        self.wait_until(count_intact_copies, 3, 30)

        self.kill_owner()
        self.wait_until(self.list_stored_readings, sorted(self.readings), 30)
