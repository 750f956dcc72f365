#!/usr/bin/env python3
"""A default Java writer that closes while `topology apply` moves its meter leaves a lost feed, and stale views, for ever.

60 unnamed writers each save a last gasp of one meter. They close cleanly, 100 ms apart, while the meters move to the other
site. No node fails, and the client stays open. No feed may remain. --control closes them after the move.
"""
import os
import subprocess
import time

from harness import Cluster, SetupError, log_message, run_main

WRITER_COUNT = 60


def create_rows(transformer: str, site: str) -> list[tuple]:
    return [("A", "Ta", "Sa", "R1", "a", 100), ("B", "Tb", "Sb", "R1", "b", 100),
            *((f"M{index}", transformer, f"S{site}", "R1", site, 100) for index in range(WRITER_COUNT))]


def run_test(is_control: bool) -> str | None:
    with Cluster(create_rows("Ta", "a"), nodes_per_site=3) as cluster:
        jdk = cluster.run_command("--print-jdk").stdout.strip()
        source = os.path.join(os.path.dirname(os.path.abspath(__file__)), "ClosingWriters.java")
        client = subprocess.Popen([f"{jdk}/bin/java", "--enable-native-access=ALL-UNNAMED", "-XX:TieredStopAtLevel=1", "-cp", "tieline-cli/target/lib/*",
                                   source, cluster.get_url(), str(WRITER_COUNT), "100"],
                                  stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, bufsize=0)
        try:
            if client.stdout.readline().strip() != b"ready":
                raise SetupError("the Java client did not save its readings")
            time.sleep(1)
            if not is_control:
                client.stdin.write(b"\n")
            cluster.run_admin("topology", "apply", cluster.write_topology(create_rows("Tb", "b")))
            if is_control:
                time.sleep(3)
                client.stdin.write(b"\n")
            if client.stdout.readline().strip() != b"closed":
                raise SetupError("the Java client did not close its writers")
            time.sleep(20)
            feeds = cluster.get_json("/v1/feeds")["feeds"]
            view = cluster.get_view("transformer/Tb")
        finally:
            client.kill()
            client.wait()
        log_message(f"feeds={feeds[:2]}")
        log_message({key: view[key] for key in ("status", "reason", "degraded_reason", "age_ms", "feed_age_ms")},
                    f"unreachable_meter_count={view['value']['unreachable_meter_count']}")
        if feeds:
            return f"{len(feeds)} feeds of closed writers remain after 20 s; transformer/Tb is {view['status']}"
    return None


if __name__ == "__main__":
    run_main(run_test)
