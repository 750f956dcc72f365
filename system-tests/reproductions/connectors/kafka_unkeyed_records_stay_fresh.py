#!/usr/bin/env python3
"""A slow meter whose records have no key stays fresh behind a dead Kafka source (KAFKA-2, FRESH-3).

Two sources read one partition each. The 15-minute meter M reports through partition 0. The source of partition 1 is killed, and
M's next record goes there. Expected: transformer/T is fresh before that, and not while the record is unread. --control kills no source.
"""
import collections
import contextlib
import json
import time

from harness import (IS_CONTROL, TIELINE, TOPOLOGY_HEADER, Kafka, create_reading, get_view, run_reproduction, run_tieline, start_cluster,
                     start_process, wait_until)


def main() -> tuple[bool, str]:
    with start_cluster(["P0,T0,S,R,site-a,250", "P1,T1,S,R,site-a,250"]) as cluster, contextlib.ExitStack() as stack:
        url, log_file = cluster.get_url(), cluster.work_directory / "sources.log"
        topology_file = cluster.work_directory / "changed.csv"
        topology_file.write_text(TOPOLOGY_HEADER.strip() + ",report_interval_s\n"
                                 + "P0,T0,S,R,site-a,250,0\nP1,T1,S,R,site-a,250,0\nM,T,S,R,site-a,250,900\n")
        run_tieline("topology", "apply", topology_file, "--url", url)
        kafka = Kafka(cluster.work_directory / "kafka", stack)
        kafka.call_driver("create_topic", "readings", 2)
        sources = [stack.enter_context(start_process(
            [TIELINE, "source", "kafka", "--url", url, "--bootstrap-servers", kafka.address, "--topic", "readings",
             "--partitions", partition], log_file)) for partition in (0, 1)]

        def read_views(address: str, read_count: int) -> list[dict]:
            views = []
            for _ in range(read_count):
                kafka.send_records("readings", [(partition, create_reading(f"P{partition}", 1)) for partition in (0, 1)])
                time.sleep(0.25)
                views.append(get_view(url, address))
            return views

        for address in ("transformer/T0", "transformer/T1"):
            wait_until(lambda address=address: read_views(address, 1)[0]["status"] == "fresh", 90, f"{address} is fresh")
        read_views("transformer/T", 40)
        kafka.call_driver("send_unkeyed_records", "readings", 0, json.dumps(create_reading("M", 1000)))
        former_statuses = collections.Counter(view["status"] for view in read_views("transformer/T", 30)[10:])
        if not IS_CONTROL:
            sources[1].kill()
        kafka.call_driver("send_unkeyed_records", "readings", 1, json.dumps(create_reading("M", 300_000)))
        outdated_count = sum(view["status"] == "fresh" and view["value"]["power_w"] == 1000 for view in read_views("transformer/T", 40)[10:])
        print(log_file.read_text())
    return outdated_count > 0 or former_statuses["fresh"] < 18, f"before: {dict(former_statuses)}; fresh with the former value in {outdated_count} of 30 reads"


if __name__ == "__main__":
    run_reproduction(main)
