#!/usr/bin/env python3
"""The replay for site-a's takeover corrupts a re-added meter of site-b, which lost nothing (SITE-3, TOPO-3, SRC-1).

While site-a is down, site-b's meter B is removed and added again for a new device, whose counter starts at 0. site-a is
then taken over. Expected: B has only the new device's ten readings, and shows the last. --control omits the takeover.
--restart restarts the source before it. --uncommitted first sends a reading for site-a, so that a restarted source reads every later
record again. --own-site puts B in site-a, which is killed after the new device's first readings. --paused pauses the source
during both changes, so that it writes those readings while its map still lacks the removal.
"""
import contextlib
import signal
import sys
import time

from harness import (IS_CONTROL, TIELINE, TOPOLOGY_HEADER, Kafka, create_reading, get_field, get_view, run_reproduction, run_tieline,
                     start_cluster, start_process, wait_until)

OTHER_ROWS = ["A,Ta,Sa,Ra,site-a,250", "C,Tc,Sc,Rc,site-c,250", *(f"M{n},Tb,Sb,Rb,site-b,250" for n in range(30))]
IS_PAUSED = "--paused" in sys.argv
IS_OWN_SITE = "--own-site" in sys.argv
ALL_ROWS = [*OTHER_ROWS, "B,Ta,Sa,Ra,site-a,250" if IS_OWN_SITE else "B,Tb,Sb,Rb,site-b,250"]


def main():
    with start_cluster(ALL_ROWS) as cluster, contextlib.ExitStack() as stack:
        url, log_file, topology_file = cluster.get_url("site-b"), cluster.work_directory / "source.log", cluster.work_directory / "changed.csv"
        kafka = Kafka(cluster.work_directory / "kafka", stack)
        kafka.call_driver("create_topic", "readings", 1)
        command = [TIELINE, "source", "kafka", "--url", url, "--topic", "readings", "--bootstrap-servers", kafka.address]
        source = stack.enter_context(start_process(command, log_file))

        def send_readings(sequences, power_w):
            for sequence in sequences:
                kafka.send_records("readings", [(0, create_reading("B", power_w, sequence=sequence))])
                time.sleep(0.5)

        kafka.send_records("readings", [(0, create_reading("M0", 1000))])
        wait_until(lambda: get_field(url, "meter/M0", "reading_count") == 1, 90, "the source saves a reading")
        time.sleep(25)
        if not IS_OWN_SITE:
            cluster.signal_site("site-a", signal.SIGKILL)
        if "--uncommitted" in sys.argv:
            kafka.send_records("readings", [(0, create_reading("A", 1000))])
        send_readings(range(500, 510), 90000)
        wait_until(lambda: get_field(url, "meter/B", "reading_count") == 10, 30, "the former device's readings are saved")
        if IS_PAUSED:
            source.send_signal(signal.SIGSTOP)
            kafka.send_records("readings", [(0, create_reading("B", 1000, sequence=sequence)) for sequence in range(5)])
        for rows in (OTHER_ROWS, ALL_ROWS):
            topology_file.write_text(TOPOLOGY_HEADER + "".join(row + "\n" for row in rows))
            print(run_tieline("topology", "apply", "--yes", topology_file, "--url", url).stdout)
        if IS_PAUSED:
            source.send_signal(signal.SIGCONT)
        else:
            send_readings(range(5), 1000)
        wait_until(lambda: get_field(url, "meter/B", "reading_count") == 5, 30, "the new device's first readings are saved")
        if IS_OWN_SITE:
            cluster.signal_site("site-a", signal.SIGKILL)
        if "--restart" in sys.argv:
            source.terminate()
            source.wait(30)
            stack.enter_context(start_process(command, log_file))
        if not IS_CONTROL:
            print(run_tieline("cluster", "take-over-site", "site-a", "--confirm", "--url", url).stdout)
        time.sleep(5)
        send_readings(range(5, 10), 2000)
        time.sleep(1)
        value = get_view(url, "meter/B")["value"]
        print(log_file.read_text())
    return (value["reading_count"], value["power_w"]) != (10, 2000), f"meter/B has {value}; expected reading_count=10 and power_w=2000"


if __name__ == "__main__":
    run_reproduction(main)
