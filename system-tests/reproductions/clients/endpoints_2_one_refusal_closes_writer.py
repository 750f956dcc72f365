#!/usr/bin/env python3
"""JAVA-1, JAVA-3: a writer closes only "after every node has begun to refuse the token" (docs/java-client.md).

A new token has reached the node of site a, but not yet that of site b. A gateway writes only a meter of site a.
The node of site a is paused for 5 s. Expected: the next reading is SAVED.
--pause-client pauses the gateway instead. --control copies tokens.yaml to site b too.
"""

import pathlib
import shutil
import signal
import sys
import time

from local_cluster import IS_CONTROL, run_check

PAUSE_S = 5
ATTEMPT_COUNT = 4


def check_writer(cluster):
    cluster.start_nodes(("a", [0]), ("b", [1]), node_count=1, options=["--tls"])
    security_directory = cluster.directory / "cluster/security"
    tokens_file, tokens_copy = security_directory / "tokens.yaml", cluster.directory / "tokens-b.yaml"
    shutil.copy(tokens_file, tokens_copy)
    configuration_file = next(pathlib.Path(cluster.list_nodes("b")[0]["data_directory"]).parent.glob("*.yaml"))
    configuration_file.write_text(configuration_file.read_text().replace(str(tokens_file), str(tokens_copy)))
    cluster.signal_site("b", signal.SIGKILL)
    time.sleep(1)
    cluster.run_local("start-node", "b-1")
    if str(tokens_copy) not in configuration_file.read_text():
        raise RuntimeError(f"start-node has replaced tokens_file in {configuration_file}")
    token = cluster.run_command("security", "create-token", "gateway", "--role", "ingest", "--directory", security_directory).strip()
    if IS_CONTROL:
        shutil.copy(tokens_file, tokens_copy)
    time.sleep(3)
    program = cluster.start_java("TokenWriter.java", cluster.list_nodes("a")[0]["http_url"], security_directory / "ca.pem", token)

    def send_reading():
        program.send_line()
        return program.wait_for_line("RESULT")

    def send_signal(signal_number):
        if "--pause-client" in sys.argv:
            program.process.send_signal(signal_number)
        else:
            cluster.signal_site("a", signal_number)

    for _ in range(2):
        if (result := send_reading()) != "SAVED":
            raise RuntimeError(f"a reading before the pause has the result {result}")
        time.sleep(5)
    for attempt in range(1, ATTEMPT_COUNT + 1):
        send_signal(signal.SIGSTOP)
        time.sleep(PAUSE_S)
        send_signal(signal.SIGCONT)
        time.sleep(3.4)
        if (result := send_reading()) != "SAVED":
            break
    return result != "SAVED", f"expected SAVED after pause {attempt}, got {result}"


run_check(check_writer)
