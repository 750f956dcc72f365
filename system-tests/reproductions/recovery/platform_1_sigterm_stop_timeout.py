#!/usr/bin/env python3
"""OPS-5: 10 s after SIGTERM a node drops a request whose body is still arriving, and exits with 1. The documented limit is 120 s.

--control sends the rest of the body 3 s after the signal instead of 13 s.
"""
import socket
import time
from harness import run_scenario


def run_test(cluster, is_control):
    cluster.create("a", 1)
    node = cluster.nodes["a1"]
    body = b"meter_id,timestamp_ms,power_w\nMa00,%d,5\n" % (time.time() * 1000)
    with socket.create_connection(("127.0.0.1", node.http_port), 20) as connection:
        connection.sendall(b"POST /v1/readings HTTP/1.1\r\nHost: localhost\r\nContent-Type: text/csv\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body[:10]))
        time.sleep(1)
        node.process.terminate()
        time.sleep(3 if is_control else 13)
        try:
            connection.sendall(body[10:])
            response = connection.recv(12)
        except OSError:
            response = b""
    exit_code = node.process.wait(30)
    return [] if response and exit_code == 0 else [f"expected a response and exit code 0, got the response {response!r} and exit code {exit_code}"]


run_scenario(run_test)
