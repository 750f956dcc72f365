#!/usr/bin/env python3
"""A backup that gets SIGTERM after its first file cannot be repeated. --control sends the signal before the first file."""
import os
import shutil
from harness import log, require, run_scenario, wait_until


def run_test(cluster, is_control):
    cluster.create("a")
    cluster.run_command("cluster", "split", "--site", "a")
    directory = os.path.join(cluster.directory, "backup")
    for _ in range(10):
        shutil.rmtree(directory, ignore_errors=True)
        process = cluster.start_command("cluster", "backup", "--output", directory)
        wait_until(lambda: os.path.isdir(directory) and (is_control or os.listdir(directory)), 30, 0)
        process.terminate()
        process.wait()
        if "manifest" not in os.listdir(directory):
            break
    require("manifest" not in os.listdir(directory), "each of 10 backups finished before SIGTERM")
    log(f"files after SIGTERM: {os.listdir(directory)}")
    exit_code, output = cluster.run_command("cluster", "backup", "--output", directory, check=False)
    return [f"the repeated backup exited with {exit_code}: {output}"] if exit_code else []


run_scenario(run_test)
