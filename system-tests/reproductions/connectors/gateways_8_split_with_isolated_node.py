#!/usr/bin/env python3
"""`cluster split` fails while one of four nodes is cut off from its peers but answers the command (OPS-4, DUR-1).

Expected: the three other nodes split the partition. --control kills that node instead.
"""
import os
import signal
import time

from harness import IS_CONTROL, run_reproduction, run_tieline, start_cluster


def main():
    with start_cluster([f"M{n},T{n},S{n},R1,site-a,250" for n in range(20)], nodes_per_site=4) as cluster:
        *peers, isolated = cluster.list_nodes()
        if IS_CONTROL:
            os.kill(isolated["pid"], signal.SIGKILL)
        else:
            run_tieline("local", "partition", "--directory", cluster.directory,
                        *(f"--block={isolated['name']}:{peer['name']}" for peer in peers),
                        *(f"--block={peer['name']}:{isolated['name']}" for peer in peers))
        time.sleep(12)
        result = run_tieline("cluster", "split", "--partition", 1, "--timeout-seconds", 30, "--url", cluster.get_url(), check=False)
    return result.returncode != 0, f"exit_code={result.returncode} {result.stderr.strip()}"


if __name__ == "__main__":
    run_reproduction(main)
