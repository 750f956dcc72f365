"""DUR-1, OPS-3: a node that restarts under its host name at a new IP address joins only once its peers' DNS caches expire.

The JVMs resolve names from a hosts file, which is updated before the restart. --control keeps the IP address.
"""
import os
import signal
import time

from harness import Cluster, Topology, log_message, run_scenario, send_request, wait_until

MAX_JOIN_SECONDS = 5


def run_test(is_control):
    cluster, addresses, durations = Cluster(), {}, []
    hosts_path = os.path.join(cluster.directory, "hosts")
    cluster.environment["JAVA_TOOL_OPTIONS"] = "-Djdk.net.hosts.file=" + hosts_path

    def define_node(name, ip_address):
        addresses[name] = cluster.host = ip_address
        cluster.next_port = 7400
        cluster.define_node(name, "site-a", extra_yaml="advertised_address: %s.test:7400\n" % name)
        with open(hosts_path, "w") as hosts_file:
            hosts_file.write("127.0.0.1 localhost %s\n" % os.uname().nodename)
            hosts_file.writelines("%s %s.test\n" % (address, key) for key, address in addresses.items())

    for index in (1, 2, 3):
        define_node("site-a-%d" % index, "127.77.0.%d" % index)
    cluster.create_cluster(Topology.create_grid(["site-a"]).format_csv(), {})
    for index in (1, 2):
        name = "site-a-%d" % index
        cluster.stop_node(name, signal.SIGTERM)
        time.sleep(1)
        define_node(name, "127.77.%d.%d" % (0 if is_control else 1, index))
        cluster.start_node(name)
        start_time = time.monotonic()
        wait_until(lambda: send_request(cluster.get_url(name), "/readyz")[0] == 200, 60)
        durations.append(time.monotonic() - start_time)
        log_message("%s waited %.1f s for /readyz" % (name, durations[-1]))
    return ["a restarted node was unready for %.0f s" % duration for duration in durations if duration > MAX_JOIN_SECONDS]


run_scenario(run_test)
