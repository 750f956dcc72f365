#!/usr/bin/env python3
"""After an unclean Kafka election, the replay for a takeover starts at an offset of the discarded log (KAFKA-3, SITE-3).

The election discards 500 records that the source had read. Ten readings of meter A then get lower offsets, and site-a,
which is cut off from its standby, saves them. It is destroyed and taken over. Expected: the source replays those
readings, which Kafka still has. --control keeps the follower in sync, so that the election is clean.
"""
import contextlib
import signal
import time

from harness import (IS_CONTROL, TIELINE, Kafka, create_reading, get_field, get_view, run_reproduction, run_tieline, start_cluster,
                     start_process, wait_until)

SETTINGS = ("unclean.leader.election.enable=true\nunclean.leader.election.interval.ms=1000\n"
            "broker.session.timeout.ms=4000\nbroker.heartbeat.interval.ms=500\n")


def main():
    rows = [f"{name.upper()},T{name},S{name},R{name},site-{name},250" for name in "ab"]
    with start_cluster(rows) as cluster, contextlib.ExitStack() as stack:
        url, log_file = cluster.get_url("site-b"), cluster.work_directory / "source.log"
        kafka = Kafka(cluster.work_directory / "kafka", stack, SETTINGS, broker_count=3)
        time.sleep(3)
        kafka.call_driver("create_assigned_topic", "readings", "1,2")
        source = stack.enter_context(start_process([TIELINE, "source", "kafka", "--url", url, "--topic", "readings",
                                                    "--bootstrap-servers", kafka.address], log_file))

        def send_readings(meter_id, sequences):
            kafka.send_records("readings", [(0, create_reading(meter_id, 1000 + sequence, sequence=sequence)) for sequence in sequences])

        def get_saved_count():
            view = get_view(url, "meter/A")
            return view["value"]["reading_count"] if view.get("status") in ("fresh", "degraded") else None

        send_readings("A", [0])
        wait_until(lambda: get_saved_count() == 1, 90, "the source saves a reading")
        if not IS_CONTROL:
            kafka.brokers[2].kill()
        time.sleep(10)
        send_readings("B", range(500))
        wait_until(lambda: get_field(url, "meter/B", "reading_count") == 500, 30, "the source saves 500 readings")
        time.sleep(22)
        run_tieline("local", "partition", "--directory", cluster.directory, "--block=site-a:site-b", "--block=site-b:site-a")
        kafka.brokers[1].kill()
        if not IS_CONTROL:
            kafka.start_broker(2)
        time.sleep(8)
        kafka.call_driver("replace_producer")
        send_readings("A", range(1, 11))
        wait_until(lambda: get_field(cluster.get_url("site-a"), "meter/A", "reading_count") == 11, 30, "site-a saves all readings")
        time.sleep(3)
        cluster.signal_site("site-a", signal.SIGKILL)
        time.sleep(3)
        print(run_tieline("cluster", "take-over-site", "site-a", "--confirm", "--url", url).stdout)
        wait_until(lambda: get_saved_count() is not None, 60, "meter/A has an owner")
        wait_until(lambda: get_saved_count() == 11, 20)
        saved_count, power_w = get_saved_count(), get_field(url, "meter/A", "power_w")
        print(*(line for line in log_file.read_text().splitlines() if "replay" in line or "no longer" in line), sep="\n")
        if source.poll() is not None:
            raise RuntimeError(f"the source has exited: {log_file.read_text()}")
    return saved_count != 11, f"reading_count={saved_count} of 11, power_w={power_w} (expected 1010)"


if __name__ == "__main__":
    run_reproduction(main)
