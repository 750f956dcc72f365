"""Two sites of three nodes on this machine, used only through their public interfaces."""

import http.client
import json
import pathlib
import subprocess
import time
import urllib.parse
from typing import Any

LAUNCHER = pathlib.Path(__file__).resolve().parents[2] / "bin/tieline"
SITES = ("a", "b")
NO_REPLY = 0

Json = dict[str, Any]


def get_time_ms() -> int:
    return int(time.time() * 1000)


def print_log(text: str) -> None:
    print(f"{get_time_ms()} {text}", flush=True)


def send_request(url: str, path: str, body: object = None, timeout_s: float = 10) -> tuple[int, Json]:
    """Sends a GET, or a POST if `body` is given. Closes the connection and returns NO_REPLY after `timeout_s`."""
    connection = http.client.HTTPConnection(urllib.parse.urlparse(url).netloc, timeout=timeout_s)
    try:
        if body is None:
            connection.request("GET", path)
        else:
            connection.request("POST", path, json.dumps(body), {"Content-Type": "application/json"})
        response = connection.getresponse()
        return response.status, json.loads(response.read())
    except (OSError, ValueError, http.client.HTTPException):
        return NO_REPLY, {}
    finally:
        connection.close()


class LocalCluster:
    def __init__(self, directory: pathlib.Path) -> None:
        self.directory = directory
        self.nodes: dict[str, Json] = {}

    def write_file(self, name: str, text: str) -> str:
        (self.directory / name).write_text(text)
        return str(self.directory / name)

    def run_command(self, *arguments: str) -> None:
        result = subprocess.run([LAUNCHER, *arguments], stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=240)
        if result.returncode != 0:
            raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stdout}{result.stderr}")

    def run_local(self, *arguments: str) -> None:
        self.run_command("local", *arguments, "--directory", str(self.directory / "cluster"))
        self.nodes = {node["name"]: node for node in json.loads((self.directory / "cluster/cluster.json").read_text())["nodes"]}

    def run_admin(self, *arguments: str) -> None:
        self.run_command(*arguments, "--url", ",".join(self.list_urls()))

    def list_urls(self, site: str | None = None) -> list[str]:
        return [node["http_url"] for node in self.nodes.values() if site in (None, node["site"])]
