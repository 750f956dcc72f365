#!/usr/bin/env python3
"""A source acknowledges the readings of meters that are not in the topology yet (SRC-1).

Meters N0 to N9 report for 60 s before they are added, beside a known meter and one that is never added. The source is killed twice
meanwhile. Expected: every reading of N0 to N9 is saved once. --kafka uses that broker instead of mosquitto with its default queue limit.
--control adds the meters first.
"""
import contextlib
import sys
import time

from harness import (IS_CONTROL, TIELINE, TOPOLOGY_HEADER, Kafka, MqttPublisher, allocate_port, create_reading, get_field, run_reproduction,
                     run_tieline, start_cluster, start_mosquitto, start_process, wait_until)

ROWS = ["A,Ta,Sa,Ra,site-a,250", "B,Tb,Sb,Rb,site-b,250"]
ADDED_IDS = [f"N{number}" for number in range(10)]
ROUND_COUNT = 1200


def main():
    with start_cluster(ROWS) as cluster, contextlib.ExitStack() as stack:
        url, topology_file = cluster.get_url("site-a"), cluster.work_directory / "changed.csv"
        if "--kafka" in sys.argv:
            kafka = Kafka(cluster.work_directory / "kafka", stack)
            kafka.call_driver("create_topic", "readings", 1)
            arguments = ["kafka", "--topic", "readings", "--bootstrap-servers", kafka.address]

            def send_readings(readings):
                kafka.send_records("readings", [(0, readings)])
        else:
            port = allocate_port()
            stack.enter_context(start_mosquitto(cluster.work_directory, port, queue_limit=1000))
            arguments, publisher = ["mqtt", "--topic", "meters/#", "--broker", f"mqtt://127.0.0.1:{port}"], MqttPublisher(port)

            def send_readings(readings):
                publisher.publish_json("meters/1", readings)

        def start_source(number):
            return stack.enter_context(start_process([TIELINE, "source", *arguments, "--url", url], cluster.work_directory / f"source-{number}.log"))

        def add_meters():
            rows = [*ROWS, *(f"{meter_id},Tn,Sb,Rb,site-b,250" for meter_id in ADDED_IDS)]
            topology_file.write_text(TOPOLOGY_HEADER + "".join(row + "\n" for row in rows))
            run_tieline("topology", "apply", topology_file, "--url", url)

        def is_reading():
            send_readings([create_reading("B", 1000)])
            return get_field(url, "meter/B", "reading_count") > 0

        source = start_source(0)
        wait_until(is_reading, 60, "the source saves a reading")
        if IS_CONTROL:
            add_meters()
        for sequence in range(ROUND_COUNT):
            send_readings([create_reading(meter_id, 1000, sequence=sequence) for meter_id in ["A", "RETIRED", *ADDED_IDS]])
            if sequence in (ROUND_COUNT // 2, ROUND_COUNT - 1):
                source.kill()
                source = start_source(sequence)
            time.sleep(0.05)
        wait_until(lambda: get_field(url, "meter/A", "reading_count") == ROUND_COUNT, 60, "the known meter has every reading")
        add_meters()
        expected_count = ROUND_COUNT * len(ADDED_IDS)
        wait_until(lambda: get_field(url, "transformer/Tn", "reading_count") == expected_count, 60)
        time.sleep(2)
        reading_count = get_field(url, "transformer/Tn", "reading_count")
        for log_file in sorted(cluster.work_directory.glob("source-*.log")):
            print("".join(line for line in log_file.read_text().splitlines(keepends=True) if "unknown_source" not in line)[-2000:])
    return reading_count != expected_count, f"reading_count={reading_count} of {expected_count}"


if __name__ == "__main__":
    run_reproduction(main)
