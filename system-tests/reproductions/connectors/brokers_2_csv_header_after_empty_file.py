#!/usr/bin/env python3
"""A later CSV header with one known name is taken for a row if the first file has no rows, so a voltage is saved as a power (API-5).

docs/http-api.md: a later header "is recognized by two column names, or by one in a line without a digit".
Expected: the row below it is rejected. --control gives the first file one row.
"""
import time

from harness import IS_CONTROL, get_field, get_unix_ms, run_reproduction, send_request, start_cluster, wait_until


def main():
    with start_cluster(["A,T1,S1,R1,site-a,250", "B,T1,S1,R1,site-a,250"]) as cluster:
        url, now_ms = cluster.get_url(), get_unix_ms()
        first_file = "meter_id,timestamp_ms,power_w,voltage_mv\n" + (f"A,{now_ms},500,230000\n" if IS_CONTROL else "")
        body = (first_file + f"meter_id,time,volts,watts\nB,{now_ms},230000,700\n").encode()
        wait_until(lambda: send_request(f"{url}/v1/readings", body, "text/csv")[0] == 422, 30, "the node answers every row")
        time.sleep(1)
        power_w = get_field(url, "meter/B", "power_w")
    return power_w is not None, f"expected power_w=None at meter/B, got {power_w}"


if __name__ == "__main__":
    run_reproduction(main)
