#!/usr/bin/env python3
"""JAVA-1: without a fault, a backfill must wait for a move and get no OVERLOADED.

A Java writer with default options writes backfill for 200,000 meters. They move to site b.
--control moves them before the writer starts.
"""

import time

from local_cluster import IS_CONTROL, run_check, send_request

METER_COUNT = 200_000


def check_backfill(cluster):
    near, moving, far = [METER_COUNT + 2], range(METER_COUNT), [METER_COUNT]
    cluster.start_nodes(("a", near), ("a", [*moving, METER_COUNT + 1]), ("b", far), node_count=1)
    cluster.run_local("network", "--round-trip-ms", 60)

    def move_meters():
        start_s = time.monotonic()
        topology_file = cluster.write_topology(("a", near), ("a", [METER_COUNT + 1]), ("b", [*far, *moving]))
        cluster.run_command("topology", "apply", topology_file, "--url", cluster.url)
        print(f"topology apply took {time.monotonic() - start_s:.1f} s")

    if IS_CONTROL:
        move_meters()
    program = cluster.start_java("BackfillWriter.java", cluster.url, METER_COUNT)
    program.wait_for_line("READY")
    time.sleep(3)
    if not IS_CONTROL:
        move_meters()
    time.sleep(3)
    program.send_line()
    written_count, results = program.wait_for_line("RESULTS").split(" ", 1)
    time.sleep(2)
    saved_count = send_request(cluster.url + "/v1/views/region/R1")["value"]["reading_count"]
    return saved_count != int(written_count), f"{written_count} written, {saved_count} in region/R1; {results}"


run_check(check_backfill)
