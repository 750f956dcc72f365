#!/usr/bin/env python3
"""One unreachable site pauses a source that also reads the meters of a running site (P6, SRC-1).

site-b is paused while it gets more readings than the source's buffer holds. Expected: region/Ra stays fresh and current, and every reading is saved
after site-b resumes. --mqtt uses mosquitto in place of Kafka. --restart kills the source before site-b resumes. --control pauses no site.
--size-limit sets mosquitto's message_size_limit, which it does not announce, below the size of a deferred batch.
"""
import contextlib
import signal
import sys
import time

from harness import (IS_CONTROL, TIELINE, Kafka, MqttPublisher, allocate_port, create_reading, get_field, get_view, run_reproduction,
                     start_cluster, start_mosquitto, start_process, wait_until)

METER_COUNT = 5000
ROUND_COUNT = 420
HAS_SIZE_LIMIT = "--size-limit" in sys.argv
READINGS_PER_MESSAGE = 100 if HAS_SIZE_LIMIT else METER_COUNT


def main():
    rows = ["A,Ta,Sa,Ra,site-a,250", *(f"B{n},Tb{n // 50},Sb,Rb,site-b,250" for n in range(METER_COUNT))]
    with start_cluster(rows) as cluster, contextlib.ExitStack() as stack:
        url, log_file = cluster.get_url("site-a"), cluster.work_directory / "source.log"
        if "--mqtt" in sys.argv:
            port = allocate_port()
            stack.enter_context(start_mosquitto(cluster.work_directory, port, "message_size_limit 16384\n" if HAS_SIZE_LIMIT else ""))
            publish_json, options = MqttPublisher(port).publish_json, ["mqtt", "--broker", f"mqtt://127.0.0.1:{port}"]
        else:
            kafka = Kafka(cluster.work_directory / "kafka", stack)
            kafka.call_driver("create_topic", "readings", 1)
            options = ["kafka", "--bootstrap-servers", kafka.address]

            def publish_json(topic, value):  # type: ignore[misc]
                kafka.send_records(topic, [(0, value)])

        command = [TIELINE, "source", *options, "--url", url, "--topic", "readings"]
        source = stack.enter_context(start_process(command, log_file))

        def is_site_a_current(power_w):
            publish_json("readings", create_reading("A", power_w))
            time.sleep(0.5)
            view = get_view(url, "region/Ra")
            return view["status"] == "fresh" and view["value"]["power_w"] == power_w

        def publish_round(sequence):
            for start in range(0, METER_COUNT, READINGS_PER_MESSAGE):
                publish_json("readings", [create_reading(f"B{n}", sequence, sequence=sequence) for n in range(start, start + READINGS_PER_MESSAGE)])

        wait_until(lambda: is_site_a_current(1), 90, "region/Ra is fresh")
        publish_round(0)
        wait_until(lambda: get_field(url, "region/Rb", "reading_count") == METER_COUNT, 30, "site-b saves the first readings")
        if not IS_CONTROL:
            cluster.signal_site("site-b", signal.SIGSTOP)
        for sequence in range(1, ROUND_COUNT):
            publish_round(sequence)
        current_count = sum([is_site_a_current(100 + index) for index in range(30)][10:])
        if "--restart" in sys.argv:
            source.kill()
            stack.enter_context(start_process(command, log_file))
        cluster.signal_site("site-b", signal.SIGCONT)
        expected_count = ROUND_COUNT * METER_COUNT
        wait_until(lambda: get_field(url, "region/Rb", "reading_count") == expected_count, 90)
        saved_count = get_field(url, "region/Rb", "reading_count")
        print(log_file.read_text()[-2000:])
    return current_count < 18 or saved_count != expected_count, (
        f"{current_count} of 20 reads of region/Ra were fresh and current, saved_count={saved_count} of {expected_count}")


if __name__ == "__main__":
    run_reproduction(main)
