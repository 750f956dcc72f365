"""Dispatchers that inhibit, release, shed and restore at random nodes, and record the results."""

import dataclasses
import itertools
import random
import threading

from local_cluster import NO_REPLY, Json, LocalCluster, get_time_ms, print_log, send_request
from switched_grid import Transformer


@dataclasses.dataclass(frozen=True)
class Inhibit:
    """Lasts from the acknowledgement until before the first release. None stands for every rule or view."""

    rule: str | None
    view: str | None
    start_ms: int
    end_ms: int


@dataclasses.dataclass(frozen=True)
class ManualAction:
    """`end_ms` is when the reply arrived or the client closed the connection."""

    end_ms: int
    is_refused: bool
    is_abandoned: bool


class Dispatchers:
    def __init__(self, cluster: LocalCluster, transformers: list[Transformer], generator: random.Random) -> None:
        self.cluster, self.transformers, self.generator = cluster, transformers, generator
        self.reason_numbers = itertools.count()
        self.inhibits: list[Inhibit] = []
        self.actions_by_reason: dict[str, ManualAction] = {}

    def select_url(self) -> str:
        return self.generator.choice(self.cluster.list_urls())

    def run_inhibits(self, stopped: threading.Event) -> None:
        while not stopped.wait(self.generator.uniform(3, 15)):
            transformer = self.generator.choice(self.transformers)
            targets = [(None, None), (transformer.site, None)] + 2 * [(transformer.site, f"transformer/{transformer.name}")]
            rule, view = self.generator.choice(targets)
            path = f"/v1/rules/{rule}/" if rule else "/v1/rules/"
            body: Json = {"reason": f"inhibit {next(self.reason_numbers)}"} | ({"view": view} if view else {})
            status, _ = send_request(self.select_url(), path + "inhibit", body)
            print_log(f"{body['reason']} of rule {rule} and view {view}: {status}")
            if status == 200:
                start_ms = get_time_ms()
                stopped.wait(self.generator.uniform(5, 15))
                self.inhibits.append(Inhibit(rule, view, start_ms, get_time_ms()))
            while not self.release_inhibit(path + "release", body) and not stopped.wait(1):
                pass

    def release_inhibit(self, path: str, body: Json) -> bool:
        """Returns True if no site has the inhibit with the reason in `body`."""
        url = self.select_url()
        status, page = send_request(url, "/v1/rules", timeout_s=3)
        ids = [inhibit["id"] for inhibit in page.get("inhibits", []) if inhibit["reason"] == body["reason"]]
        if ids:
            print_log(f"release of {body['reason']}: {send_request(url, path, body | {'inhibit_ids': ids})[0]}")
        return status == 200 and not ids and not page["unreachable_sites"]

    def run_manual_actions(self, stopped: threading.Event) -> None:
        while not stopped.wait(self.generator.uniform(2, 6)):
            self.send_manual_action(self.select_url(), self.generator.choice(("shed", "restore", "restore", "restore")), 10)

    def send_manual_action(self, url: str, action: str, timeout_s: float) -> None:
        transformer = self.generator.choice(self.transformers)
        reason = f"{action} {next(self.reason_numbers)}"
        status, reply = send_request(url, f"/v1/rules/{transformer.site}/{action}", {"reason": reason, "view": f"transformer/{transformer.name}"}, timeout_s)
        self.actions_by_reason[reason] = ManualAction(get_time_ms(), reply.get("result") == "refused", status == NO_REPLY)
        print_log(f"{reason} of {transformer.name}: {status} {reply.get('result', '')}")
