#!/usr/bin/env python3
"""SITE-1: one stalled disk in the standby site stops every standby copy, so a takeover loses an unbounded interval.

Two sites of three nodes, without a cut or an overload. The fdatasync of site-b-2 blocks (--control: that node is killed instead).
Site-a saves readings for 40 s, is destroyed, and is taken over after site-b-2 has restarted.
"""
import json
import time

from local_cluster import LocalCluster, SetupError, run_script, run_tieline, send_request, wait_until


def check_lost_interval(is_control):
    with LocalCluster(3, 1000, site_count=2, java_options="-Xmx256m -XX:TieredStopAtLevel=1") as cluster:
        meter_id = next(row["meter_id"] for row in cluster.read_topology() if row["site"] == "site-a")
        writer_url, standby_url, acknowledgement_times = cluster.get_url("site-a-1"), cluster.get_url("site-b-1"), []

        def send_for_duration(duration_s):
            deadline = time.time() + duration_s
            while time.time() < deadline:
                body = f"meter_id,timestamp_ms,power_w\n{meter_id},{int(time.time() * 1000)},100\n".encode()
                if not wait_until(lambda: send_request(writer_url + "/v1/readings", body)[0] == 200, 10):
                    raise SetupError("a reading was not saved within 10 s")
                acknowledgement_times.append(time.time())
                time.sleep(0.5)

        send_for_duration(12)
        if is_control:
            cluster.kill_nodes("site-b-2")
        else:
            cluster.set_sync_delay("site-b-2", 3600)
        send_for_duration(40)
        print(cluster.get_status_text("site-b-1"))
        cluster.kill_nodes("site-a-1", "site-a-2", "site-a-3", "site-b-2")
        cluster.set_sync_delay("site-b-2", 0)
        cluster.start_node("site-b-2")
        run_tieline("cluster", "take-over-site", "site-a", "--confirm", "--url", standby_url)
        view_url = f"{standby_url}/v1/views/meter/{meter_id}"
        wait_until(lambda: send_request(view_url)[0] == 200, 10)
        reading_count = json.loads(send_request(view_url)[1])["value"]["reading_count"]
        lost_duration_s = acknowledgement_times[-1] - acknowledgement_times[max(0, reading_count - 1)]
        return lost_duration_s > 15, f"{reading_count} of {len(acknowledgement_times)} readings remain: the last {lost_duration_s:.1f} s are lost"


run_script(check_lost_interval)
