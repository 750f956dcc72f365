#!/usr/bin/env python3
"""FRESH-3, UPG-1: after an upgrade, the same source command has another feed name, and views with dark meters stay stale.

The first source runs under the former default name, mqtt/CLIENT_ID. Two of ten meters send a last gasp, and the source restarts
with the present default. Expected: the view is not stale 30 s later. --control keeps the former name with --feed.
"""
import contextlib
import time

from harness import (IS_CONTROL, TIELINE, MqttPublisher, allocate_port, create_reading, get_view, run_reproduction, run_tieline, start_cluster,
                     start_mosquitto, start_process, wait_until)


def main():
    with start_cluster([f"M{n},T1,S1,R1,site-a,250" for n in range(10)]) as cluster, contextlib.ExitStack() as stack:
        port, log_file = allocate_port(), cluster.work_directory / "source.log"
        stack.enter_context(start_mosquitto(cluster.work_directory, port))
        publisher = MqttPublisher(port)

        def start_source(has_former_name):
            return start_process([TIELINE, "source", "mqtt", "--topic", "meters/#", "--broker", f"mqtt://127.0.0.1:{port}",
                                  "--url", cluster.get_url(), "--client-id", "meters", *(["--feed", "mqtt/meters"] if has_former_name else [])], log_file)

        def publish_readings(meters, power_w=1000, voltage_mv=230000):
            publisher.publish_json("meters/1", [create_reading(f"M{n}", power_w, voltage_mv=voltage_mv) for n in meters])
            time.sleep(0.5)
            return get_view(cluster.get_url(), "transformer/T1")

        with start_source(True):
            wait_until(lambda: publish_readings(range(10))["status"] == "fresh", 60, "the view is fresh")
            publish_readings(range(2), 0, 0)
            time.sleep(2)
        stack.enter_context(start_source(IS_CONTROL))
        for _ in range(60):
            view = publish_readings(range(2, 10))
        print(run_tieline("feeds", "list", "--url", cluster.get_url()).stdout)
        return view["status"] == "stale", f"status={view['status']} unreachable_meter_count={view['value']['unreachable_meter_count']}"


if __name__ == "__main__":
    run_reproduction(main)
