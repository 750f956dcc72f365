#!/usr/bin/env python3
"""FRESH-3, FRESH-1, TOPO-3, QRY-1: a meter that a takeover restores from the change archive loses its feed.

The feed of M1 stops, so transformer/T1 is stale. T1 moves to site-b, which is destroyed before its standby's next copy.
After the takeover the feed is still stopped and was not retired, but T1 and its region are no longer stale, the feed is not listed,
and T1 is listed as an outage.

--control lets the standby copy the move before site-b is destroyed.
"""

import signal
import time

from local_cluster import TOPOLOGY_HEADER, SetupError, get_unix_ms, run_test, wait_until

NODE_NAME = "site-a-1"


def create_topology(site):
    return ["M0,T0,S1,R1,site-a", f"M1,T1,S1,R1,{site}", "M2,T2,S1,R1,site-b"]


def get_feed_state(cluster):
    """Return what the API reports about T1 and its feed, or None while an answer is incomplete."""
    views = [cluster.get_view(NODE_NAME, view) for view in ("transformer/T1", "region/R1")]
    outages, feeds = (cluster.send_request(NODE_NAME, path)[1] for path in ("/v1/queries/outages", "/v1/feeds"))
    if any(reply.get("unreachable_sites") != [] or reply.get("topology_changing") for reply in (outages, feeds)):
        return None
    if any("value" not in view or view["reason"] not in (None, "feed_behind") for view in views):
        return None
    return {"statuses": [view["status"] for view in views],
            "feeds": [feed["name"] for feed in feeds["feeds"]], "is_outage": any(match["view"] == "transformer/T1" for match in outages["matches"])}


def test_feed(cluster, options):
    cluster.start_cluster(create_topology("site-a"))
    query = "?feed=gateway-1"
    for _ in range(10):
        reply = cluster.post_readings(NODE_NAME, [{"meter_id": "M1", "timestamp_ms": get_unix_ms(), "power_w": 1000}], query)
        query = f"?feed=gateway-1&feed_token={reply['feed_token']}"
        time.sleep(0.2)
    time.sleep(7)
    cluster.run_at_node(NODE_NAME, "cluster", "set", f"standby_interval_ms={2000 if options.control else 600000}")
    expected = wait_until(lambda: get_feed_state(cluster), 10)
    if not expected or expected["statuses"] != ["stale", "stale"]:
        raise SetupError(f"the state after the feed stopped is {expected}")
    cluster.run_at_node(NODE_NAME, "topology", "apply", cluster.write_file("moved.csv", [TOPOLOGY_HEADER, *create_topology("site-b")]))
    time.sleep(6 if options.control else 0)
    cluster.signal_site("site-b", signal.SIGKILL)
    time.sleep(2)
    cluster.run_at_node(NODE_NAME, "cluster", "take-over-site", "site-b", "--confirm")
    time.sleep(8)
    actual = wait_until(lambda: get_feed_state(cluster), 20)
    if not actual:
        raise SetupError("no complete answer within 28 s of the takeover")
    return [] if actual == expected else [f"expected {expected} while the feed is stopped; got {actual}"]


run_test(test_feed, __doc__)
