#!/usr/bin/env python3
"""While a crashed Kafka follower freezes the high watermark, the source keeps confirming its feed (KAFKA-2, FRESH-1, B5).

Three brokers with default settings hold one partition. A follower is killed. A gateway goes on publishing with acks=1
(ACKS=all selects the other mode). Expected: from 2 s on, region/R1 shows the new power or is stale, and no outage is listed.
--control kills no broker.
"""
import contextlib
import json
import os
import subprocess
import time

from harness import (IS_CONTROL, TIELINE, Kafka, create_reading, get_view, run_reproduction, send_request, start_cluster, start_process,
                     wait_until)

METER_COUNT = 10
PRODUCER = """
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.StringSerializer;

void main(String[] arguments) {
  Map<String, Object> properties = Map.of("bootstrap.servers", arguments[0], "acks", arguments[1]);
  var producer = new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer());
  for (String line; (line = IO.readln()) != null; ) {
    producer.send(new ProducerRecord<>("readings", line), (metadata, error) -> IO.println(error == null ? "acknowledged" : error));
  }
}
"""


def main():
    with start_cluster([f"M{n},T1,S1,R1,site-a,250" for n in range(METER_COUNT)]) as cluster, contextlib.ExitStack() as stack:
        url, directory = cluster.get_url(), cluster.work_directory
        kafka = Kafka(directory / "kafka", stack, broker_count=3)
        time.sleep(3)
        kafka.call_driver("create_assigned_topic", "readings", "0,1,2")
        stack.enter_context(start_process(
            [TIELINE, "source", "kafka", "--url", url, "--topic", "readings", "--bootstrap-servers", kafka.address], directory / "source.log"))
        (directory / "Gateway.java").write_text(PRODUCER)
        producer = stack.enter_context(start_process([*kafka.java_command, directory / "Gateway.java", kafka.address, os.environ.get("ACKS", "1")],
                                                     directory / "producer.log", stdin=subprocess.PIPE, text=True))

        def send_readings(power_w):
            print(json.dumps([create_reading(f"M{n}", power_w) for n in range(METER_COUNT)]), file=producer.stdin, flush=True)
            time.sleep(0.5)
            return get_view(url, "region/R1")

        wait_until(lambda: all(send_readings(1000)["status"] == "fresh" for _ in range(10)), 90, "region/R1 is fresh")
        if not IS_CONTROL:
            kafka.brokers[2].kill()
        start_time, violation_count, outage_count = time.monotonic(), 0, 0
        while (elapsed_s := time.monotonic() - start_time) < 14:
            view = send_readings(30000)
            unread_count = (directory / "producer.log").read_text().count("acknowledged") * METER_COUNT - view["value"]["reading_count"]
            outage_count = max(outage_count, send_request(f"{url}/v1/queries/outages")[1]["total_count"])
            violation_count += elapsed_s > 2 and view["status"] != "stale" and view["value"]["power_w"] != 30000 * METER_COUNT
            print(f"{elapsed_s + 0.5:.1f} s: status={view['status']} feed_age_ms={view['feed_age_ms']} power_w={view['value']['power_w']}",
                  f"acknowledged_unread_count={unread_count}")
    return violation_count + outage_count > 0, f"{violation_count} reads had the old power and were not stale, outage_count={outage_count}"


if __name__ == "__main__":
    run_reproduction(main)
