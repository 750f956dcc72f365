#!/usr/bin/env python3
"""A Java client keeps polling a node with an outdated map, and never writes to a new partition (JAVA-1, P6, OPS-4).

The MQTT source stands for any Java client. Its seed node is in site-b, and it reaches every node throughout. The two sites
are cut from each other, and site-a then splits its partition. Expected: the source goes on saving every meter of site-a.
--control gives the source a seed node in site-a.
"""
import contextlib
import re
import time

from harness import (IS_CONTROL, TIELINE, MqttPublisher, allocate_port, create_reading, get_view, run_reproduction, run_tieline, start_cluster,
                     start_mosquitto, start_process, wait_until)

METER_COUNT = 20


def main():
    rows = [f"M{n},T{n},S{n},R1,site-a,250" for n in range(METER_COUNT)] + ["B,Tb,Sb,R2,site-b,250"]
    with start_cluster(rows, nodes_per_site=3) as cluster, contextlib.ExitStack() as stack:
        url, port, log_file = cluster.get_url("site-a"), allocate_port(), cluster.work_directory / "source.log"
        stack.enter_context(start_mosquitto(cluster.work_directory, port))
        stack.enter_context(start_process([TIELINE, "source", "mqtt", "--url", url if IS_CONTROL else cluster.get_url("site-b"),
                                           "--topic", "meters/#", "--broker", f"mqtt://127.0.0.1:{port}"], log_file))
        publisher = MqttPublisher(port)

        def shows_readings(power_w):
            publisher.publish_json("meters/1", [create_reading(f"M{n}", power_w) for n in range(METER_COUNT)])
            time.sleep(1)
            view = get_view(url, "region/R1")
            return view["status"] == "fresh" and view["value"]["power_w"] == power_w * METER_COUNT

        wait_until(lambda: shows_readings(1000), 60, "region/R1 is fresh")
        run_tieline("local", "partition", "--directory", cluster.directory, "--block=site-a:site-b", "--block=site-b:site-a")
        for _ in range(4):
            shows_readings(2000)
        wait_until(lambda: shows_readings(2000), 30, "region/R1 is fresh during the cut")
        status = run_tieline("cluster", "status", "--url", url, check=False).stdout
        partition_id = max(re.findall(r"partition (\d+) .* (\d+) sources", status), key=lambda match: int(match[1]))[0]
        print(run_tieline("cluster", "split", "--partition", partition_id, "--timeout-seconds", 30, "--url", url).stdout)
        has_recovered = wait_until(lambda: shows_readings(3000), 30)
        view = get_view(url, "region/R1")
        print(log_file.read_text())
        return not has_recovered, (f"status={view['status']} power_w={view['value']['power_w']} (expected {3000 * METER_COUNT})"
                                   f" unreachable_meter_count={view['value']['unreachable_meter_count']}")


if __name__ == "__main__":
    run_reproduction(main)
