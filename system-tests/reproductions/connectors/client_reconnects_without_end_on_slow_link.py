"""With many subscriptions on a slow link, the TypeScript and Python clients reconnect without end.

The client subscribes to region/R1 and then to 10,000 transformers that do not change, through a proxy that carries
2 Mbit/s in each direction. --python selects that client, which needs `websockets`. With --control the direction to the
node is unlimited, and the direction from it keeps its limit.
"""
import contextlib
import json
import os
import pathlib
import socket
import subprocess
import sys
import threading
import time

from harness import IS_CONTROL, run_reproduction, start_cluster

VIEW_COUNT = int(os.environ.get("VIEW_COUNT", 10_000))
BYTES_PER_SECOND = int(os.environ.get("BYTES_PER_SECOND", 250_000))
DURATION_SECONDS = 45

TYPESCRIPT_READER = """
const [module, url, count, seconds] = process.argv.slice(1);
const client = new (await import(module)).Client(url);
const copies = ["region/R1", ...Array.from({ length: count }, (_, index) => `transformer/T${index}`)].map((view) => client.subscribe(view));
await new Promise((resolve) => setTimeout(resolve, seconds * 1000));
const views = copies.map((copy) => copy.read());
console.log(JSON.stringify({ without_row: views.filter((view) => view.version === null).length,
  stale: views.filter((view) => view.status === "stale").length }));
process.exit(0);
"""
PYTHON_READER = """
import asyncio, json, sys
sys.path.insert(0, sys.argv[1])
from tieline import Client

async def main() -> None:
    async with Client(sys.argv[2]) as client:
        copies = [client.subscribe(view) for view in ["region/R1", *(f"transformer/T{index}" for index in range(int(sys.argv[3])))]]
        await asyncio.sleep(int(sys.argv[4]))
        views = [copy.read() for copy in copies]
        print(json.dumps({"without_row": sum(view.version is None for view in views),
                          "stale": sum(view.status == "stale" for view in views)}))
asyncio.run(main())
"""


class RateLimitingProxy:
    """Limits each connection separately, so that a closed one takes no bandwidth from its successor."""

    def __init__(self, target_port: int) -> None:
        self.target_port, self.connection_count = target_port, 0
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.port = self.listener.getsockname()[1]
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while True:
            client = self.listener.accept()[0]
            target = socket.create_connection(("127.0.0.1", self.target_port))
            self.connection_count += 1
            for arguments in ((client, target, not IS_CONTROL), (target, client, True)):
                arguments[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.copy_bytes, args=arguments, daemon=True).start()

    @staticmethod
    def copy_bytes(origin: socket.socket, destination: socket.socket, is_limited: bool) -> None:
        with contextlib.suppress(OSError):
            while data := origin.recv(4096):
                time.sleep(len(data) / BYTES_PER_SECOND if is_limited else 0)
                destination.sendall(data)
        for connection in (origin, destination):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


def main() -> tuple[bool, str]:
    with start_cluster([f"M{index},T{index},S{index // 50},R1,site-a,50" for index in range(VIEW_COUNT)]) as cluster:
        proxy = RateLimitingProxy(int(cluster.get_url().rsplit(":", 1)[1]))
        if "--python" in sys.argv:
            command = [sys.executable, "-c", PYTHON_READER, "clients/python"]
        else:
            module = pathlib.Path("tieline-grid/src/main/resources/console/tieline.js").resolve()
            command = ["node", "--experimental-websocket", "--input-type=module", "-e", TYPESCRIPT_READER, module.as_uri()]
        reader = subprocess.run([*command, f"http://127.0.0.1:{proxy.port}", str(VIEW_COUNT), str(DURATION_SECONDS)],
                                capture_output=True, text=True, timeout=DURATION_SECONDS + 60)
        if reader.returncode != 0:
            raise RuntimeError(f"the reader exited with {reader.returncode}: {reader.stderr}")
        counts = json.loads(reader.stdout)
    return (counts["without_row"] > 0,
            f"after {DURATION_SECONDS} s and {proxy.connection_count} connections, of {VIEW_COUNT + 1} copies "
            f"{counts['without_row']} have no row and {counts['stale']} are stale")


run_reproduction(main)
