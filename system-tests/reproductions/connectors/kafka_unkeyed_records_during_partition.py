#!/usr/bin/env python3
"""Two Kafka sources in different sites read records without a key, and the sites are disconnected (KAFKA-2, FRESH-3, CON-2).

The source in site-a reads partition 0, which has readings of both sites. The source in site-b reads partition 1.
Expected: site-a's views stay fresh, and site-b's do not. The next record of site-a's 15-minute meter M then goes to partition 1, whose source cannot save it.
Expected: transformer/T is not fresh with the former value until the heal.
"""
import contextlib
import json
import time

from harness import (TIELINE, TOPOLOGY_HEADER, Kafka, create_reading, get_view, run_reproduction, run_tieline, start_cluster, start_process,
                     wait_until)

ROWS = ["A,Ta,Sa,Ra,site-a,250", "B,Tb,Sb,Rb,site-b,250", "B0,Tb0,Sb,Rb,site-b,250"]
READ_COUNT = 30


def main() -> tuple[bool, str]:
    with start_cluster(ROWS) as cluster, contextlib.ExitStack() as stack:
        urls, log_file = [cluster.get_url(site) for site in ("site-a", "site-b")], cluster.work_directory / "sources.log"
        topology_file = cluster.work_directory / "changed.csv"
        topology_file.write_text(TOPOLOGY_HEADER.strip() + ",report_interval_s\n" + "".join(row + ",0\n" for row in ROWS)
                                 + "M,T,Sa,Ra,site-a,250,900\n")
        run_tieline("topology", "apply", topology_file, "--url", urls[0])
        kafka = Kafka(cluster.work_directory / "kafka", stack)
        kafka.call_driver("create_topic", "readings", 2)
        for partition, url in enumerate(urls):
            stack.enter_context(start_process([TIELINE, "source", "kafka", "--url", url, "--bootstrap-servers", kafka.address,
                                               "--topic", "readings", "--partitions", partition], log_file))

        def send_reading(partition: int, meter_id: str, power_w: int) -> None:
            kafka.call_driver("send_unkeyed_records", "readings", partition, json.dumps(create_reading(meter_id, power_w)))

        def read_powers() -> tuple[int | None, int | None]:
            """Returns the power of T and of Tb, or None for a view that is not fresh."""
            for partition, meter_id in ((0, "A"), (0, "B0"), (1, "B")):
                send_reading(partition, meter_id, 1)
            time.sleep(0.25)
            views = [get_view(urls[0], "transformer/T"), get_view(urls[1], "transformer/Tb")]
            powers = [view["value"]["power_w"] if view["status"] == "fresh" else None for view in views]
            return powers[0], powers[1]

        def count_reads(expected: tuple[int | None, int | None]) -> int:
            return [read_powers() for _ in range(15 + READ_COUNT)][15:].count(expected)

        wait_until(lambda: read_powers()[1] == 1, 90, "transformer/Tb is fresh")
        count_reads((None, 1))
        send_reading(0, "M", 1000)
        wait_until(lambda: read_powers() == (1000, 1), 60, "transformer/T is fresh")
        run_tieline("local", "partition", "--block", "site-a:site-b", "--block", "site-b:site-a", "--directory", cluster.directory)
        # Site-b waits for the readings of B0, which only the source in site-a has.
        counts = {"only site-a is fresh": count_reads((1000, None))}
        send_reading(1, "M", 300_000)
        counts["no site is fresh"] = count_reads((None, None))
        run_tieline("local", "heal", "--directory", cluster.directory)
        counts["both are fresh"] = count_reads((300_000, 1))
        print(log_file.read_text())
    return min(counts.values()) < READ_COUNT - 3, f"of {READ_COUNT} reads each: {counts}"


if __name__ == "__main__":
    run_reproduction(main)
