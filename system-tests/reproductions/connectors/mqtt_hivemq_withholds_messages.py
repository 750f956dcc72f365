#!/usr/bin/env python3
"""With HiveMQ, the readings of one unknown meter stall the MQTT source.

Meter A and the unknown meter NEW each publish a reading every 0.5 s. NEW is added after 30 s.
Expected: transformer/Ta stays fresh, and every reading of both is saved. --control omits NEW's readings; --mosquitto uses that broker.
--outage omits NEW, and instead pauses site-b while its meter B reports. --restart restarts the source after a quarter of the readings.
"""
import collections
import contextlib
import os
import signal
import sys
import time

from harness import (IS_CONTROL, TIELINE, TOPOLOGY_HEADER, MqttPublisher, allocate_port, create_reading, get_field, get_view, run_reproduction,
                     run_tieline, start_cluster, start_mosquitto, start_process, wait_until)
from mqtt_brokers import start_hivemq

ROWS = ["A,Ta,Sa,Ra,site-a,250", "PROBE,Tp,Sa,Ra,site-a,250", "B,Tb,Sb,Rb,site-b,250"]
ROUND_COUNT, PERIOD_S = int(os.environ.get("ROUND_COUNT", 60)), float(os.environ.get("PERIOD_S", 0.5))
IS_OUTAGE = "--outage" in sys.argv
OTHER_ID = "B" if IS_OUTAGE else "NEW"


def main():
    with start_cluster(ROWS) as cluster, contextlib.ExitStack() as stack:
        url, port, log_file = cluster.get_url("site-a"), allocate_port(), cluster.work_directory / "source.log"
        stack.enter_context(start_mosquitto(cluster.work_directory, port, queue_limit=None) if "--mosquitto" in sys.argv
                            else start_hivemq(cluster.work_directory, port))
        publisher = MqttPublisher(port)
        source_command = [TIELINE, "source", "mqtt", "--topic", "meters/#", "--broker", f"mqtt://127.0.0.1:{port}", "--url", url]
        source = stack.enter_context(start_process(source_command, log_file))

        def is_reading():
            publisher.publish_json("meters/probe", create_reading("PROBE", 1000))
            return get_view(url, "transformer/Tp").get("status") == "fresh"

        wait_until(is_reading, 60, "the source saves a reading")
        time.sleep(3)
        if IS_OUTAGE:
            cluster.signal_site("site-b", signal.SIGSTOP)
        statuses = []
        for sequence in range(ROUND_COUNT):
            if sequence == ROUND_COUNT // 4 and "--restart" in sys.argv:
                source.terminate()
                source.wait(30)
                source = stack.enter_context(start_process(source_command, log_file))
            publisher.publish_json("meters/a", create_reading("A", 1000, sequence=sequence))
            if not IS_CONTROL:
                publisher.publish_json("meters/other", create_reading(OTHER_ID, 1000, sequence=sequence))
            time.sleep(PERIOD_S)
            statuses.append(get_view(url, "transformer/Ta")["status"])
        print("statuses of Ta:", "".join(status[0] for status in statuses))
        if IS_OUTAGE:
            cluster.signal_site("site-b", signal.SIGCONT)
        else:
            topology_file = cluster.work_directory / "changed.csv"
            topology_file.write_text(TOPOLOGY_HEADER + "".join(row + "\n" for row in [*ROWS, "NEW,Tn,Sa,Ra,site-a,250"]))
            run_tieline("topology", "apply", topology_file, "--url", url)
        expected_counts = {"A": ROUND_COUNT, OTHER_ID: 0 if IS_CONTROL else ROUND_COUNT}

        def get_counts():
            return {meter_id: get_field(url, f"meter/{meter_id}", "reading_count") for meter_id in expected_counts}

        wait_until(lambda: get_counts() == expected_counts, 35)
        counts = get_counts()
        print("".join(line for line in log_file.read_text().splitlines(keepends=True) if "unknown_source" not in line)[-2000:])
    judged_statuses = statuses[-ROUND_COUNT // 4:] if "--restart" in sys.argv else statuses
    return counts != expected_counts or judged_statuses.count("stale") > 2, f"Ta was {dict(collections.Counter(statuses))}; saved {counts} of {expected_counts}"


if __name__ == "__main__":
    run_reproduction(main)
