#!/usr/bin/env python3
"""A meter that is removed and added again while an MQTT source defers its readings gets them (TOPO-3, SRC-1).

site-b is paused, so the source defers the readings of its meters B and M, and is killed. After site-b resumes, B is removed and added again
for a new device, whose counter starts at 0. Expected: another source saves M's deferred readings, and only the new device's for B.
--control sends no reading of the former device.
"""
import contextlib
import signal
import time

from harness import (IS_CONTROL, TIELINE, TOPOLOGY_HEADER, MqttPublisher, allocate_port, create_reading, get_field, get_view, run_reproduction,
                     run_tieline, start_cluster, start_mosquitto, start_process, wait_until)

OTHER_ROWS = ["A,Ta,Sa,Ra,site-a,250", "C,Tc,Sc,Rc,site-c,250", *(f"M{n or ''},Tb,Sb,Rb,site-b,250" for n in range(30))]
ALL_ROWS = [*OTHER_ROWS, "B,Tb,Sb,Rb,site-b,250"]


def main():
    with start_cluster(ALL_ROWS) as cluster, contextlib.ExitStack() as stack:
        url, log_file, topology_file = cluster.get_url("site-a"), cluster.work_directory / "source.log", cluster.work_directory / "changed.csv"
        port = allocate_port()
        stack.enter_context(start_mosquitto(cluster.work_directory, port))
        publisher = MqttPublisher(port)
        command = [TIELINE, "source", "mqtt", "--broker", f"mqtt://127.0.0.1:{port}", "--url", url, "--topic", "readings"]
        source = stack.enter_context(start_process(command, log_file))

        def send_readings(meter_id, sequences, power_w):
            for sequence in sequences:
                publisher.publish_json("readings", create_reading(meter_id, power_w, sequence=sequence))
                time.sleep(0.2)

        def is_subscribed():
            publisher.publish_json("readings", create_reading("A", 1))
            return get_field(url, "meter/A", "reading_count")

        wait_until(is_subscribed, 60, "the source saves a reading")
        cluster.signal_site("site-b", signal.SIGSTOP)
        send_readings("B", [] if IS_CONTROL else range(500, 505), 90000)
        send_readings("M", range(5), 1)
        time.sleep(6)
        source.kill()
        cluster.signal_site("site-b", signal.SIGCONT)
        for rows in (OTHER_ROWS, ALL_ROWS):
            topology_file.write_text(TOPOLOGY_HEADER + "".join(row + "\n" for row in rows))
            run_tieline("topology", "apply", "--yes", topology_file, "--url", url)
        stack.enter_context(start_process(command, log_file))
        wait_until(lambda: get_field(url, "meter/M", "reading_count") == 5, 60, "the deferred readings of M are saved")
        send_readings("B", range(10), 2000)
        time.sleep(2)
        value = get_view(url, "meter/B")["value"]
        print(log_file.read_text())
    return (value["reading_count"], value["power_w"]) != (10, 2000), f"expected reading_count=10 and power_w=2000, got {value}"


if __name__ == "__main__":
    run_reproduction(main)
