#!/usr/bin/env python3
"""Regions read stale without any cut, in a scenario of `tieline bench` (P4, FRESH-8).

The arguments are those of `bench`; the default is `topology`. At the default size this needs 30 idle cores.
"""
import json
import subprocess
import sys
import tempfile

with tempfile.TemporaryDirectory() as directory:
    command = ["bin/tieline", "bench", *(sys.argv[1:] or ["topology"]), "--directory", directory + "/cluster", "--json"]
    last_line = subprocess.run(command, stdout=subprocess.PIPE, text=True).stdout.strip().rpartition("\n")[2]
if not last_line.startswith("{") or not json.loads(last_line)["correct"]:
    print(f"SET-UP FAILED: {last_line}")
    sys.exit(2)
figures = {name: value for name, value in json.loads(last_line).items()
           if value and (name in ("stale_read_count", "stale_max_ms") or name.endswith("region_stale_ms"))}
print(f"BUG: regions were stale: {figures}" if figures else "OK: no region was stale")
sys.exit(1 if figures else 0)
