#!/usr/bin/env python3
"""An MQTT source that starts behind a backlog while one site is down saves nothing new for the healthy site.

The source is stopped with SIGTERM, site-b is paused, and the broker queues 10,000 messages (78 MB) of site-b's meters. The source starts again.
Expected: the readings of meter A in site-a are saved, and Ta is fresh (CON-2). --control publishes the same messages while the source runs.
"""
import contextlib
import json
import signal
import time

from harness import (IS_CONTROL, QUEUE_LIMIT, TIELINE, MqttPublisher, allocate_port, create_reading, get_field, get_unix_ms, get_view,
                     run_reproduction, start_cluster, start_mosquitto, start_process, wait_until)

MESSAGE_COUNT, READINGS_PER_MESSAGE, METER_COUNT, OUTAGE_S = 10_000, 90, 2_000, 60
ROWS = ["A,Ta,Sa,Ra,site-a,250", *(f"M{index},Tb,Sb,Rb,site-b,0" for index in range(METER_COUNT))]


def main():
    with start_cluster(ROWS) as cluster, contextlib.ExitStack() as stack:
        url, port = cluster.get_url("site-a"), allocate_port()
        stack.enter_context(start_mosquitto(cluster.work_directory, port))
        publisher, log_file, sent_count = MqttPublisher(port), cluster.work_directory / "source.log", 0

        def start_source():
            return stack.enter_context(start_process(
                [TIELINE, "source", "mqtt", "--topic", "meters/#", "--broker", f"mqtt://127.0.0.1:{port}", "--url", url,
                 "--broker-queue-limit", QUEUE_LIMIT], log_file))

        def send_and_check():
            nonlocal sent_count
            publisher.publish_json("meters/a", create_reading("A", 1000))
            sent_count += 1
            time.sleep(0.4)
            return get_field(url, "meter/A", "reading_count") >= sent_count - 1 and get_view(url, "transformer/Ta")["status"] == "fresh"

        source = start_source()
        wait_until(lambda: "no session" in log_file.read_text(), 60, "the source connects")
        time.sleep(2)
        wait_until(send_and_check, 60, "Ta is fresh")
        if not IS_CONTROL:
            source.terminate()
            source.wait()
        cluster.signal_site("site-b", signal.SIGSTOP)
        start_ms = get_unix_ms() - 3_600_000
        for first_index in range(0, MESSAGE_COUNT, 100):
            publisher.publish_messages("meters/b", [
                json.dumps([{"meter_id": f"M{number % METER_COUNT}", "sequence": number // METER_COUNT, "power_w": 1000,
                             "timestamp_ms": start_ms + number // METER_COUNT * 2000}
                            for number in range(index * READINGS_PER_MESSAGE, (index + 1) * READINGS_PER_MESSAGE)]).encode()
                for index in range(first_index, first_index + 100)])
        if not IS_CONTROL:
            start_source()
        start_s = time.monotonic()
        has_recovered = wait_until(send_and_check, OUTAGE_S)
        view = get_view(url, "transformer/Ta")
        summary = (f"after {time.monotonic() - start_s:.0f} s A has {get_field(url, 'meter/A', 'reading_count')} of {sent_count} readings, "
                   f"and Ta is {view['status']} ({view['reason']})")
        cluster.signal_site("site-b", signal.SIGCONT)
        print("fresh after site-b resumed:", wait_until(send_and_check, 60))
        print(log_file.read_text()[-2000:])
    return not has_recovered, summary


if __name__ == "__main__":
    run_reproduction(main)
