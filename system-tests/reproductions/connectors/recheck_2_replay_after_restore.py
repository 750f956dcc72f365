#!/usr/bin/env python3
"""TOPO-3, docs/connectors.md: after `cluster restore`, the Kafka source gives a re-added meter its former device's readings.

Meter B is removed and added again for a new device, whose counter starts at 0. A later backup is restored, and the source restarts.
Expected: B has only the new device's ten readings, and shows the last. --control restarts only the source. --default-group omits --group.
"""
import contextlib
import signal
import sys
import time

from harness import (IS_CONTROL, TIELINE, TOPOLOGY_HEADER, Kafka, allocate_port, create_reading, get_field, get_view, is_listening, run_reproduction,
                     run_tieline, start_cluster, start_process, wait_until)

OTHER_ROWS = [f"M{n},Ta,Sa,Ra,site-a,250" for n in range(30)]
ALL_ROWS = [*OTHER_ROWS, "B,Ta,Sa,Ra,site-a,250"]


def restore_cluster(cluster, stack):
    """Replaces cluster by one that is restored from its backup, and returns the new URL."""
    directory, http_port = cluster.work_directory, allocate_port()
    run_tieline("cluster", "backup", "--output", directory / "backup", "--url", cluster.get_url())
    cluster.signal_site("site-a", signal.SIGKILL)
    (directory / "r1.yaml").write_text(f"name: r1\nsite: site-a\ndata_directory: {directory}/r1\n"
                                       f"listen_address: 127.0.0.1:{allocate_port()}\nhttp_address: 127.0.0.1:{http_port}\n")
    stack.enter_context(start_process([TIELINE, "server", "--config", directory / "r1.yaml"], directory / "r1.log"))
    wait_until(lambda: is_listening(http_port), 60, "node r1 listens")
    url = f"http://127.0.0.1:{http_port}"
    print(run_tieline("cluster", "restore", "--input", directory / "backup", "--url", url).stdout)
    return url


def main():
    with start_cluster(ALL_ROWS) as cluster, contextlib.ExitStack() as stack:
        url, log_file, topology_file = cluster.get_url(), cluster.work_directory / "source.log", cluster.work_directory / "changed.csv"
        kafka = Kafka(cluster.work_directory / "kafka", stack)
        kafka.call_driver("create_topic", "readings", 1)

        def start_source(expected_count):
            command = [TIELINE, "source", "kafka", "--url", url, "--topic", "readings", "--bootstrap-servers", kafka.address,
                       *([] if "--default-group" in sys.argv else ["--group", "tieline"])]
            process = stack.enter_context(start_process(command, log_file))
            kafka.send_records("readings", [(0, create_reading("M0", 1000))])
            wait_until(lambda: get_field(url, "meter/M0", "reading_count") == expected_count, 90, "the source saves a reading")
            return process

        def send_readings(sequences, power_w):
            for sequence in sequences:
                kafka.send_records("readings", [(0, create_reading("B", power_w, sequence=sequence))])
                time.sleep(0.5)

        source = start_source(1)
        send_readings(range(500, 510), 90000)
        wait_until(lambda: get_field(url, "meter/B", "reading_count") == 10, 30, "the former device's readings are saved")
        for rows in (OTHER_ROWS, ALL_ROWS):
            topology_file.write_text(TOPOLOGY_HEADER + "".join(row + "\n" for row in rows))
            run_tieline("topology", "apply", "--yes", topology_file, "--url", url)
        time.sleep(3)
        send_readings(range(5), 1000)
        wait_until(lambda: get_field(url, "meter/B", "reading_count") == 5, 30, "the new device's first readings are saved")
        time.sleep(7)
        source.terminate()
        source.wait(30)
        if not IS_CONTROL:
            url = restore_cluster(cluster, stack)
        start_source(2)
        send_readings(range(5, 10), 2000)
        time.sleep(2)
        value = get_view(url, "meter/B")["value"]
        print(log_file.read_text())
    return (value["reading_count"], value["power_w"]) != (10, 2000), f"meter/B has {value}; expected reading_count=10 and power_w=2000"


if __name__ == "__main__":
    run_reproduction(main)
