#!/usr/bin/env python3
"""With auto.offset.reset=latest in --kafka-config, a restarted source silently skips records (SRC-1, KAFKA-1, FRESH-1).

Partition 1 is empty during the first run, so it has no committed offset. It gets five records while the source is down.
Expected: the next run saves them, or refuses the setting. --control leaves the setting out.
"""
import contextlib
import time

from harness import (IS_CONTROL, TIELINE, Kafka, create_reading, get_field, get_view, run_reproduction, start_cluster, start_process,
                     wait_until)


def main():
    with start_cluster([f"M{n},T1,S1,R1,site-a,250" for n in range(20)]) as cluster, contextlib.ExitStack() as stack:
        url, log_file = cluster.get_url(), cluster.work_directory / "source.log"
        kafka = Kafka(cluster.work_directory / "kafka", stack)
        kafka.call_driver("create_topic", "readings", 2)
        configuration_file = cluster.work_directory / "client.properties"
        configuration_file.write_text("security.protocol=PLAINTEXT\n" + ("" if IS_CONTROL else "auto.offset.reset=latest\n"))
        command = [TIELINE, "source", "kafka", "--url", url, "--topic", "readings", "--bootstrap-servers", kafka.address,
                   "--kafka-config", configuration_file]

        def is_fresh_after_readings():
            kafka.send_records("readings", [(0, create_reading(f"M{n}", 1000)) for n in range(1, 20)])
            time.sleep(1)
            return get_view(url, "region/R1")["status"] == "fresh"

        with start_process(command, log_file) as source:
            wait_until(lambda: source.poll() is not None or is_fresh_after_readings(), 60, "region/R1 is fresh")
            if source.poll() is not None and "auto.offset.reset" in log_file.read_text():
                return False, "the source refuses the setting"
            time.sleep(2)
        kafka.send_records("readings", [(1, create_reading("M0", 90000, sequence=sequence)) for sequence in range(5)])
        time.sleep(3)
        stack.enter_context(start_process(command, log_file))
        wait_until(is_fresh_after_readings, 60, "region/R1 is fresh after the restart")
        for _ in range(5):
            is_fresh_after_readings()
        view, saved_count = get_view(url, "region/R1"), get_field(url, "meter/M0", "reading_count")
        print("source log:", log_file.read_text() or "empty")
        return saved_count != 5, f"saved_count={saved_count} of 5, status={view['status']}, feed_age_ms={view['feed_age_ms']}"


if __name__ == "__main__":
    run_reproduction(main)
