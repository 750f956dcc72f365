#!/usr/bin/env python3
"""Kafka expires the offset of a running source's idle partition, and the other source's views turn stale (KAFKA-2, FRESH-8).

Two sources read one partition each. Partition 1 is idle for longer than offsets.retention.minutes, here 1.
Expected: region/R1, whose meter is in partition 0, stays fresh. --control keeps Kafka's default retention of seven days.
"""
import contextlib
import time

from harness import IS_CONTROL, TIELINE, Kafka, create_reading, get_view, run_reproduction, start_cluster, start_process, wait_until


def main():
    with start_cluster(["A,T1,S1,R1,site-a,250", "B,T2,S2,R2,site-a,250"]) as cluster, contextlib.ExitStack() as stack:
        url, log_file = cluster.get_url(), cluster.work_directory / "sources.log"
        kafka = Kafka(cluster.work_directory / "kafka", stack,
                      "offsets.retention.check.interval.ms=2000\n" + ("" if IS_CONTROL else "offsets.retention.minutes=1\n"))
        kafka.call_driver("create_topic", "readings", 2)
        kafka.send_records("readings", [(1, create_reading("B", 1000))])
        for partition in range(2):
            stack.enter_context(start_process([TIELINE, "source", "kafka", "--url", url, "--topic", "readings",
                                               "--bootstrap-servers", kafka.address, "--partitions", partition], log_file))

        def send_reading():
            kafka.send_records("readings", [(0, create_reading("A", 1000))])
            time.sleep(1)
            return get_view(url, "region/R1")["status"]

        wait_until(lambda: send_reading() == "fresh", 50, "region/R1 is fresh")
        stale_count = [send_reading() for _ in range(90)][-20:].count("stale")
        print(log_file.read_text())
    return stale_count > 2, f"{stale_count} of the last 20 reads were stale"


if __name__ == "__main__":
    run_reproduction(main)
