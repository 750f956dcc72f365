package io.tieline.cli.cluster;

import io.tieline.admin.AdminSession;
import io.tieline.cli.ConnectionOptions;
import io.tieline.cli.OutputOptions;
import io.tieline.cli.PositiveIntegerConverter;
import io.tieline.protocol.admin.ClusterStatus;
import io.tieline.protocol.cluster.ClusterMap;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs one operation in a session, then prints the cluster's status. */
abstract class ClusterSubcommand implements Callable<Integer> {
  @Mixin ConnectionOptions connection;
  @Mixin OutputOptions output;
  @Spec CommandSpec command;

  @Option(
      names = "--timeout-seconds",
      converter = PositiveIntegerConverter.class,
      paramLabel = "N",
      description = "How long to retry each step. Default: ${DEFAULT-VALUE}.")
  int timeoutSeconds = 120;

  /** Runs the operation, and returns the map after it. */
  abstract ClusterMap execute(AdminSession session) throws IOException, InterruptedException;

  int getExitCode(ClusterStatus status) {
    return 0;
  }

  @Override
  public final Integer call() throws IOException, InterruptedException {

    try (AdminSession session =
        new AdminSession(connection.getCredentials(), Duration.ofSeconds(timeoutSeconds))) {
      ClusterMap map = execute(session);
      ClusterStatus status = session.runOperation(admin -> ClusterStatus.collect(admin, map));
      output.printResult(status, formatStatus(status));
      return getExitCode(status);
    }
  }

  final void printProgress(String message) {
    PrintWriter errorOutput = command.commandLine().getErr();
    errorOutput.println(message);
    errorOutput.flush();
  }

  /** Counts the nodes and the partitions of each application version. */
  private static List<String> describeVersions(ClusterStatus status) {
    List<String> nodeVersions =
        status.sites().stream()
            .flatMap(site -> site.nodes().stream())
            .map(ClusterStatus.Node::applicationVersion)
            .toList();
    List<String> activeVersions =
        status.sites().stream()
            .flatMap(site -> site.groups().stream())
            .map(ClusterStatus.Group::applicationVersion)
            .toList();
    return Stream.concat(nodeVersions.stream(), activeVersions.stream())
        .filter(version -> !version.isEmpty())
        .distinct()
        .map(version ->
            "application version %s is on %d nodes, and active in %d partitions"
                .formatted(
                    version,
                    Collections.frequency(nodeVersions, version),
                    Collections.frequency(activeVersions, version)))
        .toList();
  }

  private static String formatStatus(ClusterStatus status) {
    List<String> lines = new ArrayList<>();
    for (ClusterStatus.Site site : status.sites()) {
      lines.add(
          "site "
              + site.name()
              + " (map version "
              + site.mapVersion()
              + ", topology version "
              + site.topologyVersion()
              + ")");
      for (ClusterStatus.Node node : site.nodes()) {
        lines.add(
            String.format(
                "  node %-14s %-26s owns %d of %d  %s%s%s%s",
                node.name(),
                node.httpUrl(),
                node.ownedCount(),
                node.replicaCount(),
                node.problem().isEmpty() ? "ready" : node.problem(),
                node.draining() ? ", draining" : "",
                node.slow() ? ", slow" : "",
                node.rack().isEmpty() ? "" : ", rack " + node.rack()));
      }
      for (ClusterStatus.Group group : site.groups()) {
        lines.add(
            String.format(
                "  %-9s %-9d owner %-14s replicas %s%s",
                group.catalog() ? "catalog" : "partition",
                group.id(),
                group.owner() == null ? "-" : group.owner(),
                String.join(",", group.replicas()),
                group.catalog() ? "" : "  " + group.sourceCount() + " sources"));
        group.problems().forEach(problem -> lines.add("    " + problem));
      }
    }
    lines.addAll(describeVersions(status));
    lines.add(
        "cluster "
            + status.clusterId()
            + " ("
            + status.application()
            + ") is "
            + (status.healthy() ? "healthy" : "not healthy"));
    return String.join("\n", lines);
  }
}
