"""Mapped files and compressed request bodies."""

import gzip
import json
import re
import urllib.error
import urllib.request
from datetime import datetime, timezone
from pathlib import Path

from cluster import ClusterTest, get_time_ms, run_command

MAPPING_PAGE = Path(__file__).parents[2] / "docs" / "mapping.md"


class InputTest(ClusterTest):
    def post_compressed_body(self, body, encoding="gzip"):
        request = urllib.request.Request(f"{self.url}/v1/readings", body, {"Content-Type": "text/csv", "Content-Encoding": encoding})
        try:
            response = urllib.request.urlopen(request, timeout=20)
        except urllib.error.HTTPError as error:
            response = error
        with response:
            return response.status, json.load(response)

    def test_documented_mapping(self):
        self.start_cluster(("a", range(2)))
        document, mapping = re.findall(r"```\w+\n(.*?)```", MAPPING_PAGE.read_text(), re.S)
        minute = datetime.now(timezone.utc).strftime("%Y-%m-%dT%H:%M")
        arguments = ["ingest", self.write_file("export.json", document.replace("2027-01-09T13:00", minute).replace("+01:00", "Z")), "--url", self.url]
        mapping_file = self.write_file("mapping.yaml", mapping)
        self.assertEqual(run_command(*arguments, "--mapping", mapping_file).stdout.strip(), "2 saved, 0 duplicates, 0 rejected")
        readings = json.loads(run_command("readings", "meter/M1", "--json", "--url", self.url).stdout)["readings"]
        self.assertEqual([(reading["power_w"], reading["voltage_mv"]) for reading in readings], [(1500, 229800), (0, 0)])
        result = run_command(*arguments, "--mapping", self.write_file("wrong.yaml", mapping.replace("unit: kW", "unit: kV")))
        self.assertNotEqual(result.returncode, 0)
        self.assertIn("wrong.yaml: power_w: unit must be W", result.stderr)

    def test_gzip_bodies(self):
        self.start_cluster(("a", range(2)))
        header = b"meter_id,timestamp_ms,power_w\n"
        body = gzip.compress(header + b"M0,%d,5\n" % get_time_ms()) + gzip.compress(b"M1,%d,6\n" % get_time_ms())
        for invalid_body in (body[:-9], header, body + b"\x1f\x8b"):
            self.assertEqual(self.post_compressed_body(invalid_body)[0], 400)
        self.assertEqual(self.post_compressed_body(body, "br")[0], 415)
        self.assertEqual(self.post_compressed_body(gzip.compress(header + b"\n" * (16 << 20)))[0], 413)
        status, reply = self.post_compressed_body(body)
        self.assertEqual((status, reply["saved_count"]), (200, 2))
