"""Transformers whose load the commands switch, their gateways, and the receiver of those commands."""

import dataclasses
import enum
import http.server
import json
import random
import threading
import time
import urllib.parse

from local_cluster import SITES, Json, get_time_ms, print_log, send_request

RATING_KVA = 10
WATTS_PER_PERCENT = RATING_KVA * 10
METER_COUNT = 6

# The first meter of a transformer has a constant demand. The others share one of these.
FIRST_METER_PERCENT = 40
OTHER_METERS_PERCENTS = (30, 30, 70, 70, 110, 130)

# Three sheds in four take effect within the first time, and the others after the second.
MAX_SHED_DELAY_MS = 2_500
LATE_SHED_DELAY_MS = 14_000


class Switch(enum.Enum):
    """What a shed does. The value is the first meter's load then, in percent of the rating."""

    BREAKER = 0
    LOAD_LIMIT = 1
    SOLAR_HOUSE = -20


@dataclasses.dataclass
class Transformer:
    name: str
    site: str
    switch: Switch
    other_percent: int = OTHER_METERS_PERCENTS[0]
    next_change_ms: int = 0
    shed_ms: int | None = None
    is_dark: bool = False
    # The time, the demand and the load of each round of readings.
    history: list[tuple[int, int, int]] = dataclasses.field(default_factory=list)

    def measure_readings(self, generator: random.Random) -> list[Json]:
        now_ms = get_time_ms()
        if now_ms >= self.next_change_ms:
            self.other_percent = generator.choice(OTHER_METERS_PERCENTS)
            self.next_change_ms = now_ms + generator.randrange(20_000, 45_000)
        shed_ms = self.shed_ms
        is_shed = shed_ms is not None and now_ms >= shed_ms
        was_dark, self.is_dark = self.is_dark, is_shed and self.switch is Switch.BREAKER
        first_w = (self.switch.value if is_shed else FIRST_METER_PERCENT) * WATTS_PER_PERCENT
        other_w = 0 if self.is_dark else self.other_percent * WATTS_PER_PERCENT // (METER_COUNT - 1)
        powers_w = [first_w] + [other_w] * (METER_COUNT - 1)
        self.history.append((now_ms, FIRST_METER_PERCENT + self.other_percent, sum(powers_w) // WATTS_PER_PERCENT))
        if was_dark and self.is_dark:
            return []
        return [
            {"meter_id": f"{self.name}-{index}", "timestamp_ms": now_ms, "power_w": power_w, "voltage_mv": 0 if self.is_dark else 230_000}
            for index, power_w in enumerate(powers_w)
        ]


def create_transformers() -> list[Transformer]:
    return [Transformer(f"T{index}", SITES[index % 2], list(Switch)[index % 3]) for index in range(12)]


def format_topology(transformers: list[Transformer]) -> str:
    return "meter_id,transformer_id,substation_id,region_id,site,rating_kva\n" + "".join(
        f"{transformer.name}-{index},{transformer.name},S-{transformer.site},R1,{transformer.site},{RATING_KVA}\n"
        for transformer in transformers
        for index in range(METER_COUNT)
    )


class Gateway:
    """An HTTP feed that posts every 200 ms. Its meters report once a second."""

    def __init__(self, feed: str, urls: list[str], transformers: list[Transformer], generator: random.Random) -> None:
        self.feed, self.urls, self.transformers, self.generator = feed, urls, transformers, generator
        self.lock = threading.Lock()
        self.pending_readings: dict[tuple[str, int], Json] = {}
        self.token, self.token_request_index, self.url_index = "", -1, 0

    def run_until(self, stopped: threading.Event) -> None:
        request_index = 0
        while not stopped.wait(0.2):
            if request_index % 5 == 0:
                with self.lock:
                    for transformer in self.transformers:
                        for reading in transformer.measure_readings(self.generator):
                            self.pending_readings[reading["meter_id"], reading["timestamp_ms"]] = reading
            if self.token:
                threading.Thread(target=self.post_readings, args=(request_index,), daemon=True).start()
            else:
                self.post_readings(request_index)
            request_index += 1

    def post_readings(self, request_index: int) -> None:
        with self.lock:
            readings, token, url_index = dict(self.pending_readings), self.token, self.url_index
        query = urllib.parse.urlencode({"feed": self.feed} | ({"feed_token": token} if token else {}))
        status, reply = send_request(self.urls[url_index % len(self.urls)], f"/v1/readings?{query}", list(readings.values()), 2)
        with self.lock:
            if status != 200:
                self.url_index = max(self.url_index, url_index + 1)
            if "saved_count" not in reply:
                return
            retried_indexes = {error["index"] for error in reply["errors"] if error["result"] == "retry"}
            for index, key in enumerate(readings):
                if index not in retried_indexes:
                    self.pending_readings.pop(key, None)
            if request_index > self.token_request_index and reply.get("feed_token"):
                self.token, self.token_request_index = reply["feed_token"], request_index


class Receiver:
    """Switches the load as docs/rules.md prescribes. It rejects one attempt in ten, and answers another late."""

    def __init__(self, transformers: list[Transformer], generator: random.Random) -> None:
        self.transformers = {f"transformer/{transformer.name}": transformer for transformer in transformers}
        self.generator = generator
        self.lock = threading.Lock()
        self.commands: dict[str, Json] = {}
        self.sequences: dict[tuple[str, str], int] = {}
        receiver = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                status, delay_s = receiver.execute_command(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
                time.sleep(delay_s)
                try:
                    self.send_response_only(status)
                    self.send_header("Content-Length", "0")
                    self.end_headers()
                except OSError:
                    pass  # The node was killed.

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.url = f"http://127.0.0.1:{server.server_port}/"

    def execute_command(self, command: Json) -> tuple[int, float]:
        """Returns the status of the answer, and its delay in seconds."""
        with self.lock:
            if self.commands.setdefault(command["id"], command) is command:
                print_log("command " + " ".join(str(command[key]) for key in ("action", "view", "rule", "cause", "value", "proven_value", "reason")))
            draw = self.generator.randrange(10)
            if draw == 0 or get_time_ms() > command["expires_unix_ms"]:
                return 503, 0
            key = command["rule"], command["view"]
            if command["sequence"] > self.sequences.get(key, 0):
                self.sequences[key] = command["sequence"]
                transformer = self.transformers[command["view"]]
                if command["action"] == "restore":
                    transformer.shed_ms = None
                elif transformer.shed_ms is None:
                    is_late = self.generator.randrange(4) == 0
                    transformer.shed_ms = get_time_ms() + (LATE_SHED_DELAY_MS if is_late else self.generator.randrange(MAX_SHED_DELAY_MS))
            return 200, 2 if draw == 1 else 0
