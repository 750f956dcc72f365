#!/usr/bin/env python3
"""FRESH-8, FEED-2: one HTTP gateway whose round trip exceeds its 200 ms schedule is taken for two processes and renamed.

The gateway sends each reading once, and passes the newest token whose earlier readings are all acknowledged or in the request.
Its first two requests have no token, because no reply has arrived (--control waits for the first reply), so it has two writer ids.
"""
import threading
import time
import urllib.parse

from harness import Cluster, get_unix_ms, log_message, run_main, send_request

METER_COUNT = 40
REQUESTS_PER_PERIOD = 20


class PipelinedGateway:
    def __init__(self, url, awaits_first_reply):
        self.url, self.awaits_first_reply = url, awaits_first_reply
        self.one_way_delay_s = 0.13
        self.unacknowledged_numbers, self.tokens, self.dark_meters, self.pending_last_gasps = set(), [], set(), set()
        self.lock = threading.Lock()
        threading.Thread(target=self.run_schedule, daemon=True).start()

    def run_schedule(self):
        if self.awaits_first_reply:
            self.post_readings(-1, [], None)
        start_s = time.monotonic()
        for number in range(600):
            time.sleep(max(0, start_s + number * 0.2 - time.monotonic()))
            readings = []
            for index in set(range(number % REQUESTS_PER_PERIOD, METER_COUNT, REQUESTS_PER_PERIOD)) - self.dark_meters:
                is_dark = index in self.pending_last_gasps
                readings.append({"meter_id": "M%d" % index, "timestamp_ms": get_unix_ms(), "power_w": 0 if is_dark else 1_000, "voltage_mv": 0 if is_dark else 230_000})
                if is_dark:
                    self.dark_meters.add(index)
            with self.lock:
                token = next((token for token, numbers in reversed(self.tokens) if not numbers & self.unacknowledged_numbers), None)
                self.unacknowledged_numbers.add(number)
            threading.Thread(target=self.post_readings, args=(number, readings, token), daemon=True).start()

    def post_readings(self, number, readings, token):
        parameters = dict(feed="gateway-1", **({"feed_token": token} if token else {}))
        for _ in range(20):
            time.sleep(self.one_way_delay_s)
            status, reply = send_request(self.url, "/v1/readings?" + urllib.parse.urlencode(parameters), "POST", readings)
            time.sleep(self.one_way_delay_s)
            if status == 200:
                with self.lock:
                    self.unacknowledged_numbers.discard(number)
                    self.tokens.append((reply["feed_token"], set(self.unacknowledged_numbers)))
                return


def run_test(is_control):
    with Cluster([("M%d" % index, "T%d" % (index // 10), "S1", "R1", "site-a", "") for index in range(METER_COUNT)]) as cluster:
        for index in range(METER_COUNT):
            send_request(cluster.get_url(), "/v1/readings", "POST", [{"meter_id": "M%d" % index, "timestamp_ms": get_unix_ms(), "power_w": 1_000}])
        gateway = PipelinedGateway(cluster.get_url(), is_control)
        gateway.pending_last_gasps.update(range(5))
        time.sleep(20)
        log_message(cluster.get_json("/v1/feeds"))
        gateway.one_way_delay_s = 0
        time.sleep(10)
        feeds = cluster.get_json("/v1/feeds")["feeds"]
        region = cluster.get_view("region/R1")
        log_message(feeds, region)
        result = ({feed["name"]: feed["state"] for feed in feeds}, region["status"] == "stale")
        return None if result == ({"gateway-1": "live"}, False) else "expected one live feed and a region that is not stale, got %s and %s" % (result[0], region["status"])


run_main(run_test)
