#!/usr/bin/env python3
"""FRESH-3, P7: the last messages of a replaced source make its only successor give up the feed name, and views stay stale.

Six of ten meters have sent a last gasp. The Kafka source hangs (SIGSTOP), and an identical one replaces it and confirms the feed.
The hung process then resumes, and gets SIGTERM after 0.5 s. Expected: the view is not stale 15 s later.
--control stops it with SIGKILL. --mqtt uses the MQTT source.
"""
import contextlib
import functools
import signal
import sys
import time

from harness import (IS_CONTROL, TIELINE, Kafka, MqttPublisher, allocate_port, create_reading, get_view, run_reproduction, run_tieline,
                     start_cluster, start_mosquitto, start_process, wait_until)


def main():
    with start_cluster([f"M{n},T1,S1,R1,site-a,250" for n in range(10)]) as cluster, contextlib.ExitStack() as stack:
        url, log_file = cluster.get_url(), cluster.work_directory / "source.log"
        if "--mqtt" in sys.argv:
            port = allocate_port()
            stack.enter_context(start_mosquitto(cluster.work_directory, port))
            options = ["mqtt", "--topic", "meters/#", "--broker", f"mqtt://127.0.0.1:{port}"]
            send_message = functools.partial(MqttPublisher(port).publish_json, "meters/1")
        else:
            kafka = Kafka(cluster.work_directory / "kafka", stack)
            kafka.call_driver("create_topic", "readings", 1)
            options = ["kafka", "--topic", "readings", "--bootstrap-servers", kafka.address]

            def send_message(readings):  # type: ignore[misc]
                kafka.send_records("readings", [(0, readings)])
        command = [TIELINE, "source", *options, "--url", url]

        def publish_readings(meters, power_w=1000, voltage_mv=230000):
            send_message([create_reading(f"M{n}", power_w, voltage_mv=voltage_mv) for n in meters])
            time.sleep(0.5)
            return get_view(url, "transformer/T1")

        predecessor = stack.enter_context(start_process(command, log_file))
        wait_until(lambda: publish_readings(range(10))["status"] == "fresh", 60, "the view is fresh")
        publish_readings(range(6), 0, 0)
        time.sleep(2)
        predecessor.send_signal(signal.SIGSTOP)
        wait_until(lambda: publish_readings(range(6, 10))["status"] == "stale", 10, "the view is stale")
        stack.enter_context(start_process(command, log_file))
        wait_until(lambda: publish_readings(range(6, 10))["value"]["unreachable_meter_count"] == 0, 60, "the successor confirms the feed")
        for _ in range(10):
            publish_readings(range(6, 10))
        predecessor.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGCONT)
        stop_time = time.monotonic()
        time.sleep(0.5)
        predecessor.terminate()
        predecessor.wait(30)
        print(f"the predecessor exited after {time.monotonic() - stop_time:.1f} s")
        for _ in range(30):
            view = publish_readings(range(6, 10))
        print(log_file.read_text(), run_tieline("feeds", "list", "--url", url).stdout)
        return view["status"] == "stale", f"status={view['status']} unreachable_meter_count={view['value']['unreachable_meter_count']}"


if __name__ == "__main__":
    run_reproduction(main)
