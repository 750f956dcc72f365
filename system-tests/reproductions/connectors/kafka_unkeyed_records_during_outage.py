#!/usr/bin/env python3
"""Two Kafka sources read one partition each of records without a key, while site-b is paused (KAFKA-2, FRESH-3, CON-2).

Both partitions have readings of site-b. Expected: transformer/T of site-a's 15-minute meter M stays fresh.
The source of partition 1 is then paused, and M's next record goes there. Expected: T is not fresh until that source continues.
"""
import contextlib
import json
import signal
import time

from harness import (TIELINE, TOPOLOGY_HEADER, Kafka, create_reading, get_view, run_reproduction, run_tieline, start_cluster, start_process,
                     wait_until)

ROWS = ["A,Ta,Sa,Ra,site-a,250", "B0,Tb,Sb,Rb,site-b,250", "B1,Tb,Sb,Rb,site-b,250"]
READ_COUNT = 30


def main() -> tuple[bool, str]:
    with start_cluster(ROWS) as cluster, contextlib.ExitStack() as stack:
        url, log_file = cluster.get_url("site-a"), cluster.work_directory / "sources.log"
        topology_file = cluster.work_directory / "changed.csv"
        topology_file.write_text(TOPOLOGY_HEADER.strip() + ",report_interval_s\n" + "".join(row + ",0\n" for row in ROWS)
                                 + "M,T,Sa,Ra,site-a,250,900\n")
        run_tieline("topology", "apply", topology_file, "--url", url)
        kafka = Kafka(cluster.work_directory / "kafka", stack)
        kafka.call_driver("create_topic", "readings", 2)
        sources = [stack.enter_context(start_process(
            [TIELINE, "source", "kafka", "--url", url, "--bootstrap-servers", kafka.address, "--topic", "readings",
             "--partitions", partition], log_file)) for partition in (0, 1)]

        def send_reading(partition: int, meter_id: str, power_w: int) -> None:
            kafka.call_driver("send_unkeyed_records", "readings", partition, json.dumps(create_reading(meter_id, power_w)))

        def read_power(address: str) -> int | None:
            """Returns None for a view that is not fresh."""
            for partition, meter_id in ((0, "A"), (0, "B0"), (1, "B1")):
                send_reading(partition, meter_id, 1)
            time.sleep(0.25)
            view = get_view(url, address)
            return view["value"]["power_w"] if view["status"] == "fresh" else None

        def count_reads(expected_power_w: int | None) -> int:
            return [read_power("transformer/T") for _ in range(15 + READ_COUNT)][15:].count(expected_power_w)

        wait_until(lambda: read_power("transformer/Tb") == 2, 90, "transformer/Tb is fresh")
        send_reading(0, "M", 1000)
        wait_until(lambda: read_power("transformer/T") == 1000, 60, "transformer/T is fresh")
        cluster.signal_site("site-b", signal.SIGSTOP)
        stack.callback(cluster.signal_site, "site-b", signal.SIGCONT)
        counts = {"fresh with the former value": count_reads(1000)}
        sources[1].send_signal(signal.SIGSTOP)
        send_reading(1, "M", 300_000)
        counts["not fresh"] = count_reads(None)
        sources[1].send_signal(signal.SIGCONT)
        for _ in range(8):
            read_power("transformer/T")
        send_reading(1, "M", 500_000)
        counts["fresh with the new value"] = count_reads(500_000)
        print(log_file.read_text())
    return min(counts.values()) < READ_COUNT - 3, f"of {READ_COUNT} reads each: {counts}"


if __name__ == "__main__":
    run_reproduction(main)
