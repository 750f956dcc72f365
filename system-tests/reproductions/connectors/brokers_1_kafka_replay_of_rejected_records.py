#!/usr/bin/env python3
"""A Kafka replay writes a former device's records, which were read between a meter's removal and its addition (SITE-3, TOPO-3).

site-b's meter B is removed. Its former device sends one more reading, which the source rejects as unknown. B is added again for a new
device, whose counter starts at 0. site-a is then destroyed and taken over. Expected: B has only the new device's ten readings,
and shows the last. --control sends the former device's last reading before the removal.
--late-addition adds B after the replay has finished, which is then repeated for its unknown meters.
--intermediate-change applies an unrelated topology change between the removal and the rejected reading.
--unreachable-site destroys site-c before that reading, which therefore waits. The takeover is that of site-c, after the addition.
--restart kills the source before the takeover, and starts another.
"""
import contextlib
import signal
import sys
import time

from harness import (IS_CONTROL, TIELINE, TOPOLOGY_HEADER, Kafka, create_reading, get_field, get_view, run_reproduction, run_tieline,
                     start_cluster, start_process, wait_until)

IS_LATE_ADDITION = "--late-addition" in sys.argv
HAS_UNREACHABLE_SITE = "--unreachable-site" in sys.argv
LOST_SITE = "site-c" if HAS_UNREACHABLE_SITE else "site-a"
OTHER_ROWS = ["A,Ta,Sa,Ra,site-a,250", "C,Tc,Sc,Rc,site-c,250", *(f"M{n},Tb,Sb,Rb,site-b,250" for n in range(30))]
ALL_ROWS = [*OTHER_ROWS, "B,Tb,Sb,Rb,site-b,250"]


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
                time.sleep(0.2)

        def apply_topology(rows):
            topology_file.write_text(TOPOLOGY_HEADER + "".join(row + "\n" for row in rows))
            run_tieline("topology", "apply", topology_file, "--yes", "--url", url)

        def take_over_site():
            if not HAS_UNREACHABLE_SITE:
                cluster.signal_site(LOST_SITE, signal.SIGKILL)
            time.sleep(3)
            if "--restart" in sys.argv:
                source.kill()
                stack.enter_context(start_process(command, log_file))
            run_tieline("cluster", "take-over-site", LOST_SITE, "--confirm", "--url", url)
            time.sleep(5)

        send_readings(range(500, 510), 90000)
        wait_until(lambda: get_field(url, "meter/B", "reading_count") == 10, 90, "the former device's readings are saved")
        time.sleep(20)
        if IS_CONTROL:
            send_readings([510], 90000)
        apply_topology(OTHER_ROWS)
        if "--intermediate-change" in sys.argv:
            apply_topology([*OTHER_ROWS, "D,Tc,Sc,Rc,site-c,250"])
        if HAS_UNREACHABLE_SITE:
            cluster.signal_site(LOST_SITE, signal.SIGKILL)
        if not IS_CONTROL:
            time.sleep(2)
            send_readings([510], 90000)
            wait_until(lambda: HAS_UNREACHABLE_SITE or "unknown_source" in log_file.read_text(), 30, "the source rejects the reading")
        if IS_LATE_ADDITION:
            take_over_site()
            time.sleep(20)
        apply_topology(ALL_ROWS)
        send_readings(range(5), 1000)
        time.sleep(5 if IS_LATE_ADDITION else 1)
        if not IS_LATE_ADDITION:
            take_over_site()
        send_readings(range(5, 10), 2000)
        time.sleep(2)
        value = get_view(url, "meter/B")["value"]
        print(log_file.read_text())
    return (value["reading_count"], value["power_w"]) != (10, 2000), f"expected reading_count=10 and power_w=2000, got {value}"


if __name__ == "__main__":
    run_reproduction(main)
