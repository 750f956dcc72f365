"""Events, samples and the reliability report over HTTP and from the command line."""

import json
import urllib.request

from cluster import ClusterTest, find_free_port, get_time_ms, run_command, send_request


class EventTest(ClusterTest):
    def run_json(self, *arguments):
        return json.loads(self.check_command(*arguments, "--url", self.url, "--json").splitlines()[-1])

    def list_events(self, query):
        return [(event["type"], event["view"]) for event in send_request(f"{self.url}/v1/events?{query}")["events"]]

    def test_an_outage_is_recorded_and_survives_a_restart(self):
        start_ms = get_time_ms()
        self.start_cluster(("a", range(4)), ("a", range(4, 8)))
        gateway = self.start_gateway(range(8), 100, feed="gateway")
        self.wait_until(self.read_power, ("fresh", 800))
        gateway.powers_w[0] = None
        starts = [("outage_start", "meter/M0"), ("outage_start", "transformer/T0")]
        self.wait_until(lambda: self.list_events("view=region/R1&type=outage_start"), starts)
        gateway.powers_w[0] = 100
        self.wait_until(lambda: len(self.list_events("type=outage_end")), 2)

        history_url = f"{self.url}/v1/history/region/R1?field=power_w"
        self.wait_until(lambda: [sample["mean"] for sample in send_request(history_url)["samples"][-1:]], [800], 40)
        with urllib.request.urlopen(history_url + "&format=csv") as response:
            rows = response.read().decode().splitlines()
        self.assertEqual(rows[0], "unix_ms,min,mean,max,status")
        self.assertRegex(rows[1], r"^\d+,,,,stale$")
        self.assertIn(",800,800,800,fresh", "\n".join(rows))
        self.assertEqual(self.check_command("history", "region/R1", "--csv", "--url", self.url).splitlines()[: len(rows)], rows)

        events = self.run_json("events", "transformer/T0", "--type", "outage_start,outage_end")["events"]
        self.assertEqual(len(events), 4)
        self.run_local("stop")
        self.run_local("start", "--topology", self.directory / "grid.csv")
        options = ("--type", "outage_start,outage_end", "--from", "10m", "--seconds", 3, "--url", self.url, "--json")
        self.assertEqual(list(map(json.loads, self.check_command("events", "--follow", *options).splitlines())), events)
        report = self.run_json("report", "reliability", "region/R1", "--from", start_ms, "--to", "now")
        self.assertEqual([report[name] for name in ("saidi_minutes", "saifi", "caidi_minutes", "maifi")], [0, 0, None, 1 / 8])
        self.assertGreater(report["unknown_meter_minutes"], 0)
        report = self.run_json("report", "reliability", "--sustained-after-ms", 0)
        self.assertAlmostEqual(report["saidi_minutes"], events[2]["value"]["duration_ms"] / 60_000 / 8)

        for path, status, detail in (
            ("events?cursor=x", 400, "cursor must be"),
            ("events?from_unix_ms=2&to_unix_ms=1", 400, "to_unix_ms must be"),
            ("events?type=outage", 400, "type must list some of outage_start, outage_end"),
            ("events?view_type=transformers", 400, "view_type must list some of meter"),
            ("events?wait_ms=30001", 400, "wait_ms must be"),
            ("events?view=transformer/T9", 404, "no transformer"),
            ("history/region/R1?field=watts", 400, "field must be one of meter_count"),
            ("history/region/R1?field=power_w&from_unix_ms=0&step_ms=1000", 400, "the limit is 10080"),
            ("history/region/R1?field=power_w&from_unix_ms=2&to_unix_ms=1", 400, "at most to_unix_ms"),
            ("history/region/R9?field=power_w", 404, "no region"),
            ("history/meter/M0?field=power_w", 400, "source type"),
            ("reports/reliability?from_unix_ms=2&to_unix_ms=1", 400, "at most to_unix_ms"),
        ):
            problem = send_request(f"{self.url}/v1/{path}")
            self.assertEqual(problem["status"], status, path)
            self.assertIn(detail, problem["detail"])
        self.assertIn("expected Unix milliseconds", run_command("events", "--from", "yesterday").stderr)

    def test_a_follower_prints_an_outage_that_is_dated_before_its_start(self):
        topology = self.write_file(
            "slow.csv", "meter_id,transformer_id,substation_id,region_id,site,report_interval_s\nM0,T0,S0,R1,a,8\n"
        )
        self.start_cluster(options=("--topology", topology))
        gateway = self.start_gateway(range(1), 100)
        self.wait_until(self.read_power, ("fresh", 100))
        gateway.stop()
        self.assert_constant(lambda: self.list_events("type=outage_start"), [], 11)
        output = self.check_command("events", "--follow", "--seconds", 18, "--url", self.url)
        self.assertRegex(output, "outage_start +meter/M0")
        self.assertIn("decisions", self.check_command("rules", "decisions", "--from", "10m", "--url", self.url))
        report = self.check_command("report", "reliability", "--from", "2020-01-01", "--to", "2020-01-02", "--url", self.url)
        self.assertRegex(report, "Range +2020-01-01T00:00:00.* to 2020-01-02T00:00:00")
        result = run_command(
            "sink", "kafka", "--bootstrap-servers", "127.0.0.1:%d" % find_free_port(), "--events-topic", "events",
            "--event-types", "outage", "--url", self.url, timeout_s=30,
        )
        self.assertIn("type must list some of", result.stderr)
