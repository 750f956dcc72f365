"""The link task, with fake sockets."""

import asyncio
import contextlib
import json
import unittest
from unittest import mock

from tieline import Client

TIMEOUT_S = 10


class FakeSocket:
    def __init__(self):
        self.sent_messages = asyncio.Queue()
        self.sent_lengths = []
        self.frames = []
        self.closed = asyncio.Event()

    async def send(self, text):
        frame = json.loads(text)
        self.sent_lengths.append(len(text))
        for message in frame if isinstance(frame, list) else [frame]:
            self.sent_messages.put_nowait(message)

    async def recv(self):
        await asyncio.sleep(0.01)
        frame = self.frames.pop(0) if self.frames else []
        if isinstance(frame, Exception):
            raise frame
        return json.dumps(frame)

    async def wait_for_subscribe(self):
        while (message := await self.sent_messages.get())["type"] != "subscribe":
            pass
        return message


def create_row_frame(link_id, version):
    return [{"type": "link", "id": link_id, "group": "g"},
            {"type": "row", "id": link_id, "version": version, "degraded": False, "value": {}}]


class LinkTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self):
        self.sockets = asyncio.Queue()
        self.ignores_cancellation = False
        self.enterContext(mock.patch("tieline.client.Transport.connect_socket", self.connect_socket))
        self.client = await self.enterAsyncContext(Client("http://127.0.0.1"))

    @contextlib.asynccontextmanager
    async def connect_socket(self, url):
        socket = FakeSocket()
        self.sockets.put_nowait(socket)
        if self.ignores_cancellation:
            self.ignores_cancellation = False
            with contextlib.suppress(asyncio.CancelledError):
                await asyncio.Event().wait()
        try:
            yield socket
        finally:
            socket.closed.set()

    async def test_ends_a_connection_whose_handshake_ignored_the_cancellation(self):
        self.ignores_cancellation = True
        async with asyncio.timeout(TIMEOUT_S):
            first_subscription = self.client.subscribe("region/R1")
            first_socket = await self.sockets.get()
            self.client.unsubscribe(first_subscription)
            subscription = self.client.subscribe("region/R1")
            second_socket = await self.sockets.get()
            second_socket.frames.append(create_row_frame(subscription.link_id, 7))
            self.assertEqual((await subscription.wait_for_change()).version, 7)
            first_socket.frames.append(create_row_frame(subscription.link_id, 6))
            second_socket.frames += [[], [], [], create_row_frame(subscription.link_id, 8)]
            self.assertEqual((await subscription.wait_for_change()).version, 8)
            await first_socket.closed.wait()

    async def test_keeps_the_copy_and_retries_a_refused_resume(self):
        async with asyncio.timeout(TIMEOUT_S):
            subscription = self.client.subscribe("region/R1")
            (await self.sockets.get()).frames += [create_row_frame(1, 7), ConnectionResetError()]
            socket = await self.sockets.get()
            await socket.wait_for_subscribe()
            socket.frames.append([{"type": "error", "id": 1, "message": "no memory"}])
            view = await subscription.wait_for_change()
            self.assertEqual((view.version, view.status, view.reason), (7, "stale", "no memory"))
            self.assertEqual((await socket.wait_for_subscribe())["version"], 7)
            socket.frames.append([{"type": "link", "id": 1, "group": "g"}])
            self.assertEqual((await subscription.wait_for_change()).reason, "owner_unreachable")

    async def test_retries_refused_subscriptions_in_few_frames(self):
        async with asyncio.timeout(TIMEOUT_S):
            link_ids = [self.client.subscribe(f"meter/M{index}").link_id for index in range(3000)]
            socket = await self.sockets.get()
            self.assertCountEqual([(await socket.wait_for_subscribe())["id"] for _ in link_ids], link_ids)
            socket.sent_lengths.clear()
            socket.frames.append([{"type": "error", "id": link_id, "message": "no memory"} for link_id in link_ids])
            self.assertCountEqual([(await socket.wait_for_subscribe())["id"] for _ in link_ids], link_ids)
            self.assertLess(len(socket.sent_lengths), 10)
            self.assertLess(max(socket.sent_lengths), 64 << 10)

    async def test_reconnects_after_an_end_of_file(self):
        async with asyncio.timeout(TIMEOUT_S):
            self.client.subscribe("region/R1")
            (await self.sockets.get()).frames.append(EOFError())
            self.assertEqual((await (await self.sockets.get()).wait_for_subscribe())["view"], "region/R1")
