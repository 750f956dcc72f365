#!/usr/bin/env python3
"""With HiveMQ, a restarted MQTT source stops merging the batches of unknown meters, and then loses their readings.

Meter A and the unknown meter NEW report in 16 messages a second. The source is restarted with SIGTERM
while site-b is paused for 10 s. NEW is added DURATION_S later. Expected: every reading of NEW is saved, without a warning of a loss.
--control omits the restart. --mosquitto uses that broker. --no-outage omits the pause; PRELOAD_COUNT then gives the source that many
readings of another unknown meter first, which makes its rounds slow.
"""
import contextlib
import os
import signal
import sys
import threading
import time

from harness import (IS_CONTROL, TIELINE, TOPOLOGY_HEADER, MqttPublisher, allocate_port, create_reading, get_field, get_view, run_reproduction,
                     run_tieline, start_cluster, start_mosquitto, start_process, wait_until)
from mqtt_brokers import start_hivemq

ROWS = ["A,Ta,Sa,Ra,site-a,250", "PROBE,Tp,Sa,Ra,site-a,250", "B,Tb,Sb,Rb,site-b,250"]
DURATION_S, PRELOAD_COUNT = int(os.environ.get("DURATION_S", 30)), int(os.environ.get("PRELOAD_COUNT", 0))
HAS_OUTAGE = "--no-outage" not in sys.argv


def main() -> tuple[bool, str]:
    with start_cluster(ROWS) as cluster, contextlib.ExitStack() as stack:
        url, port, log_file = cluster.get_url("site-a"), allocate_port(), cluster.work_directory / "source.log"
        stack.enter_context(start_mosquitto(cluster.work_directory, port, queue_limit=None) if "--mosquitto" in sys.argv
                            else start_hivemq(cluster.work_directory, port))
        publisher = MqttPublisher(port)
        command = [TIELINE, "source", "mqtt", "--topic", "meters/#", "--broker", f"mqtt://127.0.0.1:{port}", "--url", url]
        source = stack.enter_context(start_process(command, log_file))

        def is_reading() -> bool:
            publisher.publish_json("meters/probe", create_reading("PROBE", 1000))
            return get_view(url, "transformer/Tp").get("status") == "fresh"

        wait_until(is_reading, 60, "the source saves a reading")
        for first in range(0, PRELOAD_COUNT, 1000):
            publisher.publish_json("meters/x", [create_reading(f"OTHER-{index:06}", 1000, sequence=first) for index in range(1000)])
            time.sleep(0.1)
        stop_event, message_count = threading.Event(), 0

        def publish_messages() -> None:
            nonlocal message_count
            while not stop_event.wait(0.06):
                publisher.publish_json("meters/x", [create_reading(meter_id, 1000, sequence=message_count) for meter_id in ("A", "NEW")])
                message_count += 1

        thread = threading.Thread(target=publish_messages, daemon=True)
        thread.start()
        time.sleep(10 if PRELOAD_COUNT else 22)
        if not IS_CONTROL:
            source.terminate()
            source.wait()
        if HAS_OUTAGE:
            cluster.signal_site("site-b", signal.SIGSTOP)
        if not IS_CONTROL:
            source = stack.enter_context(start_process(command, log_file))
        if HAS_OUTAGE:
            time.sleep(10)
            cluster.signal_site("site-b", signal.SIGCONT)
        for elapsed_s in range(10, DURATION_S + 1, 10):
            time.sleep(10)
            print(f"{elapsed_s} s: {log_file.read_text().count('are lost')} warnings of a loss; Ta is {get_view(url, 'transformer/Ta')['status']}")
        stop_event.set()
        thread.join()
        topology_file = cluster.work_directory / "changed.csv"
        topology_file.write_text(TOPOLOGY_HEADER + "".join(row + "\n" for row in [*ROWS, "NEW,Tn,Sa,Ra,site-a,250"]))
        run_tieline("topology", "apply", topology_file, "--url", url)

        def get_counts() -> dict[str, object]:
            return {meter_id: get_field(url, f"meter/{meter_id}", "reading_count") for meter_id in ("A", "NEW")}

        wait_until(lambda: set(get_counts().values()) == {message_count}, 45)
        counts = get_counts()
        if counts["NEW"] != message_count:
            source.terminate()
            source.wait()
            stack.enter_context(start_process(command, log_file))
            wait_until(lambda: set(get_counts().values()) == {message_count}, 40)
            print("after another restart:", get_counts())
        lines = [line for line in log_file.read_text().splitlines(keepends=True) if "unknown_source" not in line]
        print("".join(lines[:6] + lines[6:][-4:]))
    return set(counts.values()) != {message_count}, f"saved {counts} of {message_count} each"


if __name__ == "__main__":
    run_reproduction(main)
