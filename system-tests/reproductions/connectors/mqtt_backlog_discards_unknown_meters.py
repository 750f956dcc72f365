#!/usr/bin/env python3
"""An MQTT source that starts behind a backlog discards the readings of unknown meters.

The source is stopped with SIGTERM. The broker queues MESSAGE_COUNT messages of 20 known meters; every 100th also has a reading
of the meter NEW, which the topology lacks. The source starts again, and NEW is added once the backlog is saved.
Expected: every reading of NEW is saved. --control publishes the same messages while the source runs.
"""
import contextlib
import json
import os
import time

from harness import (IS_CONTROL, QUEUE_LIMIT, TIELINE, TOPOLOGY_HEADER, MqttPublisher, allocate_port, create_reading, get_field, get_unix_ms,
                     run_reproduction, run_tieline, start_cluster, start_mosquitto, start_process, wait_until)

MESSAGE_COUNT = int(os.environ.get("MESSAGE_COUNT", 60_000))
READINGS_PER_MESSAGE = int(os.environ.get("READINGS_PER_MESSAGE", 20))
METER_COUNT = 2_000
ROWS = ["PROBE,Tp,Sa,Ra,site-a,250", *(f"M{index},Ta,Sa,Ra,site-a,0" for index in range(METER_COUNT))]


def main():
    with start_cluster(ROWS) as cluster, contextlib.ExitStack() as stack:
        url, port = cluster.get_url(), allocate_port()
        stack.enter_context(start_mosquitto(cluster.work_directory, port))
        publisher, log_file = MqttPublisher(port), cluster.work_directory / "source.log"
        environment = {name: value for name, value in os.environ.items() if name != "TIELINE_JAVA_OPTIONS"}

        def start_source():
            return stack.enter_context(start_process(
                [TIELINE, "source", "mqtt", "--topic", "meters/#", "--broker", f"mqtt://127.0.0.1:{port}", "--url", url,
                 "--broker-queue-limit", QUEUE_LIMIT], log_file, env=environment))

        def is_reading():
            publisher.publish_json("meters/1", create_reading("PROBE", 1000))
            return get_field(url, "meter/PROBE", "reading_count") > 0

        source = start_source()
        wait_until(is_reading, 60, "the source saves a reading")
        time.sleep(2)
        if not IS_CONTROL:
            source.terminate()
            source.wait()
        start_ms, expected_count = get_unix_ms() - 3_600_000, 0
        for first_index in range(0, MESSAGE_COUNT, 100):
            payloads = []
            for index in range(first_index, first_index + 100):
                numbers = range(index * READINGS_PER_MESSAGE, (index + 1) * READINGS_PER_MESSAGE)
                readings = [{"meter_id": f"M{number % METER_COUNT}", "sequence": number // METER_COUNT, "power_w": 1000,
                             "timestamp_ms": start_ms + number // METER_COUNT * 2000} for number in numbers]
                if index == first_index:
                    readings.append({"meter_id": "NEW", "sequence": expected_count, "power_w": 1000, "timestamp_ms": start_ms + expected_count * 2000})
                    expected_count += 1
                payloads.append(json.dumps(readings).encode())
            publisher.publish_messages("meters/1", payloads)
        if not IS_CONTROL:
            start_source()
        wait_until(lambda: get_field(url, "transformer/Ta", "reading_count") == MESSAGE_COUNT * READINGS_PER_MESSAGE, 180, "the backlog is saved")
        time.sleep(5)
        topology_file = cluster.work_directory / "changed.csv"
        topology_file.write_text(TOPOLOGY_HEADER + "".join(row + "\n" for row in [*ROWS, "NEW,Tn,Sa,Ra,site-a,250"]))
        run_tieline("topology", "apply", topology_file, "--url", url)
        wait_until(lambda: get_field(url, "meter/NEW", "reading_count") == expected_count, 35)
        reading_count = get_field(url, "meter/NEW", "reading_count")
        print("".join(line for line in log_file.read_text().splitlines(keepends=True) if "unknown_source" not in line)[-3000:])
    return reading_count != expected_count, f"NEW has reading_count={reading_count} of {expected_count}"


if __name__ == "__main__":
    run_reproduction(main)
