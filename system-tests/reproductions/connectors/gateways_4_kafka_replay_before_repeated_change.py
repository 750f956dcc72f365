#!/usr/bin/env python3
"""The Kafka replay discards acknowledged readings of a meter that the lost site added during its cut (KAFKA-3, SITE-3).

site-a is cut off, adds meter N, saves ten of its readings and is destroyed. The operator follows docs/site-loss.md: takes
the site over, and at once repeats the change. Expected: N has ten readings. --control adds N before the cut.
"""
import contextlib
import signal
import time

from harness import (IS_CONTROL, TIELINE, TOPOLOGY_HEADER, Kafka, create_reading, get_field, run_reproduction, run_tieline, start_cluster,
                     start_process, wait_until)


def main():
    rows = [f"{name.upper()},T{name},S{name},R{name},site-{name},250" for name in "ab"]
    with start_cluster(rows) as cluster, contextlib.ExitStack() as stack:
        url_a, url_b, log_file = cluster.get_url("site-a"), cluster.get_url("site-b"), cluster.work_directory / "source.log"
        topology_file = cluster.work_directory / "changed.csv"
        topology_file.write_text(TOPOLOGY_HEADER + "".join(row + "\n" for row in [*rows, "N,Ta,Sa,Ra,site-a,250"]))
        kafka = Kafka(cluster.work_directory / "kafka", stack)
        kafka.call_driver("create_topic", "readings", 1)
        stack.enter_context(start_process(
            [TIELINE, "source", "kafka", "--url", url_a, "--topic", "readings", "--bootstrap-servers", kafka.address], log_file))

        def apply_topology(url):
            result = run_tieline("topology", "apply", topology_file, "--url", url, check=False)
            print(f"topology apply: exit_code={result.returncode} {result.stdout}{result.stderr}")
            return result.returncode == 0

        kafka.send_records("readings", [(0, create_reading("A", 1000))])
        wait_until(lambda: get_field(url_a, "meter/A", "reading_count") == 1, 90, "the source saves a reading")
        if IS_CONTROL:
            apply_topology(url_a)
        time.sleep(10)
        run_tieline("local", "partition", "--directory", cluster.directory, "--block=site-a:site-b", "--block=site-b:site-a")
        time.sleep(4)
        if not IS_CONTROL:
            apply_topology(url_a)
        kafka.send_records("readings", [(0, create_reading("N", 1000, sequence=sequence)) for sequence in range(10)])
        wait_until(lambda: get_field(url_a, "meter/N", "reading_count") == 10, 30, "site-a saves the readings of N")
        time.sleep(2)
        cluster.signal_site("site-a", signal.SIGKILL)
        time.sleep(3)
        print(run_tieline("cluster", "take-over-site", "site-a", "--confirm", "--url", url_b).stdout)
        wait_until(lambda: apply_topology(url_b), 60, "the change is repeated")
        is_complete = wait_until(lambda: get_field(url_b, "meter/N", "reading_count") == 10, 20)
        print(*log_file.read_text().splitlines()[-3:], sep="\n")
        return not is_complete, f"reading_count={get_field(url_b, 'meter/N', 'reading_count')} of 10"


if __name__ == "__main__":
    run_reproduction(main)
