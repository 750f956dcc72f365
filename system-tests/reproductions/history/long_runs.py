#!/usr/bin/env python3
"""Disk and memory stay level under a small max_history_bytes, at 5 B per stored reading or less.

With --former-command, it loads a cluster of that release instead, and requires an upgrade with a stop of under 30 s.
The defaults need 30 idle cores and over ten minutes, so CI omits it.
"""
import json
import pathlib
import re
import subprocess
import time

from local_cluster import run_test, wait_until


def add_arguments(parser):
    parser.add_argument("--meters", type=int, default=2_000_000)
    parser.add_argument("--sites", type=int, default=4)
    parser.add_argument("--seconds", type=int, default=600)
    parser.add_argument("--max-history-bytes", type=int, default=400 << 20)
    parser.add_argument("--former-command", help="the bin/tieline of an earlier release")


def run_tieline(command, *arguments):
    subprocess.run([command, *map(str, arguments)], check=True, stdout=subprocess.DEVNULL, timeout=900)


def start_cluster(cluster, options, command):
    """Return the command line of the load."""
    path = cluster.temporary_directory / "topology.csv"
    run_tieline(command, "topology", "generate", "--meters", options.meters, "--sites", options.sites, "--output", path)
    run_tieline(command, "local", "start", "--directory", cluster.directory, "--topology", path)
    return [command, "load", "--topology", str(path), "--url", cluster.list_nodes()[0]["http_url"],
            "--sequences", "mixed", "--gateways-per-site", "4", "--seconds", str(options.seconds)]


def read_usage(cluster):
    texts = "".join(str(cluster.send_request(node["name"], "/metrics")[1]) for node in cluster.list_nodes())

    def list_values(name):
        return [float(value) for value in re.findall(rf"(?m)^tieline_history_{name}(?:{{.*}})? (\S+)", texts)]

    statuses = "".join(pathlib.Path(f"/proc/{node['pid']}/status").read_text() for node in cluster.list_nodes())
    return {
        "max_disk_bytes": max(list_values("disk_bytes")),
        "rss_mib": sum(map(int, re.findall(r"VmRSS:\s+(\d+)", statuses))) >> 10,
        "bytes_per_reading": round(sum(list_values("sealed_bytes")) / max(1, sum(list_values("sealed_readings"))), 2),
    }


def check_retention(cluster, options):
    load_command = start_cluster(cluster, options, "bin/tieline")
    cluster.run_local("stop")
    for path in cluster.directory.glob("nodes/*/node.yaml"):
        path.write_text(re.sub(r"(?<=max_history_bytes: )\d+", str(options.max_history_bytes), path.read_text()))
    run_tieline("bin/tieline", "local", "start", "--directory", cluster.directory)
    samples = []
    with subprocess.Popen([*load_command, "--check"]) as load:
        for _ in range(20):
            time.sleep(options.seconds / 20)
            samples.append(read_usage(cluster))
            print(json.dumps(samples[-1]))
    violations = [f"the load exited with {load.returncode}"] if load.returncode else []
    limits = {
        "max_disk_bytes": options.max_history_bytes,
        "rss_mib": 1.1 * max(sample["rss_mib"] for sample in samples[:15]),
        "bytes_per_reading": 5,
    }
    for name, limit in limits.items():
        if (value := max(sample[name] for sample in samples[15:])) > limit:
            violations.append(f"{name} is {value} in the last quarter; the limit is {limit}")
    return violations


def check_upgrade(cluster, options):
    run_tieline(*start_cluster(cluster, options, options.former_command))
    node_name = cluster.list_nodes()[0]["name"]
    time.sleep(2)
    expected_count = cluster.get_view(node_name, "region/R1")["value"]["reading_count"]
    start_s = time.monotonic()
    run_tieline(options.former_command, "local", "stop", "--directory", cluster.directory)
    run_tieline("bin/tieline", "local", "start", "--directory", cluster.directory)
    wait_until(lambda: cluster.get_view(node_name, "region/R1").get("value"), 60)
    stop_s = time.monotonic() - start_s
    reading_count = cluster.get_view(node_name, "region/R1")["value"]["reading_count"]
    result = f"a region had a value {stop_s:.1f} s after the stop; reading_count is {reading_count} of {expected_count}"
    print(result)
    return [result] if stop_s >= 30 or reading_count != expected_count else []


if __name__ == "__main__":
    run_test(lambda cluster, options: (check_upgrade if options.former_command else check_retention)(cluster, options),
             __doc__, add_arguments)
