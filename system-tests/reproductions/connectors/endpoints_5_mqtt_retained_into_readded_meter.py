#!/usr/bin/env python3
"""A restarted MQTT source saves a retained reading a second time, in a meter that was removed and added again (SRC-1).

The former device's reading is saved and acknowledged. The meter is removed and added again, and the source restarts with its session.
Expected: the meter stays empty, and then has the new device's three readings. --control publishes without the retain flag.
"""
import contextlib
import time

from harness import (IS_CONTROL, TIELINE, TOPOLOGY_HEADER, MqttPublisher, allocate_port, create_reading, get_field, get_view, run_reproduction,
                     run_tieline, start_cluster, start_mosquitto, start_process, wait_until)

TOPOLOGY_ROWS = [f"M{index},Ta,Sa,Ra,site-a,250" for index in range(40)]


def main():
    with start_cluster(TOPOLOGY_ROWS) as cluster, contextlib.ExitStack() as stack:
        url, port, log_file = cluster.get_url(), allocate_port(), cluster.work_directory / "source.log"
        stack.enter_context(start_mosquitto(cluster.work_directory, port))
        publisher = MqttPublisher(port)
        command = [TIELINE, "source", "mqtt", "--url", url, "--topic", "meters/#", "--broker", f"mqtt://127.0.0.1:{port}"]

        def publish_reading(power_w, sequence):
            publisher.publish_json("meters/M0", create_reading("M0", power_w, sequence=sequence), retain=not IS_CONTROL)

        def wait_for_source(meter_id):
            wait_until(lambda: publisher.publish_json(f"meters/{meter_id}", create_reading(meter_id, 1))
                       or get_field(url, f"meter/{meter_id}", "reading_count"), 60, f"the source saves a reading of {meter_id}")

        def apply_topology(rows):
            topology_file = cluster.work_directory / "changed.csv"
            topology_file.write_text(TOPOLOGY_HEADER + "".join(row + "\n" for row in rows))
            run_tieline("topology", "apply", "--yes", topology_file, "--url", url)

        with start_process(command, log_file) as source:
            wait_for_source("M1")
            publish_reading(9000, 5000)
            wait_until(lambda: get_field(url, "meter/M0", "reading_count") == 1, 30, "the former device's reading is saved")
            apply_topology(TOPOLOGY_ROWS[1:])
            apply_topology(TOPOLOGY_ROWS)
            wait_until(lambda: get_field(url, "meter/M0", "reading_count") == 0, 30, "the added meter is empty")
            source.terminate()
            source.wait()
        stack.enter_context(start_process(command, log_file))
        wait_for_source("M2")
        time.sleep(2)
        for sequence in (1, 2, 3):
            publish_reading(100, sequence)
            time.sleep(2)
        value = get_view(url, "meter/M0")["value"]
        print(log_file.read_text())
    actual = (value["reading_count"], value["power_w"])
    return actual != (3, 100), f"expected (reading_count, power_w)=(3, 100), got {actual}"


if __name__ == "__main__":
    run_reproduction(main)
