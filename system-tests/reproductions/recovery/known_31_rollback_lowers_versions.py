#!/usr/bin/env python3
"""LINK-1, P5: after a rollback that loses topology changes, versions are below those that clients hold.

The data directories of the only site are copied. Three changes each add a meter (--control omits them). All directories
are then replaced by the copies. A meter's version must exceed the one that it had before the rollback.
"""
import shutil
from harness import Gateway, log, require, run_scenario, wait_until


def read_version(cluster):
    def get_version():
        return cluster.nodes["a1"].get_view("meter/Ma00").get("version")

    require(wait_until(get_version, 30), "meter/Ma00 has no version")
    return get_version()


def run(cluster, is_control):
    cluster.create("a")
    names = cluster.list_node_names("a")
    directories = [cluster.nodes[name].data_directory for name in names]
    Gateway(cluster).send_rounds(1)
    cluster.kill_nodes(*names)
    for directory in directories:
        shutil.copytree(directory, directory + ".image")
    cluster.start_nodes(*names)
    require(cluster.wait_until_healthy(), "the cluster is not healthy after the restart")
    for index in range(0 if is_control else 3):
        cluster.topology[f"Madded{index}"] = cluster.topology["Ma00"]
        cluster.apply_topology()
    lost_version = read_version(cluster)
    cluster.kill_nodes(*names)
    for directory in directories:
        shutil.rmtree(directory)
        shutil.move(directory + ".image", directory)
    cluster.start_nodes(*names)
    version = read_version(cluster)
    log(f"the rollback changed the version by {version - lost_version}")
    return [] if version > lost_version else [f"version {version} is below the lost version {lost_version}"]


run_scenario(run)
