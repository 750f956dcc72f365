#!/usr/bin/env python3
"""SITE-3, TOPO-3: a Kafka replay that starts after a takeover's reconciliation gives a re-added meter its former device's readings.

Meter B of site-a is removed and added again for a new device. Its standby, site-b, is paused meanwhile. site-a and the source are killed.
The source starts again after the takeover. Expected: B has only the new device's ten readings, and shows the last.
--control omits the pause and waits 20 s before the kill, so that the takeover needs no reconciliation.
"""
import contextlib
import signal
import time

from harness import (IS_CONTROL, TIELINE, TOPOLOGY_HEADER, Kafka, create_reading, get_field, get_view, run_reproduction, run_tieline,
                     start_cluster, start_process, wait_until)

OTHER_ROWS = ["A,Ta,Sa,Ra,site-a,250", "C,Tc,Sc,Rc,site-c,250", *(f"M{n},Tb,Sb,Rb,site-b,250" for n in range(30))]
ALL_ROWS = [*OTHER_ROWS, "B,Ta,Sa,Ra,site-a,250"]


def main():
    with start_cluster(ALL_ROWS) as cluster, contextlib.ExitStack() as stack:
        url, log_file, topology_file = cluster.get_url("site-c"), cluster.work_directory / "source.log", cluster.work_directory / "changed.csv"
        kafka = Kafka(cluster.work_directory / "kafka", stack)
        kafka.call_driver("create_topic", "readings", 1)
        command = [TIELINE, "source", "kafka", "--url", url, "--topic", "readings", "--group", "tieline", "--bootstrap-servers", kafka.address]
        source = stack.enter_context(start_process(command, log_file))

        def send_readings(sequences, power_w):
            for sequence in sequences:
                kafka.send_records("readings", [(0, create_reading("B", power_w, sequence=sequence))])
                time.sleep(0.5)

        kafka.send_records("readings", [(0, create_reading("M0", 1000))])
        wait_until(lambda: get_field(url, "meter/M0", "reading_count") == 1, 90, "the source saves a reading")
        time.sleep(10)
        send_readings(range(500, 510), 90000)
        wait_until(lambda: get_field(url, "meter/B", "reading_count") == 10, 30, "the former device's readings are saved")
        if not IS_CONTROL:
            cluster.signal_site("site-b", signal.SIGSTOP)
        for rows in (OTHER_ROWS, ALL_ROWS):
            topology_file.write_text(TOPOLOGY_HEADER + "".join(row + "\n" for row in rows))
            run_tieline("topology", "apply", "--yes", topology_file, "--url", url)
        time.sleep(20 if IS_CONTROL else 0)
        cluster.signal_site("site-a", signal.SIGKILL)
        cluster.signal_site("site-b", signal.SIGCONT)
        time.sleep(6)
        source.kill()
        print(kafka.call_driver("list_offsets", "tieline"))
        print(run_tieline("cluster", "take-over-site", "site-a", "--confirm", "--url", url).stdout)
        time.sleep(10)
        print("meter/B before the replay:", get_view(url, "meter/B").get("value"))
        stack.enter_context(start_process(command, log_file))
        time.sleep(15)
        send_readings(range(10), 2000)
        time.sleep(2)
        value = get_view(url, "meter/B")["value"]
        print(log_file.read_text())
    return (value["reading_count"], value["power_w"]) != (10, 2000), f"meter/B has {value}; expected reading_count=10 and power_w=2000"


if __name__ == "__main__":
    run_reproduction(main)
