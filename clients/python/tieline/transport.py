"""HTTP requests and WebSocket connections that keep the token out of URLs, logs and clear text."""

import http.client
import inspect
import ipaddress
import json
import logging
import ssl
import urllib.parse
import urllib.request
from typing import Any

import websockets

CONNECT_TIMEOUT_S = 2.0
REQUEST_TIMEOUT_S = 10.0
POLL_MARGIN_S = 6.0


class TielineError(Exception):
    """A node refused a request."""


class UnavailableError(TielineError, OSError):
    """A node, or a proxy in front of it, could not serve a request. Resending is safe."""


def is_loopback(url: str) -> bool:
    host = urllib.parse.urlsplit(url).hostname or ""
    try:
        return host == "localhost" or ipaddress.ip_address(host).is_loopback
    except ValueError:
        return False


class ConnectWithoutRedirects(getattr(websockets, "connect")):  # type: ignore[misc]
    """Refuses redirects, which would send the token to another host. Each method serves one websockets API."""

    def handle_redirect(self, uri: str) -> None:
        raise UnavailableError("the WebSocket handshake was redirected; expected the URL of a node")

    def process_redirect(self, exception: Exception) -> Exception:
        return exception


class Transport:
    """Connects to nodes with one token and certificate authority."""

    def __init__(self, token: str | None, ca_file: str | None) -> None:
        token = token.strip() if token else None
        # http.client would quote an invalid header value in its exception.
        if token and not (token.isascii() and token.isprintable()):
            raise ValueError("token must consist of printable ASCII characters")
        self._headers = {"Authorization": f"Bearer {token}"} if token else {}
        self._tls = ssl.create_default_context(cafile=ca_file)
        # At the level DEBUG, websockets logs request headers. An unregistered logger keeps its level.
        self._socket_logger = logging.Logger(__name__, logging.INFO)
        self._socket_logger.parent = logging.getLogger(__name__)

    def check_url(self, url: str) -> None:
        parts = urllib.parse.urlsplit(url) if isinstance(url, str) else None
        if parts is None or parts.scheme not in ("http", "https") or not parts.hostname:
            raise ValueError(f"each of urls must start with http:// or https:// and a host, got {url!r}")
        if self._headers and parts.scheme == "http" and not is_loopback(url):
            raise ValueError(f"a token requires https:// unless the host is loopback, got {url!r}")

    def send_request(self, url: str, body: bytes | None, reply_member: str, wait_s: float = 0) -> Any:
        """Sends a POST, or a GET without body, and returns the reply if it has reply_member.

        wait_s is the time for which the node may hold the reply.
        Raises OSError if another node may succeed, otherwise TielineError.
        """
        # Without further handlers, the opener follows no redirect and returns responses of any status.
        opener = urllib.request.OpenerDirector()
        opener.add_handler(urllib.request.HTTPHandler())
        opener.add_handler(urllib.request.HTTPSHandler(context=self._tls))
        if not is_loopback(url):
            opener.add_handler(urllib.request.ProxyHandler())
        request = urllib.request.Request(url, body, {"Content-Type": "application/json", **self._headers})
        try:
            with opener.open(request, timeout=max(REQUEST_TIMEOUT_S, wait_s + POLL_MARGIN_S)) as response:
                status, content = response.status, response.read()
        except http.client.HTTPException as error:
            raise UnavailableError(f"{url} sent an invalid HTTP response: {error!r}") from error
        try:
            reply = dict(json.loads(content))
        except (ValueError, TypeError):
            reply = {}
        if reply_member in reply:
            return reply
        message = reply.get("detail") or f"{url} answered with status {status} and no Tieline reply"
        refused = 400 <= status < 500 and status not in (408, 429)
        raise TielineError(message) if refused else UnavailableError(message)

    def connect_socket(self, url: str) -> Any:
        """Returns an asynchronous context manager for the WebSocket of the node at url."""
        parameters = inspect.signature(ConnectWithoutRedirects).parameters
        header_option = "additional_headers" if "additional_headers" in parameters else "extra_headers"
        options: dict[str, object] = {header_option: self._headers}
        if "proxy" in parameters and is_loopback(url):
            options["proxy"] = None
        parts = urllib.parse.urlsplit(f"{url}/v1/links")
        return ConnectWithoutRedirects(
            parts._replace(scheme=parts.scheme.replace("http", "ws")).geturl(),
            ssl=self._tls if parts.scheme == "https" else None,
            logger=self._socket_logger,
            open_timeout=CONNECT_TIMEOUT_S,
            close_timeout=0,
            # Heartbeats show a failure sooner, and on a slow link a ping would time out behind the subscriptions.
            ping_interval=None,
            max_size=None,
            **options,
        )
