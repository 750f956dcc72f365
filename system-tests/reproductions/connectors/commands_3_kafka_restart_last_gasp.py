#!/usr/bin/env python3
"""RULE-1, P7: last gasps that wait in Kafka during a restart of the source block a rule indefinitely.

Six of ten meters send a last gasp while the source is down for 8 s. The other four then exceed the threshold.
Expected: the rule sheds within 20 s. --control sends the last gasps before the restart.
"""
import contextlib
import time

from harness import (IS_CONTROL, TIELINE, Kafka, create_reading, run_reproduction, run_tieline, send_request, start_cluster, start_process,
                     wait_until)

RULES = "rules:\n  - {name: overload, view: transformer/T1, shed_above: 100000, restore_below: 50000, hold_ms: 1000}\n"


def main():
    with start_cluster([f"M{n},T1,S1,R1,site-a,250" for n in range(10)]) as cluster, contextlib.ExitStack() as stack:
        url, log_file = cluster.get_url(), cluster.work_directory / "source.log"
        (cluster.work_directory / "rules.yaml").write_text(RULES)
        run_tieline("rules", "apply", cluster.work_directory / "rules.yaml", "--url", url)
        kafka = Kafka(cluster.work_directory / "kafka", stack)
        kafka.call_driver("create_topic", "readings", 1)
        command = [TIELINE, "source", "kafka", "--url", url, "--topic", "readings", "--bootstrap-servers", kafka.address]

        def publish_readings(meters, power_w, voltage_mv=230000):
            kafka.send_records("readings", [(0, [create_reading(f"M{n}", power_w, voltage_mv=voltage_mv) for n in meters])])
            time.sleep(1)
            return send_request(f"{url}/v1/rules")[1]["rules"][0]

        with start_process(command, log_file) as source:
            wait_until(lambda: publish_readings(range(10), 1000)["held_source_count"] == 0, 60, "all meters are live")
            for _ in range(3):
                publish_readings(range(10), 1000)
            if IS_CONTROL:
                publish_readings(range(6), 0, 0)
            source.terminate()
            source.wait()
        if not IS_CONTROL:
            publish_readings(range(6), 0, 0)
        time.sleep(7)
        stack.enter_context(start_process(command, log_file))
        for _ in range(12):
            publish_readings(range(6, 10), 1000)
        has_shed = wait_until(lambda: publish_readings(range(6, 10), 100000)["state"] == "shed", 20)
        rule = publish_readings(range(6, 10), 100000)
        return not has_shed, " ".join(f"{key}={rule[key]}" for key in ("state", "phase", "reason", "value", "held_source_count"))


if __name__ == "__main__":
    run_reproduction(main)
