"""UPG-3: a rollback stops every partition if version 1 refuses the value of a setting that has no default.

Version 1 requires factor <= 5, and version 2 allows 50. --control sets factor=2 again instead of 50.
"""
from harness import Cluster, log_message, run_scenario
from parking import build_application
from votes_common import check_passage, create_parking_cluster, restart_nodes


def run_test(is_control):
    cluster = Cluster()
    builds = [build_application(cluster, str(limit), [
        ("ParkingApplication.java", "!settings.isEmpty()", '!settings.containsKey("factor") || Integer.parseInt(settings.get("factor")) > %d' % limit),
        ("ParkingApplication.java", '"parking has no settings, got " + settings.keySet()', '"factor must be at most %d, got " + settings' % limit)])
        for limit in (5, 50)]
    create_parking_cluster(cluster, builds[0], "--setting", "factor=2")
    url = cluster.get_url("a-1")
    problems = check_passage(cluster, 1, 1, 1)
    restart_nodes(cluster, builds[1])
    cluster.run_command("cluster", "set", "factor=2" if is_control else "factor=50", "--url", url, check=True)
    problems += check_passage(cluster, 2, 1, 2)
    restart_nodes(cluster, builds[0])
    problems += check_passage(cluster, 3, 1, 3)
    if problems:
        log_message("cluster set factor=2:", cluster.run_command("cluster", "set", "factor=2", "--url", url, "--timeout-seconds", 5))
        problems += ["after cluster set factor=2: " + problem for problem in check_passage(cluster, 3, 1, 3)]
    return problems


run_scenario(run_test)
