#!/usr/bin/python3
"""Checks the commands of real processes during random faults and dispatchers' actions, with a receiver that switches the load.

Exits with 1 on a violation, and with 2 if the run failed or lacks a kind of command.
"""

import argparse
import collections
import json
import pathlib
import random
import sys
import threading
import time
import traceback

from dispatchers import Dispatchers
from faults import Faults
from local_cluster import SITES, Json, LocalCluster
from switched_grid import MAX_SHED_DELAY_MS, Gateway, Receiver, Transformer, create_transformers, format_topology

# By rule, which is named after its site: shed_above and restore_below.
THRESHOLDS = {"a": (120, 90), "b": (125, 85)}

# A proven reading may be 6 s old, and a fresh view a further second.
MAX_EVIDENCE_AGE_MS = 7_000
REQUIRED_KINDS = ("shed condition", "restore condition", "restore restore_after", "shed operator", "restore operator")


def format_rules(webhook_url: str) -> str:
    keys = {"view": "transformer/*", "field": "load_percent", "hold_ms": 1_500, "restore_spread_ms": 1_000, "restore_after_ms": 30_000,
            "shed_effect_ms": MAX_SHED_DELAY_MS + 500, "mode": "armed", "webhook": webhook_url}
    return json.dumps({"rules": [
        keys | {"name": site, "below": f"substation/S-{site}", "shed_above": shed_percent, "restore_below": restore_percent}
        for site, (shed_percent, restore_percent) in THRESHOLDS.items()
    ]})


def find_violation(command: Json, transformer: Transformer, dispatchers: Dispatchers) -> str | None:
    decided_ms = command["decided_unix_ms"]
    if command["cause"] == "operator":
        action = dispatchers.actions_by_reason[command["reason"]]
        if action.is_refused:
            return "a refused request sent a command"
        return "a request was executed after its end" if decided_ms > action.end_ms else None
    for inhibit in dispatchers.inhibits:
        # An inhibit of one view follows it to the other rule.
        applies = inhibit.view == command["view"] if inhibit.view else inhibit.rule in (None, command["rule"])
        if applies and inhibit.start_ms < decided_ms < inhibit.end_ms:
            return f"a command was decided under {inhibit}"
    if command["cause"] != "condition":
        return None
    shed_percent, restore_percent = THRESHOLDS[command["rule"]]
    recent = [(demand, load) for time_ms, demand, load in transformer.history if 0 <= decided_ms - time_ms <= MAX_EVIDENCE_AGE_MS]
    if command["action"] == "shed":
        return None if any(load > shed_percent for _, load in recent) else f"no load justified a shed; demands and loads were {recent}"
    return None if any(demand < restore_percent for demand, _ in recent) else f"only a shed justified a restore; demands and loads were {recent}"


def run_check(cluster: LocalCluster, duration_s: int, seed: int) -> int:
    """Returns the exit status."""
    transformers = create_transformers()
    cluster.run_local("start", "--topology", cluster.write_file("grid.csv", format_topology(transformers)))
    receiver = Receiver(transformers, random.Random(f"receiver {seed}"))
    cluster.run_admin("rules", "apply", cluster.write_file("rules.yaml", format_rules(receiver.url)))
    dispatchers = Dispatchers(cluster, transformers, random.Random(f"dispatchers {seed}"))
    faults = Faults(cluster, transformers, dispatchers, random.Random(f"faults {seed}"))
    gateways = [
        Gateway(f"gateway-{site}", cluster.list_urls(site), [each for each in transformers if each.site == site], random.Random(f"{site} {seed}"))
        for site in SITES
    ]
    stopped = threading.Event()
    tasks = [gateway.run_until for gateway in gateways] + [dispatchers.run_inhibits, dispatchers.run_inhibits, dispatchers.run_manual_actions]
    threads = [threading.Thread(target=task, args=(stopped,), daemon=True) for task in tasks]
    for thread in threads:
        thread.start()
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        faults.sleep_randomly()
        faults.inject_fault()
    faults.sleep_randomly()
    if not all(thread.is_alive() for thread in threads):
        raise RuntimeError("a gateway or dispatcher has failed")
    stopped.set()
    for thread in threads:
        thread.join()

    commands = list(receiver.commands.values())
    violations = [f"{text}: {command}" for command in commands if (text := find_violation(command, receiver.transformers[command["view"]], dispatchers))]
    command_counts = collections.Counter(f"{command['action']} {command['cause']}" for command in commands)
    print(json.dumps({
        "violations": violations,
        "command_counts": command_counts,
        "fault_counts": collections.Counter(faults.names),
        "acknowledged_inhibit_count": len(dispatchers.inhibits),
        "abandoned_request_count": sum(action.is_abandoned for action in dispatchers.actions_by_reason.values()),
        "refused_request_count": sum(action.is_refused for action in dispatchers.actions_by_reason.values()),
    }))
    return 1 if violations else 0 if dispatchers.inhibits and all(kind in command_counts for kind in REQUIRED_KINDS) else 2


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=pathlib.Path, help="a new directory for the nodes' data and logs")
    parser.add_argument("--seconds", type=int, default=900)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    arguments.directory.mkdir(parents=True)
    cluster = LocalCluster(arguments.directory.resolve())
    try:
        return run_check(cluster, arguments.seconds, arguments.seed)
    except Exception:
        traceback.print_exc()
        return 2
    finally:
        cluster.run_local("stop")


if __name__ == "__main__":
    sys.exit(main())
