"""A local cluster of the build in TIELINE_HOME, used only through its public interfaces."""

import http.server
import json
import os
import pathlib
import shutil
import signal
import socket
import subprocess
import tempfile
import threading
import time
import unittest
import urllib.error
import urllib.request

HOME = pathlib.Path(os.environ.get("TIELINE_HOME", pathlib.Path(__file__).parents[2])).resolve()
LAUNCHER = HOME / "bin/tieline"
LIBRARIES = HOME / ("lib/*" if (HOME / "lib").exists() else "tieline-cli/target/lib/*")
JDK = pathlib.Path(subprocess.check_output([LAUNCHER, "--print-jdk"], text=True).strip())
REGION = "region/R1"


def get_time_ms():
    return int(time.time() * 1000)


def find_free_port():
    with socket.create_server(("127.0.0.1", 0)) as server:
        return server.getsockname()[1]


def run_command(*arguments, timeout_s=150, environment=None, prefix=()):
    return subprocess.run(
        [*prefix, LAUNCHER, *map(str, arguments)],
        capture_output=True,
        text=True,
        timeout=timeout_s,
        env={**os.environ, **(environment or {})},
    )


def send_request(url, body=None):
    """Returns the JSON body of the reply, whatever its status."""
    request = urllib.request.Request(url, body and body.encode(), {"Content-Type": "text/csv"})
    try:
        response = urllib.request.urlopen(request, timeout=20)
    except urllib.error.HTTPError as error:
        response = error
    with response:
        return json.load(response)


def post_readings(url, readings, query=""):
    """Each reading is (meter number, sequence or None, timestamp_ms, power_w)."""
    rows = "".join(
        f"M{meter},{'' if sequence is None else sequence},{timestamp_ms},{power_w}\n"
        for meter, sequence, timestamp_ms, power_w in readings
    )
    return send_request(f"{url}/v1/readings{query}", "meter_id,sequence,timestamp_ms,power_w\n" + rows)


class Gateway(threading.Thread):
    """Posts `powers_w`, a power by meter number, until it is stopped. None sends one last gasp."""

    def __init__(self, url, powers_w, feed, interval_s):
        super().__init__(daemon=True)
        self.url, self.powers_w, self.feed, self.interval_s = url, powers_w, feed, interval_s
        self.stopped = threading.Event()

    def run(self):
        query = f"?feed={self.feed}" if self.feed else ""
        while not self.stopped.is_set():
            body = "meter_id,timestamp_ms,power_w,voltage_mv\n"
            for meter, power_w in list(self.powers_w.items()):
                body += f"M{meter},{get_time_ms()},{power_w or 0},{0 if power_w is None else 230000}\n"
                if power_w is None:
                    del self.powers_w[meter]
            try:
                if token := send_request(f"{self.url}/v1/readings{query}", body).get("feed_token"):
                    query = f"?feed={self.feed}&feed_token={token}"
            except OSError:
                pass  # The node is restarting.
            self.stopped.wait(self.interval_s)

    def stop(self):
        self.stopped.set()
        self.join()


class ClusterTest(unittest.TestCase):
    def setUp(self):
        self.directory = pathlib.Path(tempfile.mkdtemp(prefix="tieline-regression-"))
        self.addCleanup(shutil.rmtree, self.directory)
        self.environment = {}

    def write_file(self, name, text):
        (self.directory / name).write_text(text)
        return self.directory / name

    def write_topology(self, *transformers):
        """Each transformer is (site, meter numbers). They are named T0, T1 and so on."""
        rows = "".join(
            f"M{meter},T{index},S-{site}-{index // 50},R1,{site},250\n"
            for index, (site, meters) in enumerate(transformers)
            for meter in meters
        )
        return self.write_file("grid.csv", "meter_id,transformer_id,substation_id,region_id,site,rating_kva\n" + rows)

    def check_command(self, *arguments, **options):
        result = run_command(*arguments, environment=self.environment, **options)
        if result.returncode != 0:
            raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stdout}{result.stderr}")
        return result.stdout

    def start_process(self, *command):
        process = self.enterContext(subprocess.Popen(command))
        self.addCleanup(process.kill)
        return process

    def run_local(self, *arguments, **options):
        self.check_command("local", *arguments, "--directory", self.directory / "cluster", **options)

    def start_cluster(self, *transformers, node_count=1, options=()):
        self.addCleanup(self.run_local, "stop")
        self.run_local(
            "start", "--nodes-per-site", node_count, *(options or ("--topology", self.write_topology(*transformers)))
        )
        self.url = self.get_node("a-1")["http_url"]

    def get_node(self, name):
        nodes = json.loads((self.directory / "cluster/cluster.json").read_text())["nodes"]
        return next(node for node in nodes if node["name"] == name)

    def is_running(self, name):
        status = pathlib.Path(f"/proc/{self.get_node(name)['pid']}/status")
        try:
            return "zombie" not in status.read_text()
        except OSError:
            return False

    def kill_node(self, name):
        os.kill(self.get_node(name)["pid"], signal.SIGKILL)
        self.wait_until(lambda: self.is_running(name), False)

    def is_healthy(self):
        return run_command("cluster", "status", "--check", "--url", self.url).returncode == 0

    def find_owner(self):
        """Returns the name of the node that owns the first partition."""
        status = json.loads(self.check_command("cluster", "status", "--json", "--url", self.url).splitlines()[-1])
        return status["sites"][0]["groups"][1]["owner"]

    def read_log(self, name):
        return pathlib.Path(self.get_node(name)["log_file"]).read_text()

    def block_paths(self, sources, targets):
        self.run_local(
            "partition",
            *(
                f"--block={first}:{second}"
                for source in sources
                for target in targets
                for first, second in ((source, target), (target, source))
            ),
        )

    def apply_topology(self, *transformers, url=None):
        self.check_command("topology", "apply", self.write_topology(*transformers), "--yes", "--url", url or self.url)

    def read_view(self, address=REGION, url=None):
        return send_request(f"{url or self.url}/v1/views/{address}")

    def read_power(self, address=REGION, url=None):
        """Returns the view's status and power_w."""
        view = self.read_view(address, url)
        return view["status"], view.get("value", {}).get("power_w")

    def start_gateway(self, meters, power_w, feed=None, interval_s=0.2, url=None):
        gateway = Gateway(url or self.url, dict.fromkeys(meters, power_w), feed, interval_s)
        self.addCleanup(gateway.stop)
        gateway.start()
        return gateway

    def arm_rule(self, shed_above, restore_below=0, hold_ms=1000, view=REGION):
        """Returns the list to which the rule's webhook appends each action."""
        actions = []

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                actions.append(json.loads(self.rfile.read(int(self.headers["Content-Length"])))["action"])
                self.send_response_only(204)
                self.end_headers()

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        rule = dict(
            name="rule",
            view=view,
            shed_above=shed_above,
            restore_below=restore_below,
            shed_effect_ms=0,
            hold_ms=hold_ms,
            mode="armed",
            webhook=f"http://127.0.0.1:{server.server_port}/",
        )
        self.check_command(
            "rules", "apply", self.write_file("rules.yaml", json.dumps({"rules": [rule]})), "--url", self.url
        )
        return actions

    def wait_until(self, read_value, expected, timeout_s=15):
        deadline = time.monotonic() + timeout_s
        while (value := read_value()) != expected and time.monotonic() < deadline:
            time.sleep(0.05)
        self.assertEqual(value, expected, f"after {timeout_s} s")

    def assert_constant(self, read_value, expected, duration_s):
        start = time.monotonic()
        while (elapsed_s := time.monotonic() - start) < duration_s:
            self.assertEqual(read_value(), expected, f"after {elapsed_s:.1f} s")
            time.sleep(0.05)
