"""A webhook receiver for rule commands, and a writer of rule files."""
import http.server
import json
import threading


class CommandReceiver:
    """Acknowledges every command, and records each id once in `commands`."""

    def __init__(self):
        commands = self.commands = []

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                command = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                if command not in commands:
                    commands.append(command)
                self.send_response(200)
                self.send_header("Content-Length", "0")
                self.end_headers()

            def log_message(self, *unused):
                pass

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{server.server_port}/"
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def arm_rules(self, cluster, *rules):
        document = {"rules": [{"mode": "armed", "webhook": self.url, **rule} for rule in rules]}
        cluster.run_command("rules", "apply", cluster.write_file("rules.yaml", [json.dumps(document)]))
