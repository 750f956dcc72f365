#!/usr/bin/env python3
"""After a cut, the MQTT source warns of missing sequences, although none is lost (MQTT-1).

One message has readings of both sites, and waits for the paused site-b. 22 readings of site-a follow, the broker's connection
is reset, and another reading follows. Expected: all are saved, without a warning. --control pauses no site.
"""
import contextlib
import signal
import time

from harness import (IS_CONTROL, TIELINE, MqttPublisher, TcpProxy, allocate_port, create_reading, get_field, run_reproduction, start_cluster,
                     start_mosquitto, start_process, wait_until)


def main():
    with start_cluster(["A,Ta,Sa,Ra,site-a,250", "B,Tb,Sb,Rb,site-b,250"]) as cluster, contextlib.ExitStack() as stack:
        url, port, log_file = cluster.get_url("site-a"), allocate_port(), cluster.work_directory / "source.log"
        stack.enter_context(start_mosquitto(cluster.work_directory, port))
        proxy, publisher = TcpProxy(port), MqttPublisher(port)
        stack.enter_context(start_process(
            [TIELINE, "source", "mqtt", "--url", url, "--topic", "readings", "--broker", f"mqtt://127.0.0.1:{proxy.port}"], log_file))

        def publish_readings(meter_ids, sequence):
            publisher.publish_json("readings", [create_reading(meter_id, 1000, sequence=sequence) for meter_id in meter_ids])
            time.sleep(0.25)

        wait_until(lambda: publish_readings("AB", 0) or get_field(url, "meter/A", "reading_count"), 60, "the source saves a reading")
        if not IS_CONTROL:
            cluster.signal_site("site-b", signal.SIGSTOP)
        publish_readings("AB", 1)
        for sequence in range(2, 24):
            publish_readings("A", sequence)
        proxy.close_connections()
        time.sleep(2)
        cluster.signal_site("site-b", signal.SIGCONT)
        publish_readings("A", 24)
        wait_until(lambda: get_field(url, "meter/A", "reading_count") == 25, 30, "every reading of A is saved")
        wait_until(lambda: get_field(url, "meter/B", "reading_count") == 2, 30, "every reading of B is saved")
        warnings = [line for line in log_file.read_text().splitlines() if " lacks " in line]
    return bool(warnings), f"warnings={warnings}"


if __name__ == "__main__":
    run_reproduction(main)
