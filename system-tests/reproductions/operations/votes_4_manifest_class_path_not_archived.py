"""UPG-3: acknowledged events get the effect of version 2 if the changed library is on the class path through the manifest's Class-Path.

The application overrides getVersion(). --control also lists the library in TIELINE_CLASSPATH.
"""
import pathlib
import zipfile

from harness import Cluster, run_scenario
from parking import build_application
from votes_common import check_passage, create_parking_cluster, restart_nodes


def build_jars(cluster, factor, is_control):
    classes = pathlib.Path(build_application(cluster, str(factor), [
        ("ParkingApplication.java", "implements Application {", 'implements Application { @Override public String getVersion() { return "%d"; }' % factor),
        ("GateType.java", "final class GateType", "final class Weight { static long getFactor() { return %d; } }\nfinal class GateType" % factor),
        ("GateType.java", "+ event.get(", "+ Weight.getFactor() * event.get(")]))
    paths = [str(classes.parent / name) for name in ("parking.jar", "weight.jar")]
    with zipfile.ZipFile(paths[0], "w") as application, zipfile.ZipFile(paths[1], "w") as library:
        application.writestr("META-INF/MANIFEST.MF", "Manifest-Version: 1.0\nClass-Path: weight.jar\n")
        for file in filter(pathlib.Path.is_file, classes.rglob("*")):
            (library if file.name == "Weight.class" else application).write(file, file.relative_to(classes))
    return ":".join(paths) if is_control else paths[0]


def run_test(is_control):
    cluster = Cluster()
    builds = [build_jars(cluster, factor, is_control) for factor in (1, 2)]
    create_parking_cluster(cluster, builds[0])
    problems = check_passage(cluster, 1, 30, 30)
    restart_nodes(cluster, builds[1])
    return problems + check_passage(cluster, 2, 30, 90)


run_scenario(run_test)
