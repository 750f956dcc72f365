#!/usr/bin/env python3
"""A feed's reply has counts but no feed_token if the node pauses while the request is pending (FEED-2).

site-b is paused, so requests for its meter wait at site-a. site-a is paused for 1.5 s during such a request, up to 12 times.
Expected: every reply with counts has a feed_token. --control does not pause site-a.
"""
import concurrent.futures
import json
import signal
import time

from harness import IS_CONTROL, create_reading, run_reproduction, send_request, start_cluster, wait_until


def main():
    with start_cluster(["A,Ta,Sa,Ra,site-a,250", "B,Tb,Sb,Rb,site-b,250"]) as cluster, concurrent.futures.ThreadPoolExecutor() as executor:
        def post_readings():
            return send_request(cluster.get_url("site-a") + "/v1/readings?feed=gateway",
                                json.dumps([create_reading(meter_id, 1000) for meter_id in "AB"]).encode())

        wait_until(lambda: post_readings()[0] == 200, 30, "both readings are saved")
        cluster.signal_site("site-b", signal.SIGSTOP)
        for index in range(12):
            future = executor.submit(post_readings)
            time.sleep(0.2)
            if not IS_CONTROL:
                cluster.signal_site("site-a", signal.SIGSTOP)
                time.sleep(1.5)
                cluster.signal_site("site-a", signal.SIGCONT)
            status, reply = future.result()
            if "saved_count" in reply and "feed_token" not in reply:
                return True, f"attempt {index + 1}: status {status}: {reply}"
    return False, "all 12 replies have a feed_token"


if __name__ == "__main__":
    run_reproduction(main)
