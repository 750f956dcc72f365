"""UPG-3: a partition that is created while one canary runs gets the canary's version as its active version.

One of three nodes runs a defective version 2, whose applyEvent ignores every event. The operator splits the partition,
posts events until every replica has saved a snapshot, and withdraws the canary. --control splits before the canary starts.
"""
import os
import random
import signal
import time

from harness import Cluster, SetupError, get_view, log_message, run_scenario, send_request, wait_until
from parking import NODE_YAML, PassageLoad, build_application

GATES = ["g%d" % index for index in range(3000)]
GARAGE_COUNT, SPACE_COUNT, ROUND_COUNT = 60, 10 ** 12, 20000


def run_test(is_control):
    cluster = Cluster()
    first_version = build_application(cluster, "1")
    second_version = build_application(cluster, "2", [("GateType.java", "+ event.get(EVENT_CAR_CHANGE)", "+ 0")])
    cluster.environment["TIELINE_CLASSPATH"] = first_version
    rows = ["garage%d,town,a,%d,%s\n" % (index, SPACE_COUNT, " ".join(GATES[index::GARAGE_COUNT])) for index in range(GARAGE_COUNT)]
    cluster.create_cluster("garage_id,city_id,site,space_count,gate_ids\n" + "".join(rows), {"a": 3}, extra_yaml=NODE_YAML)
    url = cluster.get_url("a-2")

    def restart_canary(class_path):
        cluster.stop_node("a-3", signal.SIGTERM)
        cluster.environment["TIELINE_CLASSPATH"] = class_path
        cluster.start_node("a-3")
        cluster.environment["TIELINE_CLASSPATH"] = first_version
        if not cluster.wait_until_healthy(url):
            raise SetupError("the cluster is not healthy 60 s after the restart of a-3")

    def split_partition():
        groups = [group for group in cluster.get_status(url)["sites"][0]["groups"] if group["source_count"]]
        log_message(cluster.run_command("cluster", "split", "--partition", groups[0]["id"], "--parts", 3, "--url", url))

    if is_control:
        split_partition()
    restart_canary(second_version)
    if not is_control:
        split_partition()
    expected_count = 0
    for sequence in range(1, ROUND_COUNT + 1):
        now_ms = int(time.time() * 1000)
        changes = [(gate, random.randrange(1000)) for gate in random.sample(GATES, len(GATES))]
        expected_count += sum(change for _, change in changes)
        body = (PassageLoad.header + "".join("%s,%d,%d,%d\n" % (gate, sequence, now_ms, change) for gate, change in changes)).encode()
        if not wait_until(lambda: send_request(url, PassageLoad.path, body)[0] == 200, 30):
            raise SetupError("sequence %d got no HTTP 200 within 30 s" % sequence)
        if all(os.path.exists(os.path.join(node["data_directory"], "snapshot-%d" % partition_id))
               for node in cluster.nodes.values() for partition_id in (2, 3)):
            break
    else:
        raise SetupError("a replica saved no snapshot in %d rounds" % ROUND_COUNT)
    log_message(cluster.run_command("cluster", "status", "--url", url)[1])

    def list_violations(phase):
        time.sleep(2)
        view = get_view(url, "city/town")[1]
        car_count = GARAGE_COUNT * SPACE_COUNT - view["value"]["free_space_count"]
        summary = "%s: city/town has %d of %d cars, and is %s" % (phase, car_count, expected_count, view["status"])
        log_message(summary)
        return [summary] if car_count != expected_count else []

    violations = list_violations("with the canary")
    restart_canary(first_version)
    return violations + list_violations("after its withdrawal")


run_scenario(run_test)
