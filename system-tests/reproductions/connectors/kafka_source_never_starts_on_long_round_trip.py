#!/usr/bin/env python3
"""A Kafka source must read records even if its connection set-up takes over 3 s.

A proxy adds a round trip of ROUND_TRIP_MS (default 650, a satellite link) between the source and its broker.
Expected: the record is saved within 75 s. --control uses 80 ms. --sasl adds a SASL/PLAIN login, and defaults to 350 ms.
"""
import contextlib
import os
import sys
import time

from harness import (IS_CONTROL, TIELINE, Kafka, create_reading, get_field, run_reproduction, start_cluster,
                     start_process, wait_until)

USES_SASL = "--sasl" in sys.argv
ROUND_TRIP_MS = 80 if IS_CONTROL else int(os.environ.get("ROUND_TRIP_MS", 350 if USES_SASL else 650))
LOGIN_MODULE = "org.apache.kafka.common.security.plain.PlainLoginModule required"
BROKER_SASL_SETTINGS = f"""listener.security.protocol.map=PLAINTEXT:PLAINTEXT,PROXIED:SASL_PLAINTEXT,CONTROLLER:PLAINTEXT
sasl.enabled.mechanisms=PLAIN
listener.name.proxied.plain.sasl.jaas.config={LOGIN_MODULE} user_test="test";
"""
CLIENT_SASL_SETTINGS = f"""security.protocol=SASL_PLAINTEXT
sasl.mechanism=PLAIN
sasl.jaas.config={LOGIN_MODULE} username="test" password="test";
"""


def main() -> tuple[bool, str]:
    with start_cluster(["M1,T1,S1,R1,site-a,250"]) as cluster, contextlib.ExitStack() as stack:
        url, log_file = cluster.get_url(), cluster.work_directory / "source.log"
        kafka = Kafka(cluster.work_directory / "kafka", stack, BROKER_SASL_SETTINGS if USES_SASL else "")
        configuration_file = cluster.work_directory / "client.properties"
        configuration_file.write_text(CLIENT_SASL_SETTINGS if USES_SASL else "")
        kafka.call_driver("create_topic", "readings", 1)
        kafka.send_records("readings", [(0, create_reading("M1", 1000))])
        kafka.proxies[0].round_trip_ms = ROUND_TRIP_MS
        start_s = time.monotonic()
        source = stack.enter_context(start_process([TIELINE, "source", "kafka", "--url", url, "--topic", "readings",
                                                    "--bootstrap-servers", kafka.proxied_address,
                                                    "--kafka-config", configuration_file], log_file))
        is_saved = wait_until(lambda: get_field(url, "transformer/T1", "reading_count"), 75)
        print(f"source log: {log_file.read_text()[-900:]!r}")
        return not is_saved, (f"round_trip_ms={ROUND_TRIP_MS} is_saved={is_saved} elapsed_s={time.monotonic() - start_s:.0f} "
                              f"exit_status={source.poll()} connection_count={len(kafka.proxies[0].connections) // 2}")


if __name__ == "__main__":
    run_reproduction(main)
