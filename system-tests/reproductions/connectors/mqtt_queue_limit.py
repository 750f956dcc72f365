#!/usr/bin/env python3
"""A broker with its default limits drops part of a burst for a connected source, and the view stays fresh.

The source pauses for 0.5 s while 10,000 meters report a tenth of their former power. Expected: from 1.5 s later on, the view is never
fresh with a former value; the source warns and the node counts that; and the view is fresh again at a rate below the limit.
The broker is mosquitto, or HiveMQ with --hivemq. --control sends the burst in 20 messages.
"""
import json
import re
import signal
import threading
import time
import urllib.request

from harness import (IS_CONTROL, TIELINE, MqttPublisher, allocate_port, create_reading, get_view, run_reproduction, start_cluster,
                     start_process, wait_until)
from mqtt_brokers import start_mqtt_broker

METER_COUNT = 10_000
BATCH_SIZE = 500
QUEUE_WARNING = "--broker-queue-limit"


def publish_cycle(publisher, power_w, is_burst=False):
    for start in range(0, METER_COUNT, BATCH_SIZE):
        readings = [create_reading(f"M{index}", power_w) for index in range(start, start + BATCH_SIZE)]
        if is_burst:
            publisher.publish_messages("meters/all", [json.dumps(reading | {"note": "0" * 1_000}).encode() for reading in readings])
        else:
            publisher.publish_json("meters/all", readings)


def main():
    port = allocate_port()
    with (start_cluster([f"M{index},T1,S1,R1,site-a," for index in range(METER_COUNT)]) as cluster,
          start_mqtt_broker(cluster.work_directory, port)):
        url, log_file = cluster.get_url(), cluster.work_directory / "source.log"
        publisher = MqttPublisher(port)

        def is_fresh_after_cycle(power_w):
            publish_cycle(publisher, power_w)
            time.sleep(1)
            view = get_view(url, "transformer/T1")
            return view["status"] == "fresh" and view["value"]["power_w"] == power_w * METER_COUNT

        with start_process([TIELINE, "source", "mqtt", "--url", url, "--broker", f"mqtt://127.0.0.1:{port}", "--topic", "meters/#"], log_file) as source:
            wait_until(lambda: is_fresh_after_cycle(1_000), 60, "the view is fresh")
            if QUEUE_WARNING in log_file.read_text():
                return True, "the source warned of its queue without a burst"
            source.send_signal(signal.SIGSTOP)
            threading.Timer(0.5, source.send_signal, [signal.SIGCONT]).start()
            publish_cycle(publisher, 100, is_burst=not IS_CONTROL)
            time.sleep(1.5)
            for _ in range(80):
                view = get_view(url, "transformer/T1")
                value = view["value"]
                if view["status"] == "fresh" and value["power_w"] - value["held_power_w"] > 100 * METER_COUNT:
                    return True, f"fresh with power_w={value['power_w']} held_power_w={value['held_power_w']}"
                time.sleep(0.1)
            has_recovered = wait_until(lambda: is_fresh_after_cycle(200), 10)
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"{url}/metrics", timeout=10) as response:
                counts = re.findall(r'^tieline_source_warnings_total\{kind="queue_limit".*\} (\S+)$', response.read().decode(), re.MULTILINE)
        has_metric, has_warning = sum(map(float, counts)) > 0, QUEUE_WARNING in log_file.read_text()
    is_violated = not has_recovered or has_warning == IS_CONTROL or has_metric == IS_CONTROL
    return is_violated, f"has_recovered={has_recovered} has_warning={has_warning} has_metric={has_metric} power_w={value['power_w']}"


run_reproduction(main)
