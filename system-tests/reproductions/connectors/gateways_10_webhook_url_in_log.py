#!/usr/bin/env python3
"""The node logs a webhook's secret path if the receiver's malformed reply repeats the request line (SEC-6).

Expected: the secret is in no node log. --control answers with status 500 instead.
"""
import json
import pathlib
import socket
import threading

from harness import IS_CONTROL, create_reading, run_reproduction, run_tieline, send_request, start_cluster, wait_until


def answer_requests(listener):
    while True:
        with listener.accept()[0] as connection:
            request_line = connection.recv(65536).split(b"\r\n")[0]
            connection.sendall(b"HTTP/1.1 500 Error\r\nContent-Length: 0\r\n\r\n" if IS_CONTROL else b"unknown command " + request_line + b"\r\n\r\n")


def main():
    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=answer_requests, args=(listener,), daemon=True).start()
    with start_cluster(["M1,T1,S1,R1,site-a,250"]) as cluster:
        url, rule_file, log_file = cluster.get_url(), cluster.work_directory / "rules.yaml", pathlib.Path(cluster.list_nodes()[0]["log_file"])
        rule_file.write_text("rules:\n  - {name: overload, view: transformer/T1, shed_above: 10, restore_below: 5, hold_ms: 0, mode: armed,"
                             f" webhook: 'http://127.0.0.1:{listener.getsockname()[1]}/commands?key=SECRET'}}\n")
        run_tieline("rules", "apply", rule_file, "--url", url)
        send_request(url + "/v1/readings", json.dumps([create_reading("M1", 100)]).encode())
        wait_until(lambda: "did not acknowledge" in log_file.read_text(), 20, "the node logs the failed attempt")
        lines = [line for line in log_file.read_text().splitlines() if "SECRET" in line]
    return bool(lines), f"log lines with the secret: {lines}"


if __name__ == "__main__":
    run_reproduction(main)
