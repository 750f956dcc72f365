"""docs/upgrades.md allows a change of an event field's range, but version 2 gets logged events outside its own range, and stops on them.

Version 2 narrows car_change to -10..10, and indexes a table with it. Version 1 acknowledged a car_change of 30; --control sends 3 instead.
"""
from harness import Cluster, run_scenario
from parking import build_application
from votes_common import check_passage, create_parking_cluster, restart_nodes


def run_test(is_control):
    cluster = Cluster()
    second_version = build_application(cluster, "2", [
        ("GateType.java", "-1_000, 1_000", "-10, 10"),
        ("GateType.java", "+ event.get(EVENT_CAR_CHANGE)", "+ java.util.stream.IntStream.rangeClosed(-10, 10).toArray()[(int) event.get(EVENT_CAR_CHANGE) + 10]")])
    create_parking_cluster(cluster, build_application(cluster, "1"))
    car_change = 3 if is_control else 30
    problems = check_passage(cluster, 1, car_change, car_change)
    restart_nodes(cluster, second_version)
    return problems + check_passage(cluster, 2, 1, car_change + 1)


run_scenario(run_test)
