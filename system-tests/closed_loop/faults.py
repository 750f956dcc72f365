"""One fault at a time, each of which ends by itself."""

import os
import random
import signal
import time

from dispatchers import Dispatchers
from local_cluster import SITES, LocalCluster, print_log
from switched_grid import Transformer, format_topology


class Faults:
    def __init__(self, cluster: LocalCluster, transformers: list[Transformer], dispatchers: Dispatchers, generator: random.Random) -> None:
        self.cluster, self.transformers, self.dispatchers, self.generator = cluster, transformers, dispatchers, generator
        self.names: list[str] = []

    def inject_fault(self) -> None:
        faults = [self.kill_node, self.isolate_node, self.partition_sites, self.kill_site] + 2 * [self.pause_node, self.move_transformer]
        fault = self.generator.choice(faults)
        node = self.generator.choice(sorted(self.cluster.nodes))
        print_log(f"fault {fault.__name__} {node}")
        fault(node)
        print_log("the fault has ended")
        self.names.append(fault.__name__)

    def sleep_randomly(self) -> None:
        time.sleep(self.generator.uniform(2, 10))

    def send_signal(self, node: str, signal_number: int) -> None:
        os.kill(self.cluster.nodes[node]["pid"], signal_number)

    def kill_node(self, node: str) -> None:
        self.send_signal(node, signal.SIGKILL)
        self.sleep_randomly()
        self.cluster.run_local("start-node", node)

    def kill_site(self, node: str) -> None:
        for name, other in self.cluster.nodes.items():
            if other["site"] == self.cluster.nodes[node]["site"]:
                self.send_signal(name, signal.SIGKILL)
        self.sleep_randomly()
        self.cluster.run_local("start")

    def pause_node(self, node: str) -> None:
        """Two dispatchers abandon their requests to the paused node."""
        self.send_signal(node, signal.SIGSTOP)
        try:
            for action in ("shed", "restore"):
                self.dispatchers.send_manual_action(self.cluster.nodes[node]["http_url"], action, 1)
            self.sleep_randomly()
        finally:
            self.send_signal(node, signal.SIGCONT)

    def block_paths(self, first: str, others: list[str]) -> None:
        self.cluster.run_local("partition", *(f"--block={path}" for other in others for path in (f"{first}:{other}", f"{other}:{first}")))
        self.sleep_randomly()
        self.cluster.run_local("heal")

    def isolate_node(self, node: str) -> None:
        self.block_paths(node, [name for name in self.cluster.nodes if name != node])

    def partition_sites(self, _: str) -> None:
        self.block_paths(SITES[0], [SITES[1]])

    def move_transformer(self, _: str) -> None:
        """The first transformer of each site stays, so that both substations do."""
        transformer = self.generator.choice(self.transformers[len(SITES):])
        transformer.site = SITES[1 - SITES.index(transformer.site)]
        print_log(f"{transformer.name} moves to site {transformer.site}")
        self.cluster.run_admin("topology", "apply", self.cluster.write_file("grid.csv", format_topology(self.transformers)), "--yes")
