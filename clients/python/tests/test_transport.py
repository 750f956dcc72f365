"""Tokens and failover, against mock nodes on loopback."""

import asyncio
import http.server
import json
import logging
import socket
import threading
import unittest
from unittest import mock

from tieline import Client, IngestResult, TielineError

TOKEN = "secret-token"
SAVED = json.dumps({"saved_count": 1, "duplicate_count": 0, "errors": []})
RETRY = json.dumps({"saved_count": 0, "duplicate_count": 0, "errors": [{"index": 0, "result": "retry"}]})
PROXY_PAGE = "<html>502 Bad Gateway</html>"


class MockNode(http.server.ThreadingHTTPServer):
    request_queue_size = 128

    def __init__(self, status, body, headers):
        super().__init__(("127.0.0.1", 0), MockHandler)
        self.response, self.requests, self.url = (status, body, headers), [], f"http://127.0.0.1:{self.server_port}"
        self.polls_may_end = threading.Event()
        self.polls_may_end.set()


class MockHandler(http.server.BaseHTTPRequestHandler):
    server: MockNode
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.requests.append((self.path, self.headers.get("Authorization")))
        if "wait_ms" in self.path:
            self.server.polls_may_end.wait()
        status, body, headers = self.server.response
        self.send_response(status)
        for name, value in {"Content-Length": str(len(body)), "Connection": "close", **headers}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body.encode())

    do_POST = do_GET

    def log_message(self, *arguments):
        pass


class TransportTest(unittest.IsolatedAsyncioTestCase):
    def start_node(self, status, body="", **headers):
        node = MockNode(status, body, headers)
        threading.Thread(target=node.serve_forever, args=(0.01,), daemon=True).start()
        self.addCleanup(node.server_close)
        self.addCleanup(node.shutdown)
        return node

    async def wait_for_requests(self, node, count):
        async with asyncio.timeout(30):
            while len(node.requests) < count:
                await asyncio.sleep(0.01)

    async def test_token_is_in_a_header_and_in_no_url_or_log(self):
        node = self.start_node(502, PROXY_PAGE)
        with self.assertLogs(level=logging.DEBUG) as logs:
            async with Client(node.url, token=TOKEN) as client:
                client.subscribe("region/R1")
                await self.wait_for_requests(node, 2)
        self.assertEqual(node.requests[0], ("/v1/links", f"Bearer {TOKEN}"))
        self.assertNotIn(TOKEN, "".join(logs.output))

    async def test_follower_moves_to_a_node_that_reaches_more_sites(self):
        def start_event_node(cursor, unreachable_sites):
            page = {"events": [], "next_cursor": cursor, "has_more": False, "gap": False}
            return self.start_node(200, json.dumps({**page, "unreachable_sites": unreachable_sites}))

        nodes = [start_event_node("isolated", ["a", "b"]), self.start_node(502, PROXY_PAGE)]
        nodes.append(start_event_node("connected", ["b"]))
        async with asyncio.timeout(30), Client([node.url for node in nodes]) as client:
            pages = client.follow_events()
            while (await anext(pages)).next_cursor != "connected":
                pass
            for _ in range(20):
                self.assertEqual((await anext(pages)).next_cursor, "connected")

    async def test_waiting_followers_block_no_post_and_no_link(self):
        page = {"events": [], "next_cursor": "1", "has_more": False, "gap": False, "unreachable_sites": []}
        node = self.start_node(200, json.dumps({**page, **json.loads(SAVED)}))
        node.polls_may_end.clear()
        self.enterContext(mock.patch("tieline.transport.REQUEST_TIMEOUT_S", 60))
        follower_count = 100
        async with Client(node.url.replace("127.0.0.1", "localhost")) as client:
            followers = asyncio.gather(*(anext(client.follow_events()) for _ in range(follower_count)))
            try:
                await self.wait_for_requests(node, follower_count)
                self.assertEqual((await client.post_events("readings", [{}])).saved_count, 1)
                client.subscribe("region/R1")
                await self.wait_for_requests(node, follower_count + 2)
                self.assertEqual(node.requests[-1][0], "/v1/links")
            finally:
                node.polls_may_end.set()
                await followers

    async def test_long_poll_outlasts_the_request_timeout(self) -> None:
        page = {"events": [], "next_cursor": "1", "has_more": False, "gap": False, "unreachable_sites": []}
        node = self.start_node(200, json.dumps(page))
        node.polls_may_end.clear()
        self.enterContext(mock.patch("tieline.transport.REQUEST_TIMEOUT_S", 0.05))
        asyncio.get_running_loop().call_later(0.3, node.polls_may_end.set)
        async with Client(node.url) as client:
            self.assertEqual((await client.read_events(wait_ms=30_000)).next_cursor, "1")

    async def test_token_follows_no_redirect(self):
        other = self.start_node(200, SAVED)
        for scheme in ("http", "ws"):
            node = self.start_node(302, Location=other.url.replace("http", scheme) + "/")
            with self.assertLogs():
                async with Client(node.url, token=TOKEN) as client:
                    client.subscribe("region/R1")
                    await self.wait_for_requests(node, 2)
                    with self.assertRaisesRegex(TielineError, "302"):
                        await client.post_events("readings", [{}])
        self.assertEqual(other.requests, [])

    def test_token_requires_tls_except_on_loopback(self):
        # The constructor opens no connection.
        for url in ("http://node.invalid", "http://127.0.0.1.invalid", "HTTP://192.0.2.1"):
            with self.assertRaisesRegex(ValueError, "requires https"):
                Client("http://localhost", url, token=TOKEN)
        Client("https://node.invalid", "http://localhost:1", "http://[::1]:1", "http://127.0.0.2", token=TOKEN)

    def test_invalid_arguments_are_named_without_the_token(self):
        with self.assertRaisesRegex(ValueError, "^token must consist of printable ASCII characters$"):
            Client("http://localhost", token=f"{TOKEN}\nsecond line")
        for urls in ([], "localhost:7480", [7480]):
            with self.assertRaisesRegex(ValueError, "urls must"):
                Client(urls)  # type: ignore[arg-type]

    async def test_post_fails_over_through_a_list_of_urls(self):
        closed = self.enterContext(socket.socket())
        closed.bind(("127.0.0.1", 0))
        proxy = self.start_node(502, PROXY_PAGE)
        starting = self.start_node(503, json.dumps({"detail": "not ready"}))
        healthy = self.start_node(200, SAVED)
        client = Client([f"http://127.0.0.1:{closed.getsockname()[1]}", proxy.url, starting.url, healthy.url])
        for _ in range(2):
            self.assertEqual(await client.post_events("readings", [{}]), IngestResult(1, 0, []))
        self.assertEqual([len(node.requests) for node in (proxy, starting, healthy)], [1, 1, 2])

    async def test_resend_after_retry_goes_to_the_next_node(self):
        client = Client(self.start_node(503, RETRY).url, self.start_node(200, SAVED).url)
        self.assertEqual([(await client.post_events("readings", [{}])).saved_count for _ in range(3)], [0, 1, 1])

    async def test_proxy_error_is_an_os_error_with_the_status(self):
        with self.assertRaisesRegex(TielineError, "status 502") as raised:
            await Client(self.start_node(502, PROXY_PAGE).url).post_events("readings", [{}])
        self.assertIsInstance(raised.exception, OSError)

    async def test_refusal_is_not_sent_to_another_node(self):
        other = self.start_node(200, SAVED)
        client = Client(self.start_node(401, json.dumps({"detail": "revoked"})).url, other.url)
        with self.assertRaisesRegex(TielineError, "revoked"):
            await client.post_events("readings", [{}])
        self.assertEqual(other.requests, [])
