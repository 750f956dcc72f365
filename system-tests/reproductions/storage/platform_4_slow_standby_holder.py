#!/usr/bin/env python3
"""SITE-1: one standby node with a slow network delays both standby copies, and is not replaced.

Two sites of three nodes and 100,000 meters each, without a cut or an overload. What site-b-2 sends is delayed by 600 ms
(--control: that node is killed instead). Site-a is destroyed once its lag exceeds 22 s, or after 70 s, and is taken over.
"""
import json
import re
import time

from local_cluster import LocalCluster, SetupError, log_message, run_script, run_tieline, send_request, wait_until


def check_lost_interval(is_control):
    with LocalCluster(3, 200_000, site_count=2, java_options="-Xmx512m -XX:TieredStopAtLevel=1") as cluster:
        cluster.start_load(20_000, 22)[0].wait(90)
        meter_id = next(row["meter_id"] for row in cluster.read_topology() if row["site"] == "site-a")
        writer_url, standby_url, acknowledgement_times = cluster.get_url("site-a-1"), cluster.get_url("site-b-1"), []

        def get_lag_s():
            lags_s = [cluster.get_metric(f"site-b-{number}", "tieline_standby_lag_seconds") for number in (1, 2, 3)]
            return min(filter(None, lags_s), default=0)

        def send_for_duration(duration_s, max_lag_s):
            deadline = time.time() + duration_s
            while time.time() < deadline and get_lag_s() < max_lag_s:
                body = f"meter_id,generation,timestamp_ms,power_w\n{meter_id},1,{int(time.time() * 1000)},{len(acknowledgement_times)}\n".encode()
                if not wait_until(lambda: send_request(writer_url + "/v1/readings", body)[0] == 200, 10):
                    raise SetupError("a reading was not saved within 10 s")
                acknowledgement_times.append(time.time())
                time.sleep(0.5)

        send_for_duration(15, 3600)
        if is_control:
            cluster.kill_nodes("site-b-2")
        else:
            run_tieline("local", "network", "--node", "site-b-2", "--delay-ms", 600, "--directory", cluster.directory)
        send_for_duration(70, 22)
        cluster.kill_nodes("site-a-1", "site-a-2", "site-a-3")
        log_message(re.findall(r"standby in site site-b.*|node site-b-2.*", cluster.get_status_text("site-b-1")))
        run_tieline("local", "network", "--node", "site-b-2", "--directory", cluster.directory)
        if is_control:
            cluster.start_node("site-b-2")
        run_tieline("cluster", "take-over-site", "site-a", "--confirm", "--url", standby_url)
        view_url = f"{standby_url}/v1/views/meter/{meter_id}"
        wait_until(lambda: send_request(view_url)[0] == 200, 20)
        last_index = json.loads(send_request(view_url)[1])["value"]["power_w"]
        lost_duration_s = acknowledgement_times[-1] - acknowledgement_times[last_index]
        return lost_duration_s > 15, f"expected a loss of at most 15 s, got {lost_duration_s:.1f} s"


run_script(check_lost_interval)
