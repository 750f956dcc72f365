"""Limits, application faults and deployment of a node."""

import asyncio
import contextlib
import json
import os
import pathlib
import shutil
import socket
import stat
import subprocess
import time

import websockets

from cluster import (
    HOME,
    JDK,
    LAUNCHER,
    LIBRARIES,
    ClusterTest,
    find_free_port,
    get_time_ms,
    post_readings,
    run_command,
    send_request,
)

SOURCE_DIRECTORY = pathlib.Path(__file__).parent


class NodeTest(ClusterTest):
    def assert_node_serves(self, name="a-1"):
        self.assertEqual([line for line in self.read_log(name).splitlines() if "OutOfMemoryError" in line][:1], [])
        self.assertTrue(self.is_running(name), self.read_log(name)[-200:])
        self.wait_until(lambda: post_readings(self.url, [(9, None, get_time_ms(), 1)]).get("errors"), [])

    def run_java_client(self, *arguments):
        """Returns the last line that ClientCases prints."""
        return subprocess.run(
            [JDK / "bin/java", "-cp", LIBRARIES, SOURCE_DIRECTORY / "ClientCases.java", self.url, *map(str, arguments)],
            capture_output=True,
            text=True,
            timeout=200,
            check=True,
        ).stdout.splitlines()[-1]

    def test_oversized_ids_are_rejected(self):
        self.start_cluster(("a", range(20)), node_count=3)
        results = [self.run_java_client("oversized-ids", *size) for size in ((4096, 1100), (1, 4_194_283))]
        self.assertEqual(
            (results, [self.is_running(f"a-{number}") for number in (1, 2, 3)]), (["SAVED"] * 2, [True] * 3)
        )

    def test_source_numbers_hold_above_the_cache_limit(self):
        self.start_cluster(*(("a", range(first, first + 1000)) for first in range(0, 4_010_000, 1000)))
        self.assertEqual(self.run_java_client("source-numbers"), "SAVED")
        self.wait_until(lambda: [self.read_power(f"meter/M{meter}")[1] for meter in (1, 2)], [1, 2], 3)

    def test_client_with_many_links_recovers_or_reports_an_error(self):
        self.start_cluster(*(("a", range(first, first + 50)) for first in range(0, 560_000, 50)), node_count=3)
        self.check_command("cluster", "split", "--site", "a", "--url", self.url)
        self.wait_until(self.is_healthy, True, 60)
        self.assertEqual(
            self.run_java_client("many-links", 560_000, self.get_node("a-2")["pid"]), "0 stale links without an error"
        )

    def test_large_body_on_a_small_heap(self):
        self.environment = {"TIELINE_JAVA_OPTIONS": "-XX:MaxRAM=512m"}
        self.start_cluster(("a", range(20)))
        with contextlib.suppress(OSError):
            post_readings(self.url, [(meter, 1, 1, 1) for meter in range(100_000, 840_000)])
        self.assert_node_serves()

    def test_many_websocket_links_on_a_small_heap(self):
        self.environment = {"TIELINE_JAVA_OPTIONS": "-Xmx1g"}
        self.start_cluster(("a", range(20)))
        frames = [
            json.dumps([{"type": "subscribe", "id": first + index, "view": "region/R1"} for index in range(1000)])
            for first in range(0, 40_000, 1000)
        ]

        async def open_links():
            connections = []
            for _ in range(200):
                with contextlib.suppress(OSError, asyncio.TimeoutError, websockets.WebSocketException):
                    connections.append(await websockets.connect(f"ws{self.url[4:]}/v1/links", open_timeout=1))
                    for frame in frames:
                        await asyncio.wait_for(connections[-1].send(frame), 10)
                    await asyncio.wait_for(await connections[-1].ping(), 10)
            for connection in connections:
                connection.transport.abort()

        asyncio.run(open_links())
        self.assert_node_serves()

    def test_idle_connections_up_to_the_file_limit(self):
        self.start_cluster(("a", range(2000)))
        self.kill_node("a-1")
        self.run_local("start-node", "a-1", prefix=("prlimit", "--nofile=1024"))
        result = self.run_java_client("idle-connections", 1050)
        self.assert_node_serves()
        self.assertEqual(result, "SAVED")

    def test_mqtt_backlog_above_the_heap(self):
        self.start_cluster(("a", range(20)))
        port = find_free_port()
        configuration = f"listener {port} 127.0.0.1\nallow_anonymous true\nmax_queued_messages 0\n"
        self.start_process("mosquitto", "-c", self.write_file("mosquitto.conf", configuration))
        publisher = ["mosquitto_pub", "-h", "127.0.0.1", "-p", str(port), "-t", "readings", "-q", "1", "-l"]
        self.wait_until(lambda: subprocess.run(publisher, input="").returncode, 0)

        def publish_readings(sequences):
            readings = (
                dict(meter_id="M0", sequence=number, timestamp_ms=number, power_w=number, note="x" * 65_000)
                for number in sequences
            )
            subprocess.run(publisher, input="\n".join(map(json.dumps, readings)) + "\n", text=True, check=True)
            return self.read_power("meter/M0")[1]

        source_command = (
            LAUNCHER,
            "source",
            "mqtt",
            "--url",
            self.url,
            "--broker",
            f"mqtt://127.0.0.1:{port}",
            "--topic",
            "readings",
        )
        source = self.start_process(*source_command)
        self.wait_until(lambda: publish_readings([1]), 1, 30)
        source.terminate()
        source.wait()
        for first in range(2, 12_002, 1000):
            publish_readings(range(first, first + 1000))
        self.start_process("env", "JAVA_TOOL_OPTIONS=-XX:MaxRAM=512m", *source_command)
        self.wait_until(lambda: self.read_view()["value"]["reading_count"], 12_001, 60)

    def test_only_the_owner_can_read_the_data(self):
        self.addCleanup(os.umask, os.umask(0o022))
        self.start_cluster(("a", range(20)))
        directory = pathlib.Path(self.get_node("a-1")["data_directory"])
        self.assertEqual(
            {stat.filemode(path.stat().st_mode) for path in (directory, *directory.rglob("*"))},
            {"drwx------", "-rw-------"},
        )

    def test_permanent_refusal_of_rules_is_not_retried(self):
        self.start_cluster(("a", range(20)))
        rules = [
            dict(name=f"rule-{index}", view="region/R1", shed_above=2, restore_below=1, hold_ms=0)
            for index in range(10_001)
        ]
        start_ms = get_time_ms()
        result = run_command(
            "rules", "apply", self.write_file("rules.yaml", json.dumps({"rules": rules})), "--url", self.url
        )
        self.assertIn("10000 rules", result.stderr)
        self.assertLess(get_time_ms() - start_ms, 8000)

    def test_unresolved_listen_name_is_no_configuration_error(self):
        # The unknown interface fails the resolution without a DNS query.
        configuration = dict(
            name="a-1",
            site="a",
            data_directory="data",
            listen_address="[fe80::1%absent0]:7400",
            http_address=f"127.0.0.1:{find_free_port()}",
        )
        result = run_command(
            "server", "--insecure", "--config", self.write_file("node.yaml", json.dumps(configuration))
        )
        self.assertEqual(result.returncode, 1, result.stderr)

    def test_websocket_through_nginx_with_its_default_host(self):
        self.start_cluster(("a", range(20)))
        self.kill_node("a-1")
        with next(pathlib.Path(self.get_node("a-1")["log_file"]).parent.glob("*.yaml")).open("a") as configuration:
            configuration.write("http_host_names: [grid.example.com]\n")
        self.run_local("start")
        port = find_free_port()
        temporary_paths = "".join(
            f"{kind}_temp_path {kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
        )
        self.write_file(
            "nginx.conf",
            f"""daemon off; master_process off; pid nginx.pid; events {{}}
            http {{ access_log off; {temporary_paths} server {{ listen 127.0.0.1:{port}; location / {{
              proxy_pass {self.url}; proxy_http_version 1.1;
              proxy_set_header Upgrade $http_upgrade; proxy_set_header Connection upgrade; }} }} }}""",
        )
        self.start_process("nginx", "-p", self.directory, "-c", "nginx.conf", "-e", "stderr")

        async def read_first_message(origin):
            try:
                async with websockets.connect(
                    "ws://grid.example.com/v1/links", origin=origin, sock=socket.create_connection(("127.0.0.1", port))
                ) as connection:
                    return json.loads(await connection.recv())[0]["type"]
            except websockets.InvalidStatusCode as error:
                return error.status_code
            except ConnectionRefusedError:
                return None

        self.wait_until(lambda: asyncio.run(read_first_message("http://other.example.com")), 403)
        self.assertEqual(asyncio.run(read_first_message("http://grid.example.com")), "hello")


class ApplicationTest(ClusterTest):
    def compile_application(self, change):
        """Builds the parking example with `change` in place of an event's car_change."""
        build_directory = self.directory / f"parking-{len(list(self.directory.glob('parking-*')))}"
        example = HOME / "examples/parking/src/main"
        shutil.copytree(example, build_directory)
        gate = next(build_directory.rglob("GateType.java"))
        gate.write_text(
            gate.read_text().replace("event.get(EVENT_CAR_CHANGE)", change.format("event.get(EVENT_CAR_CHANGE)"))
        )
        classes, jar = build_directory / "resources", build_directory / "parking.jar"
        subprocess.check_call(
            [JDK / "bin/javac", "-proc:none", "-cp", LIBRARIES, "-d", classes, *build_directory.rglob("*.java")]
        )
        subprocess.check_call([JDK / "bin/jar", "cf", jar, "-C", classes, "."])
        shutil.copy(jar, self.directory / "parking.jar")
        self.environment = {"TIELINE_CLASSPATH": str(self.directory / "parking.jar")}

    def start_application(self, change, node_count):
        self.compile_application(change)
        topology = self.write_file("garages.csv", "garage_id,city_id,site,space_count,gate_ids\nG,C,a,200,in\n")
        self.start_cluster(node_count=node_count, options=("--application", "parking", "--topology", topology))

    def post_passage(self, car_change):
        return send_request(
            f"{self.url}/v1/passages", f"gate_id,timestamp_ms,car_change\nin,{get_time_ms()},{car_change}\n"
        )

    def test_changed_code_gives_no_version_a_second_value(self):
        self.start_application("{}", 1)
        self.post_passage(30)
        self.wait_until(lambda: self.read_view("gate/in")["value"], {"car_count": 30})
        time.sleep(7)  # The gate turns silent now, so that the restart changes nothing else.
        before = self.read_view("gate/in")
        self.run_local("stop")
        self.compile_application("2 * {}")
        self.run_local("start")
        after = self.read_view("gate/in")
        self.assertTrue(after["version"] > before["version"] or after["value"] == before["value"], (before, after))

    def test_exception_of_an_actor_type_stops_no_node(self):
        self.start_application("100 / {}", 3)
        with contextlib.suppress(OSError):
            self.post_passage(0)
        self.assert_constant(lambda: [self.is_running(f"a-{number}") for number in (1, 2, 3)], [True] * 3, 5)
        self.assertIn("ArithmeticException", run_command("cluster", "status", "--url", self.url).stdout)
