#!/usr/bin/env python3
"""The only MQTT source exits as displaced, if its predecessor started with a clock that was ahead (MQTT-3, SRC-1).

A source starts with a clock that is an hour ahead, and is restarted with the correct time. The broker crashes, and returns with
its last autosave, which precedes that restart. Expected: the source saves the next reading. --control leaves the clock error out.
"""
import contextlib
import signal
import time

from clock_offset import create_faketime_environment, set_clock_offset
from harness import (IS_CONTROL, TIELINE, MqttPublisher, allocate_port, create_reading, get_field, run_reproduction, start_cluster,
                     start_mosquitto, start_process, wait_until)


def main():
    with start_cluster(["A,Ta,Sa,Ra,site-a,250"]) as cluster, contextlib.ExitStack() as stack:
        url, port, directory = cluster.get_url(), allocate_port(), cluster.work_directory
        offset_file, log_file = directory / "offset.txt", directory / "source.log"
        settings = f"user root\npersistence true\npersistence_location {directory}/\n"
        command = [TIELINE, "source", "mqtt", "--url", url, "--topic", "readings", "--broker", f"mqtt://127.0.0.1:{port}"]
        broker = stack.enter_context(start_mosquitto(directory, port, settings))

        def save_reading(sequence, description=None):
            publisher, reading = MqttPublisher(port), create_reading("A", 1000, sequence=sequence)
            return wait_until(lambda: publisher.publish_json("readings", reading) or get_field(url, "meter/A", "reading_count") == sequence, 30, description)

        set_clock_offset(offset_file, 0 if IS_CONTROL else 3600)
        with start_process(command, directory / "first-source.log", env=create_faketime_environment(offset_file)) as source:
            save_reading(1, "the first source saves a reading")
            broker.send_signal(signal.SIGUSR1)  # Saves the database, as mosquitto does every 30 minutes.
            time.sleep(1)
            source.terminate()
            source.wait()
        source = stack.enter_context(start_process(command, log_file))
        save_reading(2, "the second source saves a reading")
        time.sleep(3)
        broker.kill()
        broker.wait()
        stack.enter_context(start_mosquitto(directory, port, settings))
        time.sleep(5)
        is_saved = save_reading(3)
        return not is_saved, f"expected reading 3 to be saved, got is_saved={is_saved}, exit_code={source.poll()}, {log_file.read_text().splitlines()[-1:]}"


if __name__ == "__main__":
    run_reproduction(main)
