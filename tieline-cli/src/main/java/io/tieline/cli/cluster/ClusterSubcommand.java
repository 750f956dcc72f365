package io.tieline.cli.cluster;

import io.tieline.admin.AdminSession;
import io.tieline.protocol.admin.ClusterStatus;
import io.tieline.protocol.admin.ConfirmationWait;
import io.tieline.protocol.cluster.ClusterMap;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** Runs one operation in a session, then prints the cluster's status. */
abstract class ClusterSubcommand extends SessionSubcommand {
  /** Runs the operation, and returns the map after it. */
  abstract ClusterMap execute(AdminSession session) throws IOException, InterruptedException;

  int getExitCode(ClusterStatus status) {
    return 0;
  }

  @Override
  final int runCommand(AdminSession session) throws IOException, InterruptedException {
    ClusterMap map = execute(session);
    ClusterStatus status = session.runOperation(admin -> ClusterStatus.collect(admin, map));
    output.printResult(status, formatStatus(status));
    return getExitCode(status);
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
      if (!site.hostSite().equals(site.name())) {
        lines.add("  hosted by site " + site.hostSite() + ", in epoch " + site.epoch());
      }
      ConfirmationWait wait = site.confirmationWait();
      if (wait != null) {
        lines.add("  UNCONFIRMED: " + wait.describeWait());
      }
      ClusterStatus.Standby standby = site.standby();
      if (standby != null) {
        lines.add(
            "  standby in site "
                + standby.site()
                + ": "
                + (standby.lagMs() == null ? "no copy" : "lag " + standby.lagMs() + " ms")
                + (standby.missingHistoryBytes() == 0
                    ? ""
                    : ", still copying "
                        + standby.missingHistoryBytes()
                        + " bytes of stored readings"));
      }
      site.placementWarnings().forEach(warning -> lines.add("  " + warning));
      for (ClusterStatus.Node node : site.nodes()) {
        lines.add(
            String.format(
                "  node %-14s %-26s owns %d of %d  %s%s%s%s%s",
                node.name(),
                node.httpUrl(),
                node.ownedCount(),
                node.replicaCount(),
                node.problem().isEmpty() ? "ready" : node.problem(),
                node.draining() ? ", draining" : "",
                node.slow() ? ", slow" : "",
                node.rack().isEmpty() ? "" : ", rack " + node.rack(),
                node.host().isEmpty() || node.host().equals(node.name())
                    ? ""
                    : ", host " + node.host()));
        node.deposedHistories()
            .forEach(history ->
                lines.add(
                    "    keeps a history of partition %d, set aside at %s after %s; run 'tieline cluster salvage'"
                        .formatted(
                            history.partitionId(),
                            Instant.ofEpochSecond(history.unixMs() / 1000),
                            history.reason())));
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
    status
        .cutLinks()
        .forEach(link ->
            lines.add("site " + link.site() + " gets no reply from site " + link.otherSite()));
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
