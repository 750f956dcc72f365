#!/usr/bin/python3
"""Runs reproductions on real processes, each in its own network namespace. Run it as root from the root of a checkout.

A script exits with 1 while its bug shows, with 0 if the promise holds, and with 2 if its set-up fails. The scripts in
known-issues.txt are expected to exit with 1, and with the listed message. One that passes fails the run, unless it is marked as a race.
"""
import argparse
import concurrent.futures
import dataclasses
import os
import pathlib
import re
import subprocess
import sys
import time

SCRIPT_DIRECTORY = pathlib.Path(__file__).resolve().parent
LOG_DIRECTORY = pathlib.Path("target/reproductions")
TIMEOUT_S = 600
FAILURE_LOG_LENGTH = 3_000


@dataclasses.dataclass(frozen=True)
class KnownIssue:
    failure_pattern: str
    is_race: bool
    is_manual: bool


def list_scripts() -> list[str]:
    """Returns every module that no other one imports."""
    paths = sorted(SCRIPT_DIRECTORY.glob("*/*.py"))
    imported_names = {name for path in paths for name in re.findall(r"^(?:from|import) (\w+)", path.read_text(), re.MULTILINE)}
    return [str(path.relative_to(SCRIPT_DIRECTORY)) for path in paths if path.stem not in imported_names]


def read_lines(file_name: str) -> list[str]:
    return [line for line in (SCRIPT_DIRECTORY / file_name).read_text().splitlines() if line and not line.startswith("#")]


def read_known_issues() -> dict[str, KnownIssue]:
    """Returns the expected failures by command."""
    issues = {}
    for line in read_lines("known-issues.txt"):
        heading, failure_pattern = line.split(": ", 1)
        command, _, marks = heading.partition(" [")
        issues[command] = KnownIssue(failure_pattern, "race" in marks, "manual" in marks)
    return issues


def run_script(command: str, issue: KnownIssue | None) -> bool:
    path, *arguments = command.split()
    log_path = LOG_DIRECTORY / (re.sub(r"\W+", "_", command) + ".log")
    start_s = time.monotonic()
    with log_path.open("w") as log_file:
        exit_code = subprocess.run(
            [SCRIPT_DIRECTORY / "isolate", "timeout", "--signal=INT", "--kill-after=60", str(TIMEOUT_S),
             sys.executable, "-B", SCRIPT_DIRECTORY / path, *arguments],
            stdin=subprocess.DEVNULL, stdout=log_file, stderr=subprocess.STDOUT).returncode
    log_text = log_path.read_text(errors="replace").strip()
    last_line = log_text.rpartition("\n")[2]
    if exit_code == 0 and issue is None:
        outcome = "passed"
    elif exit_code == 0 and issue is not None:
        outcome = "passed, although it is a known race" if issue.is_race else "FAILED: it passes, so remove it from known-issues.txt"
    elif exit_code == 1 and issue is not None and re.search(issue.failure_pattern, last_line):
        outcome = "failed as expected"
    else:
        outcome = "FAILED"
    print(f"{outcome}: {command} ({time.monotonic() - start_s:.0f} s): {last_line[:200]}", flush=True)
    if outcome == "FAILED":
        print(log_text[-FAILURE_LOG_LENGTH:], flush=True)
    return not outcome.startswith("FAILED")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("commands", nargs="*", help="scripts, such as 'clients/revoked_token.py --websocket'; all by default")
    parser.add_argument("--ci", action="store_true", help="run only the scripts in regressions.txt, and those in known-issues.txt that are not manual")
    parser.add_argument("--jobs", type=int, default=4, help="scripts at a time; each needs about 3 cores")
    options = parser.parse_args()
    issues = read_known_issues()
    ci_commands = [command for command, issue in issues.items() if not issue.is_manual] + read_lines("regressions.txt")
    commands = ci_commands if options.ci else options.commands or list_scripts()
    subprocess.run(["bin/tieline", "--version"], check=True)
    if any(command.startswith("connectors/") for command in commands):
        # Maven has no network in a script's namespace.
        for variable in ("KAFKA_CLASSPATH", "HIVEMQ_CLASSPATH"):
            os.environ[variable] = subprocess.check_output(
                [sys.executable, "-B", SCRIPT_DIRECTORY / "connectors/harness.py", variable], text=True).strip()
    LOG_DIRECTORY.mkdir(exist_ok=True)
    with concurrent.futures.ThreadPoolExecutor(options.jobs) as executor:
        results = list(executor.map(lambda command: run_script(command, issues.get(command)), commands))
    print(f"reproductions: {results.count(True)} passed, {results.count(False)} failed")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
