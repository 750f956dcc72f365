#!/usr/bin/env python3
"""API-1, API-5: a row that contains two column names is taken for a later header.

The body is two concatenated files. The first has no final line break, and its last optional cell is empty.
M2's row must be saved or listed in errors. --control adds the line break.
--labels instead posts one valid file in which two extra cells of one row hold column names.
"""

import sys
import time

from local_cluster import IS_CONTROL, get_time_ms, run_check, send_request, wait_until

HEADER = "meter_id,timestamp_ms,power_w,voltage_mv"


def check_rows(cluster):
    def post_csv(text):
        return send_request(cluster.url + "/v1/readings", text.replace("NOW", str(get_time_ms())))

    cluster.start_nodes(("a", range(5)), node_count=1)
    wait_until(lambda: post_csv(HEADER + "\nM0,NOW,1,\n").get("saved_count"), 30, "a reading is saved")
    if "--labels" in sys.argv:
        label = "none" if IS_CONTROL else "voltage_mv"
        reply = post_csv(f"{HEADER},estimated_field,missing_field\nM1,NOW,100,,power_w,{label}\nM2,NOW,200,230000,,\nM3,NOW,300,230000,,\n")
        return reply["saved_count"] != 3, f"3 valid rows got {reply}"
    reply = post_csv(f"{HEADER}\nM1,NOW,100,\nM2,NOW,200," + "\n" * IS_CONTROL + f"{HEADER}\nM3,NOW,300,\n")
    time.sleep(1)
    power_w = send_request(cluster.url + "/v1/views/meter/M2")["value"]["power_w"]
    is_reported = any(error.get("line") == 3 for error in reply["errors"])
    return power_w != 200 and not is_reported, f"M2 (line 3) has power_w {power_w}; the reply is {reply}"


run_check(check_rows)
