"""Runs SampleApplication.java on the harness of system-tests/reproductions/recovery."""
import os
import pathlib
import subprocess
import sys

sys.path[:0] = [os.environ.get("HARNESS_DIRECTORY", "system-tests/reproductions/recovery"), "clients/python"]
from harness import TIELINE, log, require, run_scenario, wait_until  # noqa: E402, F401


def compile_application(cluster, *enabled_constants):
    """Compiles the application, and selects it for the processes that start afterwards."""
    directory = pathlib.Path(cluster.directory, "-".join(("classes", *enabled_constants)))
    (directory / "META-INF/services").mkdir(parents=True, exist_ok=True)
    (directory / "META-INF/services/io.tieline.api.Application").write_text("SampleApplication\n")
    source = pathlib.Path(__file__).with_name("SampleApplication.java").read_text()
    for name in enabled_constants:
        source = source.replace(f"{name} = false", f"{name} = true")
    (directory / "SampleApplication.java").write_text(source)
    compiler = subprocess.check_output([TIELINE, "--print-jdk"], text=True).strip() + "/bin/javac"
    subprocess.run([compiler, "-cp", "tieline-cli/target/lib/*", directory / "SampleApplication.java"], check=True)
    os.environ["TIELINE_CLASSPATH"] = str(directory)


def create_cluster(cluster, nodes_per_site, *enabled_constants):
    compile_application(cluster, *enabled_constants)
    write_file = cluster.write_file
    cluster.write_file = lambda name, lines: write_file(name, ["application: sample"] * name.endswith(".yaml") + lines)
    cluster.create("ab", nodes_per_site)
