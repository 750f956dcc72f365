#!/usr/bin/env python3
"""P2, P5: after an application upgrade that appends a field, a WebSocket copy must equal the HTTP read of its version.

The subscribers run through a rolling restart. --control subscribes after it. Needs the package websockets.
"""
import asyncio

from sample_application import compile_application, create_cluster, log, require, run_scenario, wait_until
from tieline import Client

VIEWS = ["garage/G1", "garage/G2", "zone/Z1", "zone/Z2", "city/C"]


def upgrade_nodes(cluster):
    compile_application(cluster, "APPENDED_FIELD")
    for name, node in cluster.nodes.items():
        cluster.kill_nodes(name)
        cluster.start_nodes(name)
        require(wait_until(lambda: node.send_request("GET", "/readyz")[0] == 200, 60), f"{name} is not ready")
    for node in cluster.nodes.values():
        require(wait_until(lambda: all((node.get_view(view)["value"] or {}).get("input_count") for view in VIEWS), 60),
                f"HTTP reads at {node.name} lack input_count")


async def compare_copies(cluster, is_control):
    if is_control:
        await asyncio.to_thread(upgrade_nodes, cluster)
    clients = {node: Client(node.url) for node in cluster.nodes.values()}
    subscriptions = [(node, client.subscribe(view)) for node, client in clients.items() for view in VIEWS]
    if not is_control:
        await asyncio.to_thread(upgrade_nodes, cluster)
    await asyncio.sleep(12)
    violations = []
    for node, subscription in subscriptions:
        expected = await asyncio.to_thread(node.get_view, subscription.view)
        copy = subscription.read()
        log(f"{node.name} {copy.view} {copy.version} {copy.status} {copy.value}")
        if copy.version == expected["version"] and copy.value != expected["value"]:
            violations.append(f"{copy.view} at {node.name}, version {copy.version}: the {copy.status} copy is {copy.value}, HTTP has {expected['value']}")
    for client in clients.values():
        client.close()
    return violations


def check_upgrade(cluster, is_control):
    create_cluster(cluster, 3)
    return asyncio.run(compare_copies(cluster, is_control))


run_scenario(check_upgrade)
