"""An upgrade gives acknowledged events the effect of the new applyEvent, which doubles each car_change.

The nodes are upgraded one at a time, and then all are killed and rolled back. --control restarts them with version 1 each time.
With --new-machines, only a-1 keeps the code of version 1, and it is replaced instead of upgraded.
"""
import pathlib
import shutil
import signal
import sys
import time

from harness import Cluster, SetupError, get_view, log_message, run_scenario, send_request, wait_until
from parking import NODE_YAML, PassageLoad, build_application

SPACE_COUNT = 10000


def run_test(is_control):
    cluster = Cluster()
    builds = {1: build_application(cluster, "1"),
              2: build_application(cluster, "2", [("GateType.java", "+ event.get(EVENT_CAR_CHANGE)", "+ 2 * event.get(EVENT_CAR_CHANGE)")])}
    cluster.environment["TIELINE_CLASSPATH"] = builds[1]
    cluster.create_cluster("garage_id,city_id,site,space_count,gate_ids\nnorth,town,a,%d,g1\n" % SPACE_COUNT, {"a": 3}, extra_yaml=NODE_YAML)
    url, problems = cluster.get_url("a-2"), []

    def post_and_check(sequence, expected_count):
        body = (PassageLoad.header + "g1,%d,%d,30\n" % (sequence, time.time() * 1000)).encode()
        if not wait_until(lambda: send_request(url, PassageLoad.path, body)[0] == 200, 30):
            raise SetupError("sequence %d got no HTTP 200 within 30 s" % sequence)
        time.sleep(2)
        car_count = SPACE_COUNT - get_view(url, "city/town")[1]["value"]["free_space_count"]
        log_message("cars in city/town:", car_count, "expected:", expected_count)
        if car_count != expected_count:
            problems.append("city/town has %d cars; expected %d" % (car_count, expected_count))

    def restart_nodes(names, stop_signal):
        for name in names:
            cluster.stop_node(name, stop_signal)
        for name in names:
            cluster.start_node(name)
        if not cluster.wait_until_healthy(url):
            raise SetupError("the cluster is not healthy 60 s after the restart of %s" % names)

    factor = 1 if is_control else 2
    post_and_check(1, 30)
    cluster.environment["TIELINE_CLASSPATH"] = builds[factor]
    names = list(cluster.nodes)
    if "--new-machines" in sys.argv:
        names = ["a-2", "a-3", "a-4"]
        for name in names[:2]:
            next(pathlib.Path(cluster.nodes[name]["data_directory"]).glob("application-*.jar")).unlink()
            restart_nodes([name], signal.SIGTERM)
        cluster.define_node("a-4", "a", extra_yaml=NODE_YAML)
        cluster.start_node("a-4")
        cluster.run_command("cluster", "add-node", cluster.get_url("a-4"), "--url", url, check=True)
        cluster.run_command("cluster", "remove-node", "a-1", "--url", url, check=True)
    else:
        for name in names:
            restart_nodes([name], signal.SIGTERM)
    post_and_check(2, 30 + 30 * factor)
    cluster.environment["TIELINE_CLASSPATH"] = builds[1]
    shutil.rmtree(builds[2])
    restart_nodes(names, signal.SIGKILL)
    post_and_check(3, 60 + 30 * factor)
    return problems


run_scenario(run_test)
