#!/usr/bin/env python3
"""Usage: create-format-data.py format-2|format-3|format-4 [--recovered|--irregular|--dispatched]

Writes data.zip and answers.json to that directory beside this script. Run it from the root of a built checkout of the release that
writes the format: commit a99bac65 for format 2, 4b3d09e4 for format 3, and a6d85e14 for format 4.

data.zip has a backup, and the data directories of nine nodes that got SIGKILL. Site c is hosted by site b, every site has a standby
copy, and the armed rule on transformer/Ta0 has shed. Ma30 moved to site b before the backup, and Mb30 to site a after it.
answers.json has the rows at the backup and at the end, and every reading.

With --recovered it writes recovered-data.zip and recovered-answers.json: one site that was force-recovered on a-1, which lacked five
rounds of readings. Those were replayed, a-2 has returned, and a-3 still has its log from before the recovery.

With --irregular it writes irregular-data.zip and irregular-answers.json: one site whose meters have faulty clocks and counters, and whose
gateway reorders and repeats readings. The answers also have readings that were never sent.

With --dispatched, from format 4 on, it writes dispatched-data.zip and dispatched-answers.json: one site with a wildcard rule. Its shed has
lowered the load of Ta0, Ta1 is overloaded and inhibited, a dispatcher has shed Ta2, and Ta3 had an outage. The answers also have the
events' ids, the region's samples and each meter's last sequence, instead of the rows and readings.
"""
import http.server
import json
import pathlib
import random
import sys
import threading
import time
import zipfile

OUTPUT_DIRECTORY = pathlib.Path(__file__).resolve().parent / sys.argv[1]
sys.path.insert(0, "system-tests/reproductions/recovery")
import harness  # noqa: E402

STANDBY_DELAY_S = 25


class WebhookHandler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.send_response(204)
        self.end_headers()


class SimulatorNamedNode(harness.Node):
    def __init__(self, directory, name, site):
        super().__init__(directory, f"{site}-{name[-1]}", site)


def read_rows(cluster, gateway):
    harness.require(not gateway.wait_for_match(), "the views do not match the readings")
    addresses = [f"meter/{meter}" for meter in cluster.topology] + ["transformer/Ta0", f"substation/S{max(cluster.nodes)[0]}0", "region/R1"]
    rows = {address: cluster.nodes["a1"].get_view(address)["value"] for address in addresses}
    return {address: {field: row[field] for field in ("reading_count", "power_w")} for address, row in rows.items()}


def write_data(cluster, is_control):
    cluster.create("abc")
    gateway = harness.Gateway(cluster)
    webhook = http.server.HTTPServer(("127.0.0.1", 0), WebhookHandler)
    threading.Thread(target=webhook.serve_forever, daemon=True).start()
    rule = {"name": "Ta0", "view": "transformer/Ta0", "shed_above": 3000, "restore_below": 1000, "hold_ms": 0, "mode": "armed",
            "webhook": f"http://127.0.0.1:{webhook.server_port}/"}
    cluster.run_command("rules", "apply", cluster.write_file("rules.yaml", [json.dumps({"rules": [rule]})]))
    gateway.send_rounds(10)
    cluster.run_command("cluster", "move-site", "c", "--to", "b")
    cluster.topology["Ma30"] = cluster.topology["Mb00"]
    cluster.apply_topology()
    gateway.send_rounds(5)
    harness.require("acknowledged" in json.dumps(cluster.nodes["a1"].send_request("GET", "/v1/decisions")), "the rule has not shed")
    answers = {"backup_rows": read_rows(cluster, gateway)}
    directories = {"backup": cluster.directory + "/backup"} | {node.name: node.data_directory for node in cluster.nodes.values()}
    cluster.run_command("cluster", "backup", "--output", directories["backup"])
    cluster.topology["Mb30"] = cluster.topology["Ma10"]
    cluster.apply_topology()
    gateway.send_rounds(5)
    time.sleep(STANDBY_DELAY_S)
    return write_files(cluster, gateway, directories, answers, "")


def write_recovered_data(cluster, is_control):
    cluster.create("a")
    gateway = harness.Gateway(cluster)
    gateway.send_rounds(5)
    cluster.kill_nodes("a1")
    gateway.send_rounds(5)
    cluster.kill_nodes("a2", "a3")
    cluster.start_nodes("a1")
    time.sleep(4)
    cluster.run_command("cluster", "force-recover", "--site", "a", "--confirm")
    cluster.start_nodes("a2")
    harness.require(not gateway.replay_readings(0), "the replay was not acknowledged")
    gateway.send_rounds(20)
    if OUTPUT_DIRECTORY.name != "format-2":
        cluster.run_command("cluster", "acknowledge-loss")
    return write_files(cluster, gateway, {node.name: node.data_directory for node in cluster.nodes.values()}, {}, "recovered-")


def create_irregular_reading(meter: str, kind: int, number: int) -> dict[str, object]:
    now_ms = int(time.time() * 1000)
    generation, sequence, timestamp_ms = [
        (0, number, now_ms),
        (0, None, now_ms),
        (number // 25, number % 25, now_ms),
        (0, number % 35, now_ms),  # A counter that wraps.
        (0, number, 1_700_000_000_000),  # A stopped clock.
        (0, number, 500 * number),  # A clock that counts from the boot.
        (0, number, now_ms - 3_600_000 * (number > 20)),
        (0, number if number // 10 % 2 else None, now_ms),
    ][kind]
    reading = {"meter_id": meter, "generation": generation, "sequence": sequence, "timestamp_ms": timestamp_ms, "power_w": number}
    return {key: value for key, value in reading.items() if value is not None}


def write_irregular_data(cluster: harness.Cluster, is_control: bool) -> list[str]:
    cluster.create("a")
    gateway, generator = harness.Gateway(cluster), random.Random(1)
    unsent_readings, delayed_readings = [], []
    for number in range(1, 61):
        readings, delayed_readings = delayed_readings, []
        for index, meter in enumerate(cluster.topology):
            reading, choice = create_irregular_reading(meter, index % 8, number), generator.randrange(12)
            if choice == 0 and number < 58:
                unsent_readings.append(reading)
            elif choice == 1:
                delayed_readings.append(reading)
            else:
                readings[:0] = [reading] * (2 if choice == 2 else 1)
        gateway.send_readings(readings)
        time.sleep(0.5)
        if number == 40:
            cluster.run_command("cluster", "backup", "--output", cluster.directory + "/backup")
    rows = {f"meter/{meter}": cluster.nodes["a1"].get_view(f"meter/{meter}")["value"] for meter in cluster.topology}
    answers: dict[str, object] = {
        "rows": {address: {field: row[field] for field in ("reading_count", "power_w", "timestamp_ms")} for address, row in rows.items()},
        "readings": [reading for _, reading in gateway.acknowledgements],
        "unsent_readings": unsent_readings,
    }
    directories = {"backup": cluster.directory + "/backup"} | {node.name: node.data_directory for node in cluster.nodes.values()}
    return write_archive(cluster, directories, answers, "irregular-")


def write_dispatched_data(cluster: harness.Cluster, is_control: bool) -> list[str]:
    cluster.create("a")
    gateway = harness.Gateway(cluster)
    start_ms = int(time.time() * 1000)

    def send_rounds(round_count: int, powers_w: list[int]) -> None:
        for _ in range(round_count):
            readings = [gateway.create_reading(meter) | {"power_w": powers_w[int(meter[2])]} for meter in cluster.topology]
            gateway.send_readings([reading | {"voltage_mv": 230_000 if reading["power_w"] else 0} for reading in readings])
            time.sleep(1)

    webhook = http.server.HTTPServer(("127.0.0.1", 0), WebhookHandler)
    threading.Thread(target=webhook.serve_forever, daemon=True).start()
    rule = {"name": "overload", "view": "transformer/*", "shed_above": 6000, "restore_below": 5000, "hold_ms": 0, "mode": "armed",
            "shed_effect_ms": 5000, "webhook": f"http://127.0.0.1:{webhook.server_port}/"}
    cluster.run_command("rules", "apply", cluster.write_file("rules.yaml", [json.dumps({"rules": [rule]})]))
    send_rounds(3, [500, 500, 500, 500])
    cluster.run_command("rules", "inhibit", "overload", "--view", "transformer/Ta1", "--reason", "crew on site")
    cluster.run_command("rules", "shed", "overload", "--view", "transformer/Ta2", "--reason", "oil temperature")
    send_rounds(3, [2000, 2000, 500, 0])
    send_rounds(70, [500, 2000, 500, 500])
    end_ms = int(time.time() * 1000) // 10_000 * 10_000 - 20_001
    node = cluster.nodes["a1"]
    answers = {
        "event_ids": [event["id"] for event in node.send_request("GET", "/v1/events?limit=1000")[1]["events"]],
        "samples": node.send_request("GET", f"/v1/history/region/R1?field=power_w&from_unix_ms={start_ms + 20_000}&to_unix_ms={end_ms}")[1]["samples"],
    }
    directories = {"backup": cluster.directory + "/backup"} | {node.name: node.data_directory for node in cluster.nodes.values()}
    cluster.run_command("cluster", "backup", "--output", directories["backup"])
    answers["sequences"] = gateway.sequences
    return write_archive(cluster, directories, answers, "dispatched-")


def write_files(cluster, gateway, directories, answers, name_prefix):
    answers["rows"] = read_rows(cluster, gateway)
    answers["readings"] = [list(reading.values()) for _, reading in gateway.acknowledgements]
    return write_archive(cluster, directories, answers, name_prefix)


def write_archive(cluster: harness.Cluster, directories: dict[str, str], answers: dict[str, object], name_prefix: str) -> list[str]:
    cluster.kill_nodes(*cluster.nodes)
    with zipfile.ZipFile(OUTPUT_DIRECTORY / f"{name_prefix}data.zip", "w", zipfile.ZIP_DEFLATED, compresslevel=9) as archive:
        for name, directory in directories.items():
            for file in sorted(pathlib.Path(directory).iterdir()):
                archive.write(file, f"{name}/{file.name}")
    (OUTPUT_DIRECTORY / f"{name_prefix}answers.json").write_text(json.dumps(answers) + "\n")
    return []


harness.Node = SimulatorNamedNode  # type: ignore[misc]
WRITERS = {"--recovered": write_recovered_data, "--irregular": write_irregular_data, "--dispatched": write_dispatched_data}
harness.run_scenario(WRITERS.get(sys.argv[-1], write_data))
