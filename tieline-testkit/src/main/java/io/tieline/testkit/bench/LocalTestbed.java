package io.tieline.testkit.bench;

import io.tieline.devtools.load.ClusterAccess;
import io.tieline.devtools.local.LocalCluster;
import io.tieline.devtools.local.LocalClusterOptions;
import io.tieline.devtools.local.LocalNode;
import io.tieline.devtools.process.FileTrees;
import io.tieline.grid.GridApplication;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.Topology;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A local cluster that exists for one benchmark. A failed run leaves the logs behind. */
public final class LocalTestbed implements AutoCloseable {
  private final LocalCluster cluster;
  private final boolean temporary;
  private final BenchOptions options;
  private final Thread shutdownHook = new Thread(this::removeCluster, "remove-benchmark-cluster");
  private double startSeconds;
  private volatile boolean keepsLogs = true;

  private LocalTestbed(LocalCluster cluster, boolean temporary, BenchOptions options) {
    this.cluster = cluster;
    this.temporary = temporary;
    this.options = options;
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  public static LocalTestbed start(
      BenchOptions options, BenchOptions.Local target, Topology topology)
      throws IOException, InterruptedException {
    Path directory =
        target.directory() == null
            ? Files.createTempDirectory("tieline-bench-")
            : target.directory();
    options
        .progress()
        .accept(
            "starting "
                + topology.listSites().size() * target.nodesPerSite()
                + " nodes in "
                + directory);
    long startNs = System.nanoTime();
    LocalClusterOptions clusterOptions =
        LocalClusterOptions.create(GridApplication.NAME, topology.listSites())
            .withNodesPerSite(target.nodesPerSite())
            .withApplicationSettings(target.settings())
            .withJvmOptions(target.jvmOptions())
            .withTls(target.tls())
            .withEmulatedInSite(target.emulatedInSite());
    LocalTestbed testbed =
        new LocalTestbed(
            LocalCluster.start(
                directory, clusterOptions, GridGraph.build(topology, target.settings())),
            target.directory() == null,
            options);
    testbed.startSeconds = (System.nanoTime() - startNs) / 1e9;
    return testbed;
  }

  public LocalCluster getCluster() {
    return cluster;
  }

  /** Returns the time from the first process's start until every node was ready. */
  double getStartSeconds() {
    return startSeconds;
  }

  public ClusterAccess createAccess() throws IOException {
    return new ClusterAccess(
        cluster.getNodes().stream().map(LocalNode::httpUrl).toList(), cluster.getCredentials());
  }

  private List<String> describeStoppedNodes() throws IOException {
    List<String> descriptions = new ArrayList<>();
    for (LocalNode node : cluster.getNodes()) {
      if (!node.toProcess().isRunning()) {
        descriptions.add("node " + node.name() + " has stopped; see " + node.logFile());
      }
    }
    return descriptions;
  }

  /** Adds the stopped nodes and the start time. The logs of a correct run need not be kept. */
  public void completeReport(Report report) throws IOException {
    report.addErrors(describeStoppedNodes()).putNumber("cluster_start_s", startSeconds);
    keepsLogs = !report.getErrors().isEmpty() || options.requireLocal("bench").keepsLogs();
  }

  @Override
  public void close() {
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    removeCluster();
  }

  private void removeCluster() {
    cluster.close();
    try {
      if (temporary && keepsLogs) {
        for (LocalNode node : cluster.getNodes()) {
          FileTrees.deleteTree(Path.of(node.dataDirectory()));
        }
        options.progress().accept("the logs are in " + cluster.getDirectory());
      } else if (temporary) {
        FileTrees.deleteTree(cluster.getDirectory());
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
