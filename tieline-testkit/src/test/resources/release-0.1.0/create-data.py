#!/usr/bin/env python3
"""Writes data.zip and answers.json beside this script.

Usage: create-data.py PATH_OF_BIN_TIELINE_OF_RELEASE_0.1.0

data.zip has the data directories of six nodes that got SIGKILL under writes. answers.json has what the same release
answered after it was restarted on them. Only site-a has snapshots, so site-b's logs start with their definitions.
"""
import http.client
import http.server
import json
import os
import pathlib
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.error
import urllib.request
import zipfile

OUTPUT_DIRECTORY = pathlib.Path(__file__).parent
START_MS = int(time.time() - 1800) * 1000
# Transformer: substation, region, site. T5 and T6 get the writes that the kill interrupts.
TRANSFORMERS = {
    "T1": ("S1", "R1", "site-a"), "T2": ("S1", "R1", "site-a"), "T3": ("S2", "R1", "site-b"),
    "T4": ("S2", "R1", "site-b"), "T5": ("S3", "R2", "site-a"), "T6": ("S4", "R2", "site-b"),
}
KINDS = ["counter", "timestamp", "generation", "feed", "gasp", "moved", "removed", "unused"]
meters = {f"{transformer}-{kind}": transformer for transformer in ["T1", "T2", "T3", "T4"] for kind in KINDS}
meters.update({"T5-busy": "T5", "T6-busy": "T6"})


class WebhookHandler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.send_response(204)
        self.end_headers()


def run_command(*arguments):
    subprocess.run([sys.argv[1], *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)


def list_nodes():
    return json.loads((cluster_directory / "cluster.json").read_text())["nodes"]


def send_request(path, body=None):
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(url + path, data, {"Content-Type": "application/json"})
    try:
        return json.load(urllib.request.urlopen(request, timeout=5))
    except urllib.error.HTTPError as error:
        return json.load(error)


def wait_until(condition):
    deadline = time.monotonic() + 60
    while not (result := condition()):
        assert time.monotonic() < deadline, "timeout of 60 s"
        time.sleep(0.1)
    return result


def post_readings(readings, query=""):
    def try_post():
        reply = send_request("/v1/readings" + query, readings)
        return "errors" in reply and all(error["result"] != "retry" for error in reply["errors"]) and reply
    return wait_until(try_post)


def create_reading(meter, step, **members):
    reading = {"meter_id": meter, "timestamp_ms": START_MS + 2000 * step, "power_w": 1000 + step,
               "voltage_mv": 230000 + step, "energy_wh": 50 * step}
    if not meter.endswith("timestamp"):
        reading["sequence"] = step
    return reading | members


def write_topology():
    rows = [f"{meter},{name},{','.join(TRANSFORMERS[name])},5\n" for meter, name in meters.items()]
    topology_file.write_text("meter_id,transformer_id,substation_id,region_id,site,rating_kva\n" + "".join(rows))


def write_history(first, second):
    """Fills two transformers of different sites, waits for their rules and feeds, and exchanges a meter."""
    steps = [*range(1, 11), *range(51, 61), *range(101, 111)]
    for name in (first, second):
        for kind in ("counter", "timestamp", "generation", "moved", "removed"):
            post_readings([create_reading(f"{name}-{kind}", step) for step in steps])
        post_readings([create_reading(f"{name}-generation", 120 + step, generation=1, sequence=step) for step in (1, 2, 5)])
        post_readings([create_reading(f"{name}-gasp", 1), create_reading(f"{name}-gasp", 2, voltage_mv=0, power_w=0)])
        post_readings([create_reading(f"{name}-{kind}", 1) for kind in ("feed", "unused")])
        wait_until(lambda: any(decision["rule"] == name and decision["outcome"] == "shadow"
                               for decision in send_request("/v1/decisions")["decisions"]))
        post_readings([create_reading(f"{name}-feed", 2, power_w=-700)], f"?feed=gateway-{name}")
    for name in (first, second):
        wait_until(lambda: send_request(f"/v1/views/transformer/{name}")["value"]["unreachable_meter_count"] == 1)
        del meters[f"{name}-removed"]
        meters[f"{name}-added"] = name
    meters.update({f"{first}-moved": second, f"{second}-moved": first})
    write_topology()
    run_command("topology", "apply", topology_file, "--url", url, "--yes")


def write_until_killed(meter):
    try:
        while True:
            post_readings([create_reading(meter, 1, sequence=acknowledged_counts[meter] + 1)])
            acknowledged_counts[meter] += 1
    except (OSError, http.client.HTTPException):
        pass


def kill_under_writes():
    writers = [threading.Thread(target=write_until_killed, args=[meter]) for meter in acknowledged_counts]
    for writer in writers:
        writer.start()
    wait_until(lambda: [decision["outcome"] for decision in send_request("/v1/decisions")["decisions"]].count("acknowledged") == 2)
    for suffixes in (("-3",), ("-1", "-2")):
        target_count = max(acknowledged_counts.values()) + 30
        wait_until(lambda: min(acknowledged_counts.values()) > target_count)
        for node in list_nodes():
            if node["name"].endswith(suffixes):
                os.kill(node["pid"], signal.SIGKILL)
    for writer in writers:
        writer.join()


def read_view(address):
    return wait_until(lambda: (view := send_request("/v1/views/" + address)).get("status") in ("fresh", "degraded") and view)


def record_answers():
    addresses = [f"meter/{meter}" for meter in meters if not meter.endswith("busy")]
    addresses += [f"transformer/T{number}" for number in range(1, 5)]
    addresses += ["substation/S1", "substation/S2", "region_local/R1@site-a", "region_local/R1@site-b", "region/R1"]
    wait_until(lambda: (value := read_view("region/R1")["value"])["silent_meter_count"] == value["meter_count"])
    views = [{key: view[key] for key in ("view", "version", "value")} for view in map(read_view, addresses)]
    decisions = send_request("/v1/decisions")["decisions"]
    probes = []
    for name in ("T1", "T2", "T3", "T4"):
        readings = [create_reading(f"{name}-{kind}", step)
                    for kind in ("counter", "timestamp", "moved") for step in (5, 55, 110, 30, 80)]
        readings += [create_reading(f"{name}-generation", step) for step in (55, 80)]
        readings += [create_reading(f"{name}-generation", 120 + step, generation=1, sequence=step) for step in (2, 3)]
        readings.append(create_reading(f"{name}-removed", 5))
        for reading in readings:
            reply = post_readings([reading])
            result = "saved" if reply["saved_count"] else "duplicate" if reply["duplicate_count"] else reply["errors"][0]["reason"]
            probes.append({"reading": reading, "result": result})
    sections = {"views": views, "decisions": decisions, "probes": probes,
                "acknowledged": [{"meter_id": meter, "reading_count": count} for meter, count in acknowledged_counts.items()]}
    text = ",\n".join(f'"{name}": [\n' + ",\n".join(map(json.dumps, rows)) + "\n]" for name, rows in sections.items())
    (OUTPUT_DIRECTORY / "answers.json").write_text("{\n" + text + "\n}\n")


with tempfile.TemporaryDirectory() as temporary_directory:
    cluster_directory = pathlib.Path(temporary_directory, "cluster")
    topology_file = pathlib.Path(temporary_directory, "grid.csv")
    rules_file = pathlib.Path(temporary_directory, "rules.yaml")
    acknowledged_counts = {"T5-busy": 0, "T6-busy": 0}
    write_topology()
    run_command("local", "start", "--directory", cluster_directory, "--topology", topology_file)
    try:
        url = list_nodes()[0]["http_url"]
        webhook = http.server.HTTPServer(("127.0.0.1", 0), WebhookHandler)
        threading.Thread(target=webhook.serve_forever, daemon=True).start()
        rules_file.write_text(json.dumps({"rules": [
            {"name": name, "view": f"transformer/{name}", "shed_above": 5000, "restore_below": 1000, "hold_ms": 0}
            for name in ("T1", "T2", "T3", "T4")] + [
            {"name": name, "view": f"transformer/{name}", "shed_above": 500, "restore_below": 100, "hold_ms": 0,
             "mode": "armed", "webhook": f"http://127.0.0.1:{webhook.server_port}/"} for name in ("T5", "T6")]}))
        run_command("rules", "apply", rules_file, "--url", url)
        write_history("T1", "T3")
        # Duplicates are logged and compress well, so they reach the snapshot threshold in a small archive.
        duplicates = [create_reading("T1-counter", step) for step in (1, 110)] * 10_000
        while not all(any(pathlib.Path(node["data_directory"]).glob("snapshot-*"))
                      for node in list_nodes() if node["site"] == "site-a"):
            post_readings(duplicates)
        run_command("rules", "apply", rules_file, "--url", url)
        write_history("T2", "T4")
        kill_under_writes()
        run_command("local", "stop", "--directory", cluster_directory)
        with zipfile.ZipFile(OUTPUT_DIRECTORY / "data.zip", "w", zipfile.ZIP_DEFLATED, compresslevel=9) as archive:
            for node in list_nodes():
                for file in sorted(pathlib.Path(node["data_directory"]).iterdir()):
                    archive.write(file, f"{node['name']}/{file.name}")
        run_command("local", "start", "--directory", cluster_directory)
        url = list_nodes()[0]["http_url"]
        record_answers()
    finally:
        run_command("local", "stop", "--directory", cluster_directory)
