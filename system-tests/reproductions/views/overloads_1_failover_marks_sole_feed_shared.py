#!/usr/bin/env python3
"""FRESH-3: after a failover, the dark meter of a restarted gateway stays behind a lost feed.

Two gateways share a name, and one restarts. M2 then sends it a last gasp, and all views are fresh.
The owner, to which that gateway posts, pauses for 3 s. --restart restarts the site instead. --control restarts the other gateway under a name of its own.
"""
import signal
import sys
import time

from harness import Cluster, Gateway, get_unix_ms, log_message, run_main, wait_until


def run_test(is_control):
    with Cluster([("M%d" % index, "T%d" % index, "S1", "R1", "site-a", "") for index in range(3)]) as cluster:
        owner = next(group["owner"] for group in cluster.get_status()["sites"][0]["groups"] if not group["catalog"])
        follower = next(name for name in cluster.nodes if name != owner)
        urls = [cluster.get_url(owner), cluster.get_url(follower)]

        def start_gateway(index, feed):
            return Gateway(urls[index:], feed, {"M%d" % index: {"power_w": 1_000}})

        def get_feed_states():
            return {feed["name"]: feed["state"] for feed in cluster.get_json("/v1/feeds", follower)["feeds"]}

        def list_statuses():
            return [cluster.get_view(view, follower)["status"] for view in ("transformer/T0", "transformer/T1", "transformer/T2", "region/R1")]

        gateways = [start_gateway(index, "gateway") for index in range(2)]
        wait_until(lambda: [feed["instance_count"] for feed in cluster.get_json("/v1/feeds", follower)["feeds"]] == [2], 30, "the feed has two instances")
        gateways[0].stopped = True
        restarted = start_gateway(0, "gateway")
        if is_control:
            gateways[1].stopped = True
            start_gateway(1, "other")
        time.sleep(8)
        restarted.add_reading({"meter_id": "M2", "timestamp_ms": get_unix_ms(), "power_w": 0, "voltage_mv": 0})
        time.sleep(2)
        wait_until(lambda: set(list_statuses()) == {"fresh"}, 10, "all views are fresh")
        log_message("before the failover:", get_feed_states())
        if "--restart" in sys.argv:
            cluster.run_local("stop")
            cluster.run_local("start")
        else:
            cluster.send_signal(owner, signal.SIGSTOP)
            time.sleep(3)
            cluster.send_signal(owner, signal.SIGCONT)
        time.sleep(15)
        statuses = list_statuses()
        log_message(cluster.get_view("transformer/T2", follower))
        return None if "stale" not in statuses else "expected none of T0, T1, T2 and R1 stale after 15 s, got %s and the feeds %s" % (statuses, get_feed_states())


run_main(run_test)
