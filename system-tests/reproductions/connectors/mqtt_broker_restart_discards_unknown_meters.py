#!/usr/bin/env python3
"""The MQTT source deletes deferred readings of an unknown meter if a site returns while the broker restarts.

While site-b is paused, the unknown meter NEW sends 100 readings, which the source defers. mosquitto, with persistence, gets SIGTERM and is down for 8 s.
Site-b resumes at the start of that time. NEW is added afterwards. Expected: its 100 readings are saved.
--control resumes site-b 5 s after the broker's restart.
"""
import contextlib
import signal
import time

from harness import (IS_CONTROL, TIELINE, TOPOLOGY_HEADER, MqttPublisher, allocate_port, create_reading, get_field, run_reproduction, run_tieline,
                     start_cluster, start_mosquitto, start_process, wait_until)

ROWS = ["A,Ta,Sa,Ra,site-a,250", "B,Tb,Sb,Rb,site-b,250"]
READING_COUNT = 100


def main():
    with start_cluster(ROWS) as cluster, contextlib.ExitStack() as stack:
        url, port, log_file = cluster.get_url("site-a"), allocate_port(), cluster.work_directory / "source.log"

        def start_broker():
            return stack.enter_context(start_mosquitto(
                cluster.work_directory, port, f"user root\npersistence true\npersistence_location {cluster.work_directory}/\n", queue_limit=None))

        def is_reading():
            publisher.publish_json("meters/a", create_reading("A", 1000))
            return bool(get_field(url, "meter/A", "reading_count"))

        broker, publisher = start_broker(), MqttPublisher(port)
        stack.enter_context(start_process(
            [TIELINE, "source", "mqtt", "--topic", "meters/#", "--broker", f"mqtt://127.0.0.1:{port}", "--url", url], log_file))
        wait_until(is_reading, 60, "the source saves a reading")
        time.sleep(3)
        cluster.signal_site("site-b", signal.SIGSTOP)
        for sequence in range(READING_COUNT):
            publisher.publish_json("meters/other", [create_reading(meter_id, 1000, sequence=sequence) for meter_id in ("B", "NEW")])
            time.sleep(0.05)
        time.sleep(6)
        broker.terminate()
        broker.wait()
        if not IS_CONTROL:
            cluster.signal_site("site-b", signal.SIGCONT)
        time.sleep(8)
        start_broker()
        time.sleep(5)
        cluster.signal_site("site-b", signal.SIGCONT)
        wait_until(lambda: get_field(url, "meter/B", "reading_count") == READING_COUNT, 60, "the known meter has every reading")
        time.sleep(3)
        topology_file = cluster.work_directory / "changed.csv"
        topology_file.write_text(TOPOLOGY_HEADER + "".join(row + "\n" for row in [*ROWS, "NEW,Tn,Sa,Ra,site-a,250"]))
        run_tieline("topology", "apply", topology_file, "--url", url)
        wait_until(lambda: get_field(url, "meter/NEW", "reading_count") == READING_COUNT, 35)
        reading_count = get_field(url, "meter/NEW", "reading_count")
        print("".join(line for line in log_file.read_text().splitlines(keepends=True) if "unknown_source" not in line)[-2000:])
    return reading_count != READING_COUNT, f"NEW has reading_count={reading_count} of {READING_COUNT}"


if __name__ == "__main__":
    run_reproduction(main)
