#!/usr/bin/env python3
"""After a step back of its machine's wall clock, the Kafka source does not follow a new leader (KAFKA-1, B4).

The source's clock steps back by STEP_SECONDS. 5 s later the topic's leader is killed, and its in-sync follower takes over.
Expected: a reading that the new leader acknowledges is saved within 40 s. --add-partition adds a partition instead, and stops no broker.
--control leaves the step out. Needs libfaketime, which changes only the source's wall clock.
"""
import contextlib
import itertools
import os
import sys
import time

from clock_offset import create_faketime_environment, set_clock_offset
from harness import (IS_CONTROL, TIELINE, Kafka, create_reading, get_field, get_view, run_reproduction, start_cluster, start_process,
                     wait_until)

STEP_SECONDS = int(os.environ.get("STEP_SECONDS", 3600))
TIMEOUT_SECONDS = 40
ADDS_PARTITION = "--add-partition" in sys.argv


def main():
    with start_cluster(["A,Ta,Sa,Ra,site-a,250"]) as cluster, contextlib.ExitStack() as stack:
        url, offset_file, log_file = cluster.get_url(), cluster.work_directory / "offset.txt", cluster.work_directory / "source.log"
        kafka = Kafka(cluster.work_directory / "kafka", stack, broker_count=2)
        kafka.call_driver("create_assigned_topic", "readings", "1,0")
        set_clock_offset(offset_file, STEP_SECONDS)
        source = stack.enter_context(start_process(
            [TIELINE, "source", "kafka", "--url", url, "--bootstrap-servers", kafka.address, "--topic", "readings"], log_file,
            env=create_faketime_environment(offset_file)))

        def save_reading(partition, sequence, description=None):
            kafka.send_records("readings", [(partition, create_reading("A", 1000 * sequence, sequence=sequence))])
            return wait_until(lambda: get_field(url, "meter/A", "reading_count") == sequence, TIMEOUT_SECONDS, description)

        save_reading(0, 1, "the source saves a reading before the step")
        if not IS_CONTROL:
            set_clock_offset(offset_file, 0)
        time.sleep(5)
        save_reading(0, 2, "the source saves a reading after the step")
        if ADDS_PARTITION:
            kafka.call_driver("add_partitions", "readings", 2)
        else:
            kafka.brokers[1].kill()
            kafka.brokers[1].wait()
        start_time = time.monotonic()
        is_saved = save_reading(int(ADDS_PARTITION), 3)
        elapsed_seconds, view, exit_code = time.monotonic() - start_time, get_view(url, "meter/A"), source.poll()
        if is_saved:
            sequences = itertools.count(4)
            wait_until(lambda: save_reading(int(ADDS_PARTITION), next(sequences)) and get_view(url, "meter/A")["status"] == "fresh",
                       TIMEOUT_SECONDS, "the view is fresh again")
        print("".join(line[:250] + "\n" for line in log_file.read_text().splitlines()[-8:]))
    return not is_saved, (f"expected reading_count=3 within {TIMEOUT_SECONDS} s, got {view['value']['reading_count']} after {elapsed_seconds:.1f} s; "
                          f"status={view['status']}, reason={view['reason']}, source exit_code={exit_code}")


if __name__ == "__main__":
    run_reproduction(main)
