#!/usr/bin/env python3
"""The addition of one reporting meter during a site's outage makes a broker source's healthy sites stale (P6, FEED-1).

site-a is paused. The new meter N, which was never removed, reports before it is added to site-b, so its readings wait for site-a's look-up.
Expected: the regions of site-b and site-c are not stale for over 2 s. --kafka uses Kafka in place of mosquitto. --last-site swaps the roles of
site-a and site-c. --round-trip puts 80 ms between the sites. --control lets N report only after its addition.
"""
import contextlib
import signal
import sys
import threading
import time

from harness import (IS_CONTROL, TIELINE, TOPOLOGY_HEADER, Kafka, MqttPublisher, allocate_port, create_reading, get_field, get_view, run_reproduction,
                     run_tieline, start_cluster, start_mosquitto, start_process, wait_until)

TOPOLOGY_ROWS = [f"{site}{index},T{site},S{site},R{site},site-{site},250" for site in "abc" for index in range(30)]
PAUSED_SITE, OTHER_SITE = ("c", "a") if "--last-site" in sys.argv else ("a", "c")


def main():
    with start_cluster(TOPOLOGY_ROWS) as cluster, contextlib.ExitStack() as stack:
        url, log_file, topology_file = cluster.get_url("site-b"), cluster.work_directory / "source.log", cluster.work_directory / "changed.csv"
        if "--round-trip" in sys.argv:
            run_tieline("local", "network", "--directory", cluster.directory, "--round-trip-ms", 80)
        if "--kafka" in sys.argv:
            kafka = Kafka(cluster.work_directory / "kafka", stack)
            kafka.call_driver("create_topic", "readings", 1)
            options = ["kafka", "--bootstrap-servers", kafka.address]

            def publish_json(topic, value):
                kafka.send_records(topic, [(0, value)])
        else:
            port = allocate_port()
            stack.enter_context(start_mosquitto(cluster.work_directory, port))
            publish_json, options = MqttPublisher(port).publish_json, ["mqtt", "--broker", f"mqtt://127.0.0.1:{port}"]
        stack.enter_context(start_process([TIELINE, "source", *options, "--url", cluster.get_url(f"site-{OTHER_SITE}"), "--topic", "readings"], log_file))
        meter_ids, stopped = [row.split(",")[0] for row in TOPOLOGY_ROWS], threading.Event()
        stack.callback(stopped.set)

        def publish_readings():
            while not stopped.wait(0.5):
                publish_json("readings", [create_reading(meter_id, 100) for meter_id in meter_ids])

        def get_status(site):
            return get_view(cluster.get_url(f"site-{site}"), f"region/R{site}")["status"]

        threading.Thread(target=publish_readings, daemon=True).start()
        wait_until(lambda: all(get_status(site) == "fresh" for site in "abc"), 60, "every region is fresh")
        cluster.signal_site(f"site-{PAUSED_SITE}", signal.SIGSTOP)
        stack.callback(cluster.signal_site, f"site-{PAUSED_SITE}", signal.SIGCONT)
        if not IS_CONTROL:
            meter_ids.append("N")
        time.sleep(6)
        stale_seconds = {"b": 0, OTHER_SITE: 0}
        wait_until(lambda: all(get_status(site) == "fresh" for site in stale_seconds), 20, "the running sites' regions are fresh")
        topology_file.write_text(TOPOLOGY_HEADER + "".join(row + "\n" for row in [*TOPOLOGY_ROWS, "N,Tb,Sb,Rb,site-b,250"]))
        addition = threading.Thread(target=run_tieline, args=("topology", "apply", topology_file, "--url", url))
        addition.start()
        start_time = sample_time = time.monotonic()
        former_statuses = None
        while sample_time < start_time + 35:
            time.sleep(0.1)
            if not addition.is_alive() and "N" not in meter_ids:
                meter_ids.append("N")
            statuses, former_time, sample_time = {site: get_status(site) for site in stale_seconds}, sample_time, time.monotonic()
            for site, status in statuses.items():
                stale_seconds[site] += (sample_time - former_time) * (status == "stale")
            if statuses != former_statuses:
                print(f"{sample_time - start_time:.1f} s: {(former_statuses := statuses)}")
        wait_until(lambda: get_field(url, "meter/N", "reading_count"), 30, "meter N has a reading")
        print(log_file.read_text()[-2000:])
    return max(stale_seconds.values()) > 2, f"expected under 2 stale seconds per running site, got { {site: round(value, 1) for site, value in stale_seconds.items()} }"


if __name__ == "__main__":
    run_reproduction(main)
