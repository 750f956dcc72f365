"""Ingest and events over HTTP, and links over the WebSocket."""

import asyncio
import contextlib
import itertools
import json
import logging
import re
import sys
import urllib.parse
from collections import defaultdict, deque
from concurrent.futures import Executor, ThreadPoolExecutor
from dataclasses import dataclass, fields, replace
from typing import Any, AsyncIterator, Iterable, Mapping, Sequence

from websockets.exceptions import WebSocketException

from tieline.events import EventPage
from tieline.subscription import Clock, Proof, Row, Subscription
from tieline.transport import TielineError, Transport

SILENCE_TIMEOUT_S = 1.0
RECONNECT_DELAY_S = 0.1
REFUSAL_RETRY_DELAY_MS = 1000
FOLLOW_WAIT_MS = 4000
FOLLOW_RETRY_DELAY_S = 1.0
MAX_CONCURRENT_REQUEST_COUNT = 32
REQUEST_FRAME_BYTES = 32 << 10
# Per received frame, so that requests neither delay credit nor cause more errors than a node buffers.
MAX_REQUEST_FRAME_COUNT = 4
ROW_MEMBERS = [field.name for field in fields(Row)]


@dataclass(frozen=True)
class IngestResult:
    saved_count: int
    duplicate_count: int
    errors: Sequence[Mapping[str, Any]]
    not_shown_count: int = 0  # Saved events that were not backfill, and did not become the newest of their source.


def _create_event_path(parameters: Mapping[str, str | int | Sequence[str] | None]) -> str:
    values = {
        name: value if isinstance(value, (str, int)) else ",".join(value)
        for name, value in parameters.items()
        if value is not None
    }
    return f"/v1/events?{urllib.parse.urlencode(values)}"


class Client:
    """Reads and writes through any of the given nodes, and moves to the next one when a node fails."""

    def __init__(self, *urls: str | Iterable[str], token: str | None = None, ca_file: str | None = None) -> None:
        """Each of urls is a node's URL or a list of them. With a token, each must be https:// or loopback."""
        self._transport = Transport(token, ca_file)
        self._urls: list[str] = []
        for argument in urls:
            for url in [argument] if isinstance(argument, str) else argument:
                self._transport.check_url(url)
                self._urls.append(url.rstrip("/"))
        if not self._urls:
            raise ValueError("urls must name at least one node")
        self._request_url_index = 0
        # A request blocks its thread, so none uses asyncio's default executor, which resolves the WebSocket's host.
        # Each long poll has a thread of its own, so that it delays no other request. Threads start on demand.
        self._request_executor = ThreadPoolExecutor(MAX_CONCURRENT_REQUEST_COUNT, "tieline-request")
        self._poll_executor = ThreadPoolExecutor(sys.maxsize, "tieline-poll")
        self._clock = Clock()
        self._link_ids = itertools.count(1)
        self._subscriptions: dict[int, Subscription] = {}
        self._requests: deque[tuple[str, int]] = deque()  # message type, link id
        self._retry_times_ms: deque[tuple[float, int]] = deque()  # time, link id
        self._task: asyncio.Task[None] | None = None
        self._cluster_id: str | None = None
        self._stale_after_ms = 1000

    async def __aenter__(self) -> "Client":
        return self

    async def __aexit__(self, *exception: object) -> None:
        self.close()

    def subscribe(self, view: str) -> Subscription:
        """Opens a link to view, such as "region/R1"."""
        subscription = Subscription(next(self._link_ids), view, self._clock)
        self._subscriptions[subscription.link_id] = subscription
        self._requests.append(("subscribe", subscription.link_id))
        self._task = self._task or asyncio.create_task(self._maintain_links())
        return subscription

    def unsubscribe(self, subscription: Subscription) -> None:
        """Ends a link. Its copy stays readable and turns stale."""
        subscription.proof = replace(subscription.proof)
        if self._subscriptions.pop(subscription.link_id, None):
            self._requests.append(("unsubscribe", subscription.link_id))
        if not self._subscriptions:
            self.close()

    def close(self) -> None:
        self._subscriptions.clear()
        if self._task:
            self._task.cancel()
            self._task = None

    async def post_events(self, collection: str, events: Sequence[Mapping[str, object]]) -> IngestResult:
        """Posts events to the first node that answers, and tries each node at most once.

        Resending the events with the result "retry", or all after an OSError, is always safe.
        Set an event's "measured_ms" only from a clock that is known to be correct; the client never sets it.
        """
        path = f"/v1/{urllib.parse.quote(collection, safe='')}"
        reply = await self._send_request(self._request_executor, path, json.dumps(events).encode(), "saved_count")
        # A node that is cut off from the owners answers "retry" for as long as it is used.
        if any(error["result"] == "retry" for error in reply["errors"]):
            self._request_url_index = (self._request_url_index + 1) % len(self._urls)
        return IngestResult(
            reply["saved_count"], reply["duplicate_count"], reply["errors"], reply.get("not_shown_count", 0)
        )

    async def read_events(self, **parameters: str | int | Sequence[str] | None) -> EventPage:
        """Reads one page of the event log. parameters are those of GET /v1/events: None is omitted, a list joined."""
        wait_ms = str(parameters.get("wait_ms") or "")
        executor = self._poll_executor if wait_ms else self._request_executor
        # The node refuses any other value at once.
        wait_s = int(wait_ms) / 1000 if re.fullmatch(r"[0-9]{1,5}", wait_ms) else 0
        reply = await self._send_request(executor, _create_event_path(parameters), None, "events", wait_s)
        return EventPage.parse_reply(reply)

    async def follow_events(self, **parameters: str | int | Sequence[str] | None) -> AsyncIterator[EventPage]:
        """Yields the pages of the event log as it grows; an empty one at least every few seconds while a node answers.

        It retries without end, and raises only a refusal. Store next_cursor, and pass it as cursor to resume later.
        """
        parameters["wait_ms"] = FOLLOW_WAIT_MS
        probe: asyncio.Task[None] | None = None
        probe_numbers = itertools.count()
        try:
            while True:
                try:
                    page = await self.read_events(**parameters)
                except OSError as error:
                    logging.getLogger(__name__).warning("no node returned events: %r", error)
                    await asyncio.sleep(FOLLOW_RETRY_DELAY_S)
                    continue
                parameters["cursor"] = page.next_cursor
                if page.unreachable_sites and len(self._urls) > 1 and (probe is None or probe.done()):
                    path = _create_event_path({**parameters, "wait_ms": 0})
                    probe = asyncio.create_task(self._probe_node(next(probe_numbers), path, page))
                yield page
        finally:
            if probe:
                probe.cancel()

    async def _probe_node(self, probe_number: int, path: str, page: EventPage) -> None:
        """Moves to another node if that reaches more sites than page has. Its timeout delays no page."""
        index = (self._request_url_index + 1 + probe_number % (len(self._urls) - 1)) % len(self._urls)
        with contextlib.suppress(OSError, TielineError):
            reply = await asyncio.get_running_loop().run_in_executor(
                self._poll_executor, self._transport.send_request, self._urls[index] + path, None, "events"
            )
            if len(reply["unreachable_sites"]) < len(page.unreachable_sites):
                self._request_url_index = index

    async def _send_request(
        self, executor: Executor, path: str, body: bytes | None, reply_member: str, wait_s: float = 0
    ) -> Any:
        """Returns the reply of the first node that answers, and tries each node at most once."""
        first_index = index = self._request_url_index
        while True:
            try:
                reply = await asyncio.get_running_loop().run_in_executor(
                    executor, self._transport.send_request, self._urls[index] + path, body, reply_member, wait_s
                )
                # A long poll must not undo a move that happened while it waited.
                if index != first_index:
                    self._request_url_index = index
                return reply
            except OSError:
                index = (index + 1) % len(self._urls)
                if index == first_index:
                    raise

    async def _maintain_links(self) -> None:
        for url in itertools.cycle(self._urls):
            try:
                await self._run_connection(url)
            except (OSError, EOFError, WebSocketException, TielineError) as error:
                logging.getLogger(__name__).warning("link to %s failed: %r", url, error)
            self._check_task()
            for subscription in self._subscriptions.values():
                subscription.proof.reason = "owner_unreachable"
            await asyncio.sleep(RECONNECT_DELAY_S)

    def _check_task(self) -> None:
        """Ends a link task that close has cancelled. A library's timeout can swallow that cancellation."""
        if asyncio.current_task() is not self._task:
            raise asyncio.CancelledError

    async def _run_connection(self, url: str) -> None:
        async with self._transport.connect_socket(url) as socket:
            groups: defaultdict[str, Proof] = defaultdict(Proof)
            replies: list[dict[str, object]] = [{"type": "credit"}]
            self._check_task()
            self._retry_times_ms.clear()
            self._requests = deque(("subscribe", link_id) for link_id in self._subscriptions)
            while True:
                for message in replies:
                    await socket.send(json.dumps({**message, "token_ms": self._clock.read_ms()}))
                while self._retry_times_ms and self._retry_times_ms[0][0] <= self._clock.read_ms():
                    self._requests.append(("subscribe", self._retry_times_ms.popleft()[1]))
                for _ in range(MAX_REQUEST_FRAME_COUNT):
                    if messages := self._pop_request_messages():
                        await socket.send(f"[{','.join(messages)}]")
                async with asyncio.timeout(SILENCE_TIMEOUT_S):
                    frame = await socket.recv()
                self._check_task()
                replies = self._apply_frame(json.loads(frame), groups)

    def _pop_request_messages(self) -> list[str]:
        """Removes the queued requests of one frame, and returns their JSON."""
        messages: list[str] = []
        length = 0
        while self._requests and length < REQUEST_FRAME_BYTES:
            message_type, link_id = self._requests.popleft()
            message: dict[str, object] = {"type": message_type, "id": link_id}
            if subscription := self._subscriptions.get(link_id):
                message["view"] = subscription.view
                if subscription.row:
                    message.update(version=subscription.row.version, history_id=subscription.history_id)
            elif message_type == "subscribe":
                continue
            messages.append(json.dumps(message))
            length += len(messages[-1])
        return messages

    def _apply_frame(self, messages: list[dict[str, Any]], groups: Mapping[str, Proof]) -> list[dict[str, object]]:
        """Applies a whole frame and returns the replies."""
        replies: list[dict[str, object]] = []
        for message in messages:
            subscription = self._subscriptions.get(message.get("id", -1))
            match message["type"]:
                case "hello":
                    self._accept_hello(message)
                case "credit_request":
                    replies.append({"type": "credit", "id": message["id"]})
                case "proof":
                    proof = groups[message["group"]]
                    proof.time_ms, proof.reason = message["time_ms"], message["reason"]
                    proof.has_feeds, proof.feed_time_ms = "feed_time_ms" in message, message.get("feed_time_ms")
                    proof.estimated_unix_ms = message.get("estimated_unix_ms")
                case "link" if subscription:
                    subscription.history_id = message.get("history_id", subscription.history_id)
                    group = message["group"]
                    subscription.proof = replace(subscription.proof) if group is None else groups[group]
                    subscription.stale_after_ms = self._stale_after_ms
                    if group is not None:
                        subscription.refusal = None
                case "row" if subscription:
                    subscription.set_row(Row(**{name: message[name] for name in ROW_MEMBERS if name in message}))
                case "gone" if subscription:
                    subscription.set_row(None, "not_found")
                case "error" if subscription:
                    subscription.set_row(subscription.row, message["message"])
                    self._retry_times_ms.append((self._clock.read_ms() + REFUSAL_RETRY_DELAY_MS, subscription.link_id))
        return replies

    def _accept_hello(self, hello: Mapping[str, Any]) -> None:
        if hello["protocol_version"] != 1:
            raise TielineError(f"unsupported protocol_version {hello['protocol_version']}")
        previous_id, self._cluster_id = self._cluster_id, hello["cluster_id"]
        self._stale_after_ms = hello["stale_after_ms"]
        if previous_id not in (None, self._cluster_id):
            for subscription in self._subscriptions.values():
                subscription.proof = Proof()
                subscription.set_row(None)
            raise TielineError("cluster_id changed, so the held versions are void")
