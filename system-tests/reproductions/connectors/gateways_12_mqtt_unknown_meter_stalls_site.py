#!/usr/bin/env python3
"""One reading of an unknown meter stalls a site's own MQTT source while another site is unreachable (P6, SRC-1, SRC-2).

The source reads only site-a's meters, as docs/connectors.md advises for independent sites. site-b is paused. One message
names an unknown meter, and 100,000 valid messages follow. Expected: all of those are saved. --control omits the unknown meter.
"""
import contextlib
import json
import signal
import time

from harness import (IS_CONTROL, TIELINE, MqttPublisher, allocate_port, create_reading, get_field, get_view, run_reproduction, start_cluster,
                     start_mosquitto, start_process, wait_until)

METER_COUNT = 1000
ROUND_COUNT = 100


def main():
    rows = [f"M{n},Ta,Sa,Ra,site-a,2500" for n in range(METER_COUNT)] + ["B,Tb,Sb,Rb,site-b,250"]
    with start_cluster(rows) as cluster, contextlib.ExitStack() as stack:
        url, port, log_file = cluster.get_url("site-a"), allocate_port(), cluster.work_directory / "source.log"
        stack.enter_context(start_mosquitto(cluster.work_directory, port))
        stack.enter_context(start_process(
            [TIELINE, "source", "mqtt", "--url", url, "--topic", "site-a/#", "--broker", f"mqtt://127.0.0.1:{port}"], log_file))
        publisher = MqttPublisher(port)

        def is_subscribed():
            publisher.publish_json("site-a/1", [create_reading(f"M{n}", 1000, sequence=0) for n in range(METER_COUNT)])
            time.sleep(1)
            return get_field(url, "region/Ra", "reading_count") == METER_COUNT

        wait_until(is_subscribed, 60, "the source saves the first readings")
        cluster.signal_site("site-b", signal.SIGSTOP)
        if not IS_CONTROL:
            publisher.publish_json("site-a/1", create_reading("UNKNOWN", 1000))
        for sequence in range(1, ROUND_COUNT + 1):
            publisher.publish_messages("site-a/1", [json.dumps(create_reading(f"M{n}", 1000, sequence=sequence)).encode()
                                                    for n in range(METER_COUNT)])
            time.sleep(0.2)
        expected_count = (ROUND_COUNT + 1) * METER_COUNT
        is_complete = wait_until(lambda: get_field(url, "region/Ra", "reading_count") == expected_count, 20)
        view = get_view(url, "region/Ra")
        print(log_file.read_text()[-2000:])
    return not is_complete, f"reading_count={view['value']['reading_count']} of {expected_count}, status={view['status']}"


if __name__ == "__main__":
    run_reproduction(main)
