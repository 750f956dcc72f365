#!/usr/bin/env python3
"""A revoked token's open request for events stays open for up to 30 s, and gets events that occur long after the revocation.

A viewer requests /v1/events with wait_ms=30000, and its token is revoked. An overload starts 20 s later.
Expected: the request ends within 7 s of the revocation, without that event. --control sends the request after the revocation.
"""
import concurrent.futures
import http.client
import json
import ssl
import time
import urllib.parse

from local_cluster import IS_CONTROL, get_time_ms, run_check, wait_until

EVENT_DELAY_S = 20


def main(cluster):
    cluster.start_nodes(("site-a", [1]), node_count=1, options=["--tls"])
    address, security_directory = urllib.parse.urlsplit(cluster.url), cluster.directory / "cluster/security"
    admin_token = (security_directory / "admin.token").read_text().strip()
    viewer_token = cluster.run_command("security", "create-token", "viewer-1", "--role", "viewer", "--directory", security_directory).strip()

    def send_request(path, token, body=None):
        """Returns (HTTP status, reply); the status is 0 if the node closes the connection."""
        context = ssl.create_default_context(cafile=security_directory / "ca.pem")
        connection = http.client.HTTPSConnection(address.hostname, address.port, context=context, timeout=45)
        connection.request("POST" if body else "GET", path, body and json.dumps(body),
                           {"Authorization": f"Bearer {token}", "Content-Type": "application/json"})
        try:
            response = connection.getresponse()
            return response.status, json.load(response)
        except (ConnectionError, ssl.SSLError):
            return 0, {}

    wait_until(lambda: send_request("/v1/events", viewer_token)[0] == 200, 10, "the node accepts the viewer's token")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        def start_poll():
            return executor.submit(send_request, "/v1/events?type=overload_start&wait_ms=30000", viewer_token)

        poll = None if IS_CONTROL else start_poll()
        cluster.run_command("security", "revoke-token", "viewer-1", "--directory", security_directory)
        revocation_unix_ms = get_time_ms()
        wait_until(lambda: send_request("/v1/events", viewer_token)[0] == 401, 7, "the node refuses the revoked token")
        poll = poll or start_poll()
        time.sleep(EVENT_DELAY_S - (get_time_ms() - revocation_unix_ms) / 1000)
        send_request("/v1/readings", admin_token, [{"meter_id": "M1", "timestamp_ms": get_time_ms(), "power_w": 900_000}])
        status, reply = poll.result()
    events = [f"{event['type']} of {event['view']}, {event['unix_ms'] - revocation_unix_ms} ms after the revocation" for event in reply.get("events", [])]
    return bool(events), f"status={status}, events={events}"


if __name__ == "__main__":
    run_check(main)
