#!/usr/bin/env python3
"""After topology changes on both sides of a split, an added meter stalls a broker source's feed in every site until the heal (P6, TOPO-7).

site-c is cut off from the other sites, and the source reaches all. site-c removes a meter, and is paused. The majority adds a meter, and then the meter N,
which already reports. Expected: N gets readings, and the majority's regions are fresh within 30 s. --control leaves out the change of site-c.
"""
import contextlib
import signal
import threading
import time

from harness import (IS_CONTROL, TIELINE, TOPOLOGY_HEADER, MqttPublisher, allocate_port, create_reading, get_field, get_view, run_reproduction,
                     run_tieline, start_cluster, start_mosquitto, start_process, wait_until)

TOPOLOGY_ROWS = [f"{site}{index},T{site},S{site},R{site},site-{site},250" for site in "abc" for index in range(30)]


def main():
    with start_cluster(TOPOLOGY_ROWS) as cluster, contextlib.ExitStack() as stack:
        url, log_file, topology_file = cluster.get_url("site-b"), cluster.work_directory / "source.log", cluster.work_directory / "changed.csv"
        port = allocate_port()
        stack.enter_context(start_mosquitto(cluster.work_directory, port))
        stack.enter_context(start_process([TIELINE, "source", "mqtt", "--broker", f"mqtt://127.0.0.1:{port}", "--url", url, "--topic", "readings"], log_file))
        publisher, meter_ids, stopped = MqttPublisher(port), [row.split(",")[0] for row in TOPOLOGY_ROWS[:-1]], threading.Event()
        stack.callback(stopped.set)

        def publish_readings():
            while not stopped.wait(0.5):
                publisher.publish_json("readings", [create_reading(meter_id, 100) for meter_id in meter_ids])

        def list_statuses():
            return [get_view(cluster.get_url(f"site-{site}"), f"region/R{site}")["status"] for site in "ab"]

        def apply_topology(site, rows):
            topology_file.write_text(TOPOLOGY_HEADER + "".join(row + "\n" for row in rows))
            result = run_tieline("topology", "apply", "--yes", topology_file, "--url", cluster.get_url(site), check=False)
            print(site, result.returncode, result.stdout, result.stderr)

        def is_recovered():
            return get_field(url, "meter/N", "reading_count") and list_statuses() == ["fresh"] * 2

        threading.Thread(target=publish_readings, daemon=True).start()
        wait_until(lambda: list_statuses() == ["fresh"] * 2, 60, "every region is fresh")
        run_tieline("local", "partition", "--directory", cluster.directory, *(f"--block=site-{pair[0]}:site-{pair[1]}" for pair in ("ac", "ca", "bc", "cb")))
        time.sleep(3)
        rows = TOPOLOGY_ROWS if IS_CONTROL else TOPOLOGY_ROWS[:-1]
        if not IS_CONTROL:
            apply_topology("site-c", rows)
        time.sleep(4)
        cluster.signal_site("site-c", signal.SIGSTOP)
        stack.callback(cluster.signal_site, "site-c", signal.SIGCONT)
        rows = [*TOPOLOGY_ROWS, "L,Tb,Sb,Rb,site-b,250"]
        apply_topology("site-b", rows)
        meter_ids.append("N")
        time.sleep(2)
        print("before the addition:", list_statuses())
        apply_topology("site-b", [*rows, "N,Tb,Sb,Rb,site-b,250"])
        wait_until(lambda: get_field(url, "meter/N", "reading_count") is not None, 10, "meter N exists")
        time.sleep(3)
        is_violated = not wait_until(is_recovered, 30)
        summary = f"expected fresh regions and readings of N, got {list_statuses()} and reading_count={get_field(url, 'meter/N', 'reading_count')}"
        cluster.signal_site("site-c", signal.SIGCONT)
        run_tieline("local", "heal", "--directory", cluster.directory)
        print("recovered after the heal:", wait_until(is_recovered, 20))
        print(log_file.read_text()[-1000:])
    return is_violated, summary


if __name__ == "__main__":
    run_reproduction(main)
