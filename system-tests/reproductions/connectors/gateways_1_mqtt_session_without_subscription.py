#!/usr/bin/env python3
"""After a broker restart and one lost CONNACK, the MQTT source confirms its feed but receives no reading (SRC-1, MQTT-1, B5).

The broker restarts without persistence. The source's first new connection is reset before its CONNACK arrives.
Expected: readings that are published after the source has reconnected are saved. --control omits that reset.
"""
import contextlib
import time

from harness import (IS_CONTROL, TIELINE, MqttPublisher, TcpProxy, allocate_port, create_reading, get_view, run_reproduction, run_tieline,
                     send_request, start_cluster, start_mosquitto, start_process, wait_until)

METER_COUNT = 10
ROUND_COUNT = 15


class ResettingProxy(TcpProxy):
    """Closes the next reset_count connections instead of forwarding the target's first reply."""

    reset_count = 0

    def copy_bytes(self, origin, destination, is_from_target):
        if is_from_target and self.reset_count:
            self.reset_count -= 1
            origin.recv(1024)
            self.close_connections([origin, destination])
        else:
            super().copy_bytes(origin, destination, is_from_target)


def main():
    with start_cluster([f"M{n},T1,S1,R1,site-a,250" for n in range(METER_COUNT)]) as cluster, contextlib.ExitStack() as stack:
        url, port, log_file = cluster.get_url(), allocate_port(), cluster.work_directory / "source.log"
        proxy = ResettingProxy(port)

        def publish_readings(power_w):
            MqttPublisher(port).publish_json("meters/1", [create_reading(f"M{n}", power_w) for n in range(METER_COUNT)])
            time.sleep(1)
            return get_view(url, "region/R1")

        with start_mosquitto(cluster.work_directory, port):
            stack.enter_context(start_process(
                [TIELINE, "source", "mqtt", "--url", url, "--topic", "meters/#", "--broker", f"mqtt://127.0.0.1:{proxy.port}"], log_file))
            wait_until(lambda: publish_readings(1000)["status"] == "fresh", 60, "region/R1 is fresh")
            initial_count = publish_readings(1000)["value"]["reading_count"]
            proxy.reset_count = 0 if IS_CONTROL else 1
        stack.enter_context(start_mosquitto(cluster.work_directory, port))
        time.sleep(2)
        for _ in range(ROUND_COUNT):
            view = publish_readings(30000)
            print(f"status={view['status']} feed_age_ms={view['feed_age_ms']} power_w={view['value']['power_w']}")
        print(run_tieline("feeds", "list", "--url", url).stdout, log_file.read_text())
        saved_count = view["value"]["reading_count"] - initial_count
        outage_count = send_request(f"{url}/v1/queries/outages")[1]["total_count"]
        return saved_count != ROUND_COUNT * METER_COUNT, f"saved_count={saved_count} of {ROUND_COUNT * METER_COUNT}, outage_count={outage_count}"


if __name__ == "__main__":
    run_reproduction(main)
