#!/usr/bin/env python3
"""Last gasps that wait at the broker during a restart of the MQTT source block a rule indefinitely (RULE-1, P7).

Six of ten meters send a last gasp while the source restarts. The other four then exceed the threshold, behind the same,
confirmed feed. Expected: the rule sheds within 20 s. --control sends the last gasps just before the restart.
--kafka uses the Kafka source, and stops it for 10 s.
"""
import contextlib
import sys
import time

from harness import (IS_CONTROL, TIELINE, Kafka, MqttPublisher, allocate_port, create_reading, get_view, run_reproduction, run_tieline,
                     send_request, start_cluster, start_mosquitto, start_process, wait_until)

RULES = "rules:\n  - {name: overload, view: transformer/T1, shed_above: 100000, restore_below: 50000, hold_ms: 1000}\n"


def main():
    with start_cluster([f"M{n},T1,S1,R1,site-a,250" for n in range(10)]) as cluster, contextlib.ExitStack() as stack:
        url, port, log_file = cluster.get_url(), allocate_port(), cluster.work_directory / "source.log"
        (cluster.work_directory / "rules.yaml").write_text(RULES)
        run_tieline("rules", "apply", cluster.work_directory / "rules.yaml", "--url", url)
        if "--kafka" in sys.argv:
            kafka = Kafka(cluster.work_directory / "kafka", stack)
            kafka.call_driver("create_topic", "readings", 1)
            command = [TIELINE, "source", "kafka", "--url", url, "--topic", "readings", "--bootstrap-servers", kafka.address]
        else:
            stack.enter_context(start_mosquitto(cluster.work_directory, port))
            command = [TIELINE, "source", "mqtt", "--url", url, "--topic", "meters/#", "--broker", f"mqtt://127.0.0.1:{port}"]
            kafka, publisher = None, MqttPublisher(port)

        def publish_readings(meters, power_w, voltage_mv=230000):
            readings = [create_reading(f"M{n}", power_w, voltage_mv=voltage_mv) for n in meters]
            if kafka:
                kafka.send_records("readings", [(0, readings)])
            else:
                publisher.publish_json("meters/1", readings)
            time.sleep(1)
            return send_request(f"{url}/v1/rules")[1]["rules"][0]

        with start_process(command, log_file) as source:
            wait_until(lambda: publish_readings(range(10), 1000)["held_source_count"] == 0, 60, "all meters are live")
            if IS_CONTROL:
                publish_readings(range(6), 0, 0)
            source.terminate()
            source.wait()
        if not IS_CONTROL:
            publish_readings(range(6), 0, 0)
        time.sleep(10 if kafka else 0)
        stack.enter_context(start_process(command, log_file))
        for _ in range(12):
            publish_readings(range(6, 10), 1000)
        has_shed = wait_until(lambda: publish_readings(range(6, 10), 100000)["state"] == "shed", 20)
        rule, view = publish_readings(range(6, 10), 100000), get_view(url, "transformer/T1")
        print(run_tieline("feeds", "list", "--url", url).stdout)
        return not has_shed, (" ".join(f"{key}={rule[key]}" for key in ("state", "phase", "reason", "value", "held_source_count"))
                              + f" feed_age_ms={view['feed_age_ms']} deenergized_meter_count={view['value']['deenergized_meter_count']}")


if __name__ == "__main__":
    run_reproduction(main)
