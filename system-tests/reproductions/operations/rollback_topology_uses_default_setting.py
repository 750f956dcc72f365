"""After a rollback, `topology apply` reads its file without a refused setting, while the partitions use its former value.

Version 1 allows factor <= 5, and version 2 allows 50. Both put the factor into the ids of cities. Expected: the unchanged file changes nothing.
While factor is 50, the command may instead fail with a message that names factor and `cluster set`; it must then succeed after that command.
--control sets factor=2 again instead of 50.
"""
import tempfile

from harness import Cluster, run_scenario
from parking import build_application
from votes_common import create_parking_cluster, restart_nodes


def run_test(is_control):
    cluster = Cluster()
    builds = [build_application(cluster, str(limit), [
        ("ParkingApplication.java", "!settings.isEmpty()", 'Integer.parseInt(settings.getOrDefault("factor", "1")) > %d' % limit),
        ("ParkingApplication.java", "computeIfAbsent(table.getId(1)", 'computeIfAbsent(table.getId(1) + settings.getOrDefault("factor", "1")')])
        for limit in (5, 50)]
    create_parking_cluster(cluster, builds[0], "--setting", "factor=2")
    url = cluster.get_url("a-1")
    restart_nodes(cluster, builds[1])
    cluster.run_command("cluster", "set", "factor=2" if is_control else "factor=50", "--url", url, check=True)
    restart_nodes(cluster, builds[0])
    with tempfile.NamedTemporaryFile("w", suffix=".csv") as topology_file:
        topology_file.write("garage_id,city_id,site,space_count,gate_ids\nnorth,town,a,10000,g1\n")
        topology_file.flush()
        arguments = ("topology", "apply", topology_file.name, "--dry-run", "--url", url)
        exit_code, output = cluster.run_command(*arguments, check=is_control)
        if exit_code:
            print(output)
            if "factor=50" not in output or "cluster set" not in output:
                return ["expected a refusal that names factor=50 and cluster set, got: " + output]
            cluster.run_command("cluster", "set", "factor=2", "--url", url, check=True)
            output = cluster.run_command(*arguments, check=True)[1]
    return ["expected no change, got a plan that adds city/town1"] if "town1" in output else []


run_scenario(run_test)
