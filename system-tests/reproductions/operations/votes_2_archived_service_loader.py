"""UPG-3: an upgrade ends every node if the application loads one of its own classes with ServiceLoader in a static initializer.

With --in-type, the field is in GateType: the nodes run, but acknowledged events silently get the effect of version 2.
--control creates the class with `new`.
"""
import pathlib
import sys

from harness import Cluster, log_message, run_scenario
from parking import build_application
from votes_common import check_passage, create_parking_cluster, restart_nodes


def build_version(cluster, factor, is_control):
    holder = "GateType" if "--in-type" in sys.argv else "ParkingApplication"
    declaration = "implements SourceType {" if holder == "GateType" else "implements Application {"
    expression = "new FixedWeight()" if is_control else "java.util.ServiceLoader.load(Weight.class).findFirst().orElseThrow()"
    class_path = build_application(cluster, str(factor), [
        (holder + ".java", declaration, declaration + """
  public interface Weight { long getFactor(); }
  public static final class FixedWeight implements Weight { public long getFactor() { return %d; } }
  static final Weight WEIGHT = %s;""" % (factor, expression)),
        ("GateType.java", "+ event.get(", "+ %s.WEIGHT.getFactor() * event.get(" % holder)])
    prefix = "io.tieline.examples.parking." + holder
    pathlib.Path(class_path, "META-INF/services", prefix + "$Weight").write_text(prefix + "$FixedWeight\n")
    return class_path


def run_test(is_control):
    cluster = Cluster()
    builds = [build_version(cluster, factor, is_control) for factor in (1, 2)]
    create_parking_cluster(cluster, builds[0])
    problems = check_passage(cluster, 1, 30, 30)
    restart_nodes(cluster, builds[1])
    log_message(pathlib.Path(cluster.nodes["a-1"]["log_file"]).read_text()[-4000:])
    problems += ["expected %s to run, got exit code %d" % (name, node["process"].poll()) for name, node in cluster.nodes.items() if node["process"].poll()]
    return problems + check_passage(cluster, 2, 30, 90)


run_scenario(run_test)
