#!/usr/bin/env python3
"""Times `tieline ingest` on the same readings, as plain input and through a mapping, alternately."""

import datetime
import itertools
import json
import pathlib
import resource
import sys
import time
import unittest

sys.path.insert(0, str(pathlib.Path(__file__).parents[1] / "regressions"))
from cluster import ClusterTest, get_time_ms  # noqa: E402

METER_COUNT = 100_000
ROUND_COUNT = 20
MAPPING = dict(decimal_separator=".", fields=dict(
    meter_id=dict(column="serial"), timestamp_ms=dict(column="time"), power_w=dict(column="kw", unit="kW"), voltage_mv=dict(column="volts", unit="V")))
# The header and the row of each input. A row has the meter number, the time and the power in watts.
INPUTS = {
    "plain_csv": ("meter_id,timestamp_ms,power_w,voltage_mv\n", "M{0},{1},{2},229800\n"),
    "mapped_csv": ("serial,time,kw,volts\n", "M{0},{1},0.{2},229.8\n"),
    "plain_json_lines": ("", '{{"meter_id":"M{0}","timestamp_ms":{1},"power_w":{2},"voltage_mv":229800}}\n'),
    "mapped_json_lines": ("", '{{"serial":"M{0}","time":"{1}","kw":0.{2},"volts":229.8}}\n'),
}


def read_child_cpu_s():
    return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])


class MappingTest(ClusterTest):
    def test_ingest(self):
        self.start_cluster(*(("a", range(start, start + 50)) for start in range(0, METER_COUNT, 50)))
        mapping = self.write_file("mapping.yaml", json.dumps(MAPPING))
        times_ms = itertools.count(get_time_ms() - 3_600_000, 2_000)
        results = {}
        # The first run warms up the node.
        for name in ("plain_csv", *INPUTS):
            header, row = INPUTS[name]
            is_mapped = name.startswith("mapped")
            with open(self.directory / "input", "w") as file:
                file.write(header)
                for time_ms in itertools.islice(times_ms, ROUND_COUNT):
                    text = datetime.datetime.fromtimestamp(time_ms / 1000, datetime.UTC).isoformat("T", "milliseconds") if is_mapped else time_ms
                    file.writelines(row.format(meter, text, 100 + meter % 900) for meter in range(METER_COUNT))
            start_s, start_cpu_s = time.monotonic(), read_child_cpu_s()
            output = self.check_command("ingest", self.directory / "input", "--url", self.url, "--json", *(("--mapping", mapping) if is_mapped else ()))
            results[name] = dict(wall_s=round(time.monotonic() - start_s, 1), cpu_s=round(read_child_cpu_s() - start_cpu_s, 1))
            self.assertEqual(json.loads(output.splitlines()[-1])["saved_count"], METER_COUNT * ROUND_COUNT)
        print(json.dumps(results))


if __name__ == "__main__":
    unittest.main()
