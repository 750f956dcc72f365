#!/usr/bin/env python3
"""A backup that overlaps `cluster set` restores a cluster whose partitions use other settings than its map, and ignore the next `cluster set`.

Both commands start together, up to 60 times, until a backup has the new value in a checkpoint and the old one in its manifest.
That backup, or else the last one, is restored. --control runs the commands one after the other.
"""
import glob
import os
import random
import time
from harness import Gateway, log, require, run_scenario


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def read_bytes(path):
    with open(path, "rb") as file:
        return file.read()


def create_backup(cluster, is_control):
    value, offset_s, manifest_results = 600000, 0.1, set()
    for _ in range(60):
        value += 1
        directory = os.path.join(cluster.directory, f"backup-{value}")
        set_process = cluster.start_command("cluster", "set", f"silent_after_ms={value}")
        time.sleep(5 if is_control else max(0, offset_s + random.uniform(-0.03, 0.03)))
        cluster.run_command("cluster", "backup", "--output", directory)
        set_process.communicate()
        in_manifest = str(value).encode() in read_bytes(directory + "/manifest")
        in_checkpoint = any(encode_varint(value) in read_bytes(path) for path in glob.glob(directory + "/checkpoint-*"))
        if is_control or (in_checkpoint and not in_manifest):
            log(f"attempt {value - 600000}: new value in the manifest: {in_manifest}, in a checkpoint: {in_checkpoint}")
            return directory
        manifest_results.add(in_manifest)
        offset_s = max(0, offset_s + (-0.02 if in_manifest else 0.02))
    require(manifest_results == {False, True}, "all 60 backups preceded `cluster set`, or all followed it")
    return directory


def run_test(cluster, is_control):
    cluster.create("ab", 1)
    gateway = Gateway(cluster)
    directory = create_backup(cluster, is_control)
    cluster.kill_nodes(*cluster.nodes)
    for site in "ab":
        cluster.define_node(site + "1", site)
    cluster.start_nodes(*cluster.nodes)
    cluster.run_command("cluster", "restore", "--input", directory)
    cluster.run_command("cluster", "set", "silent_after_ms=3000")
    time.sleep(4)
    gateway.send_rounds(3)
    time.sleep(12)
    node = cluster.nodes["a1"]
    setting = node.send_request("GET", "/v1/cluster")[1].get("silent_after_ms")
    view = node.get_view("region/R1")
    summary = (f"/v1/cluster has silent_after_ms {setting}; 12 s after the last reading, region/R1 is {view['status']} "
               f"with {view['value']['silent_meter_count']} of 32 meters silent")
    log(summary)
    return [summary] if view["value"]["silent_meter_count"] != 32 else []


run_scenario(run_test)
