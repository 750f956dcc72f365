#!/usr/bin/env python3
"""P4: in history seed 320263, a site has no last version of a substation. A change of the simulated timing can hide it."""
import subprocess
import sys

result = subprocess.run(["bin/tieline", "verify", "simulation", "--workload", "history", "--first-seed", "320263", "--seeds", "1"],
                        stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
print(next((line for line in result.stdout.splitlines() if " failed at " in line), result.stdout))
sys.exit(result.returncode)
