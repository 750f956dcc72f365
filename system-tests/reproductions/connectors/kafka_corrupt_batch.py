#!/usr/bin/env python3
"""One corrupt batch stops the Kafka source at every start.

One digit changes in the second of three batches of one of two partitions. Expected: the five other readings are saved, and
the log names the skipped offset. --control changes nothing.
"""
import contextlib

from harness import IS_CONTROL, TIELINE, Kafka, create_reading, get_view, run_reproduction, start_cluster, start_process, wait_until


def main():
    with start_cluster([f"M{index},T1,S1,R1,site-a,250" for index in range(2)]) as cluster, contextlib.ExitStack() as stack:
        kafka = Kafka(cluster.work_directory / "kafka", stack)
        kafka.call_driver("create_topic", "readings", 2)
        for sequence in range(3):
            kafka.send_records("readings", [(index, create_reading(f"M{index}", 4_320 + sequence, sequence=sequence)) for index in range(2)])
        if not IS_CONTROL:
            with next(kafka.directory.glob("data-0/readings-0/*.log")).open("r+b") as segment:
                segment.seek(segment.read().index(b": 4321"))
                segment.write(b": 9")
        log_file = cluster.work_directory / "source.log"
        stack.enter_context(start_process(
            [TIELINE, "source", "kafka", "--url", cluster.get_url(), "--bootstrap-servers", kafka.address, "--topic", "readings"], log_file))

        def read_outcome():
            view = get_view(cluster.get_url(), "transformer/T1")
            return view["value"]["reading_count"], view["value"]["power_w"], "skipping readings-0 offset 1," in log_file.read_text()

        expected = (6, 8_644, False) if IS_CONTROL else (5, 8_644, True)
        wait_until(lambda: read_outcome() == expected, 30)
        return read_outcome() != expected, f"(reading_count, power_w, has_warning) is {read_outcome()}; expected {expected}"


run_reproduction(main)
