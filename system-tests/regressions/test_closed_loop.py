"""A rule whose commands switch the supply of its own meters."""

import hmac
import http.server
import json
import threading
from typing import Any

from cluster import REGION, ClusterTest, run_command, send_request

METERS = range(20)
DEMAND_W = 3000
SECRET = "0123456789abcdef"


class ClosedLoopTest(ClusterTest):
    def start_breaker(self, node_count: int = 1, host: str = "127.0.0.1") -> None:
        """Starts an overloaded region, and a webhook that de-energizes all of its meters."""
        self.start_cluster(("a", METERS), node_count=node_count)
        self.gateway = gateway = self.start_gateway(METERS, DEMAND_W, "gateway")
        self.commands: dict[str, dict[str, Any]] = {}
        self.answer_delay_s = 0.0
        self.answer_status = 204
        stopped = threading.Event()
        test = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                body = self.rfile.read(int(self.headers["Content-Length"]))
                command = json.loads(body)
                command["signed"] = self.headers["Tieline-Signature"] == "sha256=" + hmac.new(SECRET.encode(), body, "sha256").hexdigest()
                status = test.answer_status
                if status == 204 and test.commands.setdefault(command["id"], command) is command:
                    gateway.powers_w = dict.fromkeys(METERS, None if command["action"] == "shed" else DEMAND_W)
                if not stopped.wait(test.answer_delay_s):
                    self.send_response_only(status)
                    self.end_headers()

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        for cleanup in (server.server_close, server.shutdown, stopped.set):
            self.addCleanup(cleanup)
        self.webhook = f"http://{host}:{server.server_port}/?key=webhook-secret"

    def apply_rules(self, *overrides: dict[str, Any]) -> str:
        rule = dict(name="rule", view=REGION, shed_above=50_000, restore_below=40_000, hold_ms=500, mode="armed", webhook=self.webhook)
        rule_file = self.write_file("rules.yaml", json.dumps({"rules": [rule | override for override in overrides]}))
        return self.check_command("rules", "apply", rule_file, "--url", self.url)

    def read_rule(self, *members: str) -> list[Any]:
        return [rule[member] for rule in send_request(f"{self.url}/v1/rules")["rules"] for member in members]

    def list_commands(self) -> list[str]:
        return [f"{command['action']} {command['cause']}" for command in list(self.commands.values())]

    def post_restore(self, name: str, body: object) -> dict[str, Any]:
        return send_request(f"{self.url}/v1/rules/{name}/restore", json.dumps(body))

    def test_dark_meters_await_the_timeout_across_a_failover(self) -> None:
        self.start_breaker(node_count=3)
        self.answer_delay_s = 1.3
        self.apply_rules({"restore_after_ms": 15_000})
        self.wait_until(lambda: self.read_rule("state", "delivery", "awaiting_restore"), ["shed", "confirmed", True])
        # Ownership can move at any time, and a view whose gateway posts to a dead node is stale.
        owner = self.find_owner()
        self.url = self.gateway.url = self.get_node("a-2" if owner == "a-1" else "a-1")["http_url"]
        self.kill_node(owner)
        self.wait_until(lambda: self.list_commands()[:3], ["shed condition", "restore restore_after", "shed condition"], 30)
        shed, restore, *_ = self.commands.values()
        self.assertEqual((shed["threshold"], shed["proven_value"]), (50_000, 60_000))
        self.assertGreaterEqual(restore["decided_unix_ms"] - shed["decided_unix_ms"], 15_000)

    def test_operator_restores_a_removed_rule_through_a_faulty_receiver(self) -> None:
        self.start_breaker()
        self.apply_rules({"expiry_ms": 2000})
        self.wait_until(lambda: self.read_rule("delivery", "awaiting_restore"), ["confirmed", True])
        self.assertIn("rule rule is removed, but its load may still be shed", self.apply_rules())
        for body in ({}, [], {"reason": " "}, {"reason": 1}, {"reason": "x", "veiw": REGION}, {"reason": "x", "view": "R1"}):
            self.assertEqual(self.post_restore("rule", body)["status"], 400, body)
        self.assertEqual(self.post_restore("other", {"reason": "x"})["reason"], "unknown_rule")

        arguments = ("rules", "restore", "rule", "--reason", "cable repaired", "--url", self.url)
        for self.answer_status, self.answer_delay_s, delivery in ((503, 0, "rejected"), (204, 600, "not_confirmed")):
            result = run_command(*arguments)
            self.assertEqual(result.returncode, 1, result)
            self.assertIn(f"outcome expired and the delivery {delivery}", result.stderr)
        self.answer_delay_s = 0
        self.assertIn("outcome acknowledged", self.check_command(*arguments))
        self.assertEqual(send_request(f"{self.url}/v1/rules")["removed_rules"], [])
        self.assertEqual(send_request(f"{self.url}/v1/decisions")["decisions"][0]["reason"], "cable repaired")
        self.assertIn("cable repaired", self.read_log("a-1"))
        self.assertNotIn("webhook-secret", self.read_log("a-1"))

    def test_dispatcher_controls_a_signed_wildcard_rule(self) -> None:
        self.start_breaker()

        def run_rules(*arguments: str) -> str:
            return self.check_command("rules", *arguments, "--url", self.url)

        run_rules("inhibit", "--all", "--reason", "switching")
        secret_file = str(self.write_file("secret", SECRET + "\n"))
        self.apply_rules(dict(view="transformer/*", below=REGION, field="load_percent", shed_above=20, restore_below=10,
                              restore="manual", restore_spread_ms=500, webhook_secret_file=secret_file))
        self.assert_constant(self.list_commands, [], 2)
        listing = run_rules("list", "--state", "inhibited")
        self.assertEqual([(rule["view"], rule["value"]) for rule in json.loads(listing)["rules"]], [("transformer/T0", 24)])
        self.assertNotIn(SECRET, listing)
        run_rules("release", "--all", "--reason", "done")
        self.wait_until(lambda: send_request(f"{self.url}/v1/rules")["wildcard_rules"][0]["shed_count"], 1)
        run_rules("inhibit", "rule", "--reason", "crew on site")
        run_rules("restore", "rule", "--view", "transformer/*", "--reason", "repaired")
        self.wait_until(self.list_commands, ["shed condition", "restore operator"])
        self.assertIn("outcome acknowledged", run_rules("shed", "rule", "--view", "transformer/T0", "--reason", "alarm"))
        self.assertTrue(all(command["signed"] for command in self.commands.values()))

        first = send_request(f"{self.url}/v1/decisions?rule=rule&view=transformer/T0&limit=1")
        second = json.loads(run_rules("decisions", "--limit", "1", "--cursor", first["next_cursor"]))
        self.assertEqual([page["decisions"][0]["reason"] for page in (first, second)], ["alarm", "repaired"])
        for query in ("decisions?cursor=x", "decisions?view=T0", "rules?state=open", "rules?cursor=gA"):
            self.assertEqual(send_request(f"{self.url}/v1/{query}").get("status"), 400, query)

    def test_command_reaches_the_second_address_of_its_webhook(self) -> None:
        hosts_file = self.write_file("hosts", "127.0.0.2 scada.test\n127.0.0.1 scada.test localhost\n")
        self.environment["TIELINE_JAVA_OPTIONS"] = f"-Djdk.net.hosts.file={hosts_file}"
        self.start_breaker(host="scada.test")
        self.apply_rules({})
        self.wait_until(self.list_commands, ["shed condition"])
