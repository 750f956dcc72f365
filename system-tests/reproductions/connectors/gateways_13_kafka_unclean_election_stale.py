#!/usr/bin/env python3
"""A Kafka source that lags at an unclean election keeps its feed behind although it has read everything (KAFKA-1, KAFKA-2, B6).

The source reads a burst of 3,000 records over a slow link when the leader dies. Expected: once it saves the new leader's
records without lag, region/R1 is fresh. --control lets the source finish the burst before the same election.
"""
import contextlib
import time

from harness import (IS_CONTROL, TIELINE, Kafka, create_reading, get_field, get_view, run_reproduction, start_cluster, start_process,
                     wait_until)

SETTINGS = ("unclean.leader.election.enable=true\nunclean.leader.election.interval.ms=1000\n"
            "broker.session.timeout.ms=4000\nbroker.heartbeat.interval.ms=500\n")
BURST_COUNT = 3000


def main():
    with start_cluster(["A,T1,S1,R1,site-a,250", "B,T2,S2,R2,site-a,250"]) as cluster, contextlib.ExitStack() as stack:
        url, log_file = cluster.get_url(), cluster.work_directory / "source.log"
        kafka = Kafka(cluster.work_directory / "kafka", stack, SETTINGS, broker_count=3)
        time.sleep(3)
        kafka.call_driver("create_assigned_topic", "readings", "1,2")
        stack.enter_context(start_process([TIELINE, "source", "kafka", "--url", url, "--topic", "readings",
                                           "--bootstrap-servers", kafka.proxied_address], log_file))

        def send_reading(power_w):
            kafka.send_records("readings", [(0, create_reading("A", power_w))])
            time.sleep(0.5)
            return get_view(url, "region/R1")

        wait_until(lambda: send_reading(1000)["status"] == "fresh", 90, "region/R1 is fresh")
        kafka.brokers[2].kill()
        time.sleep(10)
        wait_until(lambda: send_reading(1000)["status"] == "fresh", 30, "region/R1 is fresh without the follower")
        kafka.proxies[1].bytes_per_second = 50_000
        kafka.send_records("readings", [(0, create_reading("B", 1000, sequence=sequence)) for sequence in range(BURST_COUNT)])
        time.sleep(2)
        if IS_CONTROL:
            wait_until(lambda: get_field(url, "meter/B", "reading_count") == BURST_COUNT, 60, "the source saves the burst")
            time.sleep(2)
        kafka.brokers[1].kill()
        kafka.proxies[1].close_connections()
        kafka.start_broker(2)
        time.sleep(8)
        kafka.call_driver("replace_producer")
        wait_until(lambda: send_reading(2000)["value"]["power_w"] == 2000, 60, "the source reads the new leader")
        views = [send_reading(3000 + index) for index in range(60)]
    stale_count = sum(view["status"] == "stale" and view["value"]["power_w"] == 3000 + index for index, view in enumerate(views) if index >= 20)
    return stale_count > 0, f"{stale_count} of the last 40 reads had the newest reading and were stale, feed_age_ms={views[-1]['feed_age_ms']}"


if __name__ == "__main__":
    run_reproduction(main)
