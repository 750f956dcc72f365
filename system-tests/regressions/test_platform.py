"""HTTP framing, and commands without a locale."""

import json
import socket
import urllib.parse

from cluster import ClusterTest, get_time_ms, run_command


class PlatformTest(ClusterTest):
    def exchange_request(self, request_line, headers="", body=""):
        """Closes the sending side after the request, and returns the first status line once the node has closed too."""
        with socket.create_connection(("127.0.0.1", urllib.parse.urlsplit(self.url).port), timeout=10) as connection:
            connection.sendall(f"{request_line}\r\nHost: 127.0.0.1\r\nContent-Type: text/csv\r\n{headers}\r\n{body}".encode())
            connection.shutdown(socket.SHUT_WR)
            with connection.makefile() as response:
                return response.read().partition("\n")[0]

    def test_http_framing(self):
        self.start_cluster(("a", range(1)))
        body = f"meter_id,timestamp_ms,power_w\nM0,{get_time_ms()},5\n"
        length, post = f"Content-Length: {len(body)}\r\n", "POST /v1/readings HTTP/1."
        self.assertEqual(self.exchange_request(post + "1", length, body[:-2]), "")
        self.wait_until(lambda: self.exchange_request(post + "1", length, body), "HTTP/1.1 200 OK")
        self.assertEqual(self.exchange_request(post + "0", length + "Expect: 100-continue\r\n", body), "HTTP/1.0 200 OK")
        self.assertEqual(self.exchange_request("GET /v1/queries/meters HTTP/1.1"), "HTTP/1.1 200 OK")
        self.assertEqual(
            self.exchange_request(post + "1", "Transfer-Encoding: gzip, chunked\r\n", "0\r\n\r\n"), "HTTP/1.1 501 Not Implemented"
        )

    def test_arguments_are_utf_8_without_a_locale(self):
        topology_file = self.write_file("grid.csv", "meter_id,transformer_id,substation_id,region_id,site\nZähler,T,S,R1,a\n")
        self.start_cluster(options=("--topology", topology_file))
        result = run_command("query", "meters", "--search", "äh", "--json", "--url", self.url, environment={"LC_ALL": "C"})
        self.assertEqual([match["view"] for match in json.loads(result.stdout)["matches"]], ["meter/Zähler"])
