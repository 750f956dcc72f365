#!/usr/bin/env python3
"""A blackout of every meter is recorded once for each, and its pages and reports meet their deadlines under load.

The defaults need 20 idle cores and about a minute, so CI omits it.
"""
import json
import statistics
import subprocess
import time

from local_cluster import run_test, wait_until

BLACKOUT_S = 10
# The load also has last gasps, which end with the meter's next reading.
REPORT_PATH = "/v1/reports/reliability?sustained_after_ms=9000"
LIMITS_MS = {
    "/v1/events?limit=1000": 300,
    "/v1/events?limit=1000&order=newest_first&view_type=transformer": 300,
    "/v1/events?limit=1000&view=region/R1": 300,
    "/v1/events?view=transformer/T1": 300,
    REPORT_PATH: 5000,
    REPORT_PATH + "&view=region/R1": 5000,
}


def add_arguments(parser):
    parser.add_argument("--meters", type=int, default=2_000_000)
    parser.add_argument("--sites", type=int, default=4)


def check_blackout(cluster, options):
    path = cluster.temporary_directory / "topology.csv"
    cluster.run_command("topology", "generate", "--meters", options.meters, "--sites", options.sites, "--output", path)
    subprocess.run(["bin/tieline", "local", "start", "--directory", cluster.directory, "--topology", path], check=True, stdout=subprocess.DEVNULL)
    node = cluster.list_nodes()[0]
    load = ["bin/tieline", "load", "--topology", path, "--url", node["http_url"], "--sequences", "timestamp", "--seconds"]
    subprocess.run([*load, "15"], check=True, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    # Silence behind a lost feed would be unknown time.
    for feed in cluster.send_request(node["name"], "/v1/feeds")[1]["feeds"]:
        cluster.run_command("feeds", "retire", feed["name"], "--url", node["http_url"])
    time.sleep(BLACKOUT_S)

    def read_report():
        return cluster.send_request(node["name"], REPORT_PATH)[1]

    def measure_request_ms(request_path):
        start_s = time.monotonic()
        status, reply = cluster.send_request(node["name"], request_path)
        return round(1000 * (time.monotonic() - start_s)) if status == 200 and not reply["unreachable_sites"] else float("inf")

    with subprocess.Popen([*load, "300"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        try:
            wait_until(lambda: cluster.get_view(node["name"], "region/R1")["status"] == "fresh", 60)
            time.sleep(6)
            durations_ms = {request_path: [measure_request_ms(request_path) for _ in range(5)] for request_path in LIMITS_MS}
            report = read_report()
        finally:
            process.terminate()
    print(json.dumps(durations_ms), json.dumps(report), sep="\n")
    violations = [f"{request_path} took {values} ms" for request_path, values in durations_ms.items() if statistics.median(values) > LIMITS_MS[request_path]]
    if report.get("sustained_count") != options.meters:
        violations.append(f"{report.get('sustained_count')} interruptions are recorded; expected {options.meters}")
    return violations


if __name__ == "__main__":
    run_test(check_blackout, __doc__, add_arguments)
