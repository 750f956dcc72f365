#!/usr/bin/env python3
"""Without a fault, the documented retry of a large HTTP body of irregular history rejects saved readings as expired (API-2, P2).

Each body has 100,000 unnumbered readings of each of five meters, newest first, and is within the limits. Its 503 marks some as retry,
and those are resent. Expected: none is rejected. --ascending orders them by time. --control uses a constant step of five minutes.
The 503 needs an owner that takes over 1.1 s for a body.
"""
import collections
import os
import random
import sys
import time

os.environ.setdefault("TIELINE_JAVA_OPTIONS", "-XX:TieredStopAtLevel=4 -Xmx1g")

from harness import IS_CONTROL, get_field, get_unix_ms, run_reproduction, send_request, start_cluster  # noqa: E402

BODY_COUNT = 4
METERS_PER_BODY = 5
ROWS_PER_METER = 100_000


def create_history(meter_index):
    generator, timestamp_ms, lines = random.Random(meter_index), get_unix_ms(), []
    for _ in range(ROWS_PER_METER):
        timestamp_ms -= 300_000 if IS_CONTROL else generator.randint(1000, 600_000)
        lines.append(f"M{meter_index},{timestamp_ms},1000\n")
    return lines[::-1] if "--ascending" in sys.argv else lines


def main():
    with start_cluster([f"M{n},T1,S1,R1,site-a,250" for n in range(BODY_COUNT * METERS_PER_BODY)], nodes_per_site=3) as cluster:
        url, rejection_counts = cluster.get_url(), collections.Counter()
        time.sleep(4)
        for body_index in range(BODY_COUNT):
            lines = [line for n in range(METERS_PER_BODY) for line in create_history(body_index * METERS_PER_BODY + n)]
            for _ in range(30):
                status, reply = send_request(f"{url}/v1/readings", ("meter_id,timestamp_ms,power_w\n" + "".join(lines)).encode(), "text/csv")
                if "errors" in reply:
                    print(status, reply["saved_count"], reply["duplicate_count"], dict(collections.Counter(error["reason"] for error in reply["errors"])))
                    rejection_counts.update(error["reason"] for error in reply["errors"] if error["result"] == "rejected")
                    lines = [lines[error["index"]] for error in reply["errors"] if error["result"] == "retry"]
                time.sleep(1)
                if not lines:
                    break
        reading_count = get_field(url, "region/R1", "reading_count")
    return bool(rejection_counts), (
        f"expected no rejection, got {dict(rejection_counts)}; reading_count={reading_count} of {BODY_COUNT * METERS_PER_BODY * ROWS_PER_METER}")


if __name__ == "__main__":
    run_reproduction(main)
