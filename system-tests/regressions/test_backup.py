"""`cluster backup` names the stored readings that it lacks, and exits with 1."""

import json
import pathlib
import tempfile

from cluster import ClusterTest, get_time_ms, post_readings, run_command

METERS = range(10)


class BackupTest(ClusterTest):
    def test_backup_without_a_segment_is_incomplete(self) -> None:
        self.start_cluster(("a", METERS))
        readings = [(meter, 1, get_time_ms(), 1) for meter in METERS]
        self.wait_until(lambda: sum(post_readings(self.url, readings).get(key, 0) for key in ("saved_count", "duplicate_count")), len(METERS))
        data_directory = pathlib.Path(self.get_node("a-1")["data_directory"])

        def list_segments() -> list[pathlib.Path]:
            return [path for path in data_directory.glob("history-[0-9]*-*-*") if path.suffix != ".tmp"]

        self.wait_until(lambda: len(list_segments()), 1, 30)
        list_segments()[0].unlink()

        with tempfile.TemporaryDirectory() as output_directory:
            result = run_command("cluster", "backup", "--output", output_directory, "--json", "--url", self.url)

        self.assertEqual(result.returncode, 1, result.stderr)
        missing_history = json.loads(result.stdout.splitlines()[-1])["missing_history"]
        self.assertEqual([(item["kind"], item["row_count"]) for item in missing_history], [("readings", len(METERS))])
