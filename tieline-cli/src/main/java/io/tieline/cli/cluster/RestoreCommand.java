package io.tieline.cli.cluster;

import io.tieline.admin.AdminSession;
import io.tieline.admin.BackupDirectory;
import io.tieline.engine.history.HistoryAudit;
import io.tieline.engine.history.QuotaForecast;
import io.tieline.engine.standby.operation.Backup;
import io.tieline.engine.standby.operation.ClusterRestorer;
import io.tieline.engine.topology.PartitionVerifier;
import io.tieline.protocol.admin.ClusterStatus;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.SiteEpoch;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.store.Segment;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "restore",
    description =
        "Create a cluster from a backup, on the empty nodes in --url and --nodes. Repeat the same command to finish an interrupted run.")
final class RestoreCommand extends ClusterSubcommand {
  @Mixin NodeListOption nodeList;

  @Option(names = "--input", required = true, paramLabel = "DIRECTORY", description = "The backup.")
  Path inputDirectory;

  private List<MissingHistory> missingHistory = List.of();

  private boolean serving;

  @Override
  ClusterMap execute(AdminSession session) throws IOException, InterruptedException {
    Backup backup = BackupDirectory.openBackup(inputDirectory);
    List<NodeInfo> nodes = nodeList.fetchNodes(session, connection);
    long startUnixMs = System.currentTimeMillis();
    ClusterMap map =
        session.runOperation(admin -> new ClusterRestorer(admin, backup, nodes).restoreCluster());
    serving =
        session.runOperation(
            admin -> PartitionVerifier.waitUntilVerified(admin, map, map.getSites()));
    if (!serving) {
      printProgress("the cluster does not serve yet; the status names the cause");
    }
    SiteEpoch.Loss loss = map.getSites().getFirst().epoch().findInitialLoss();
    if (loss == null || loss.endUnixMs() < startUnixMs) {
      printProgress("an earlier command has restored this backup, so this one changed no data");
    }
    missingHistory =
        MissingHistory.summarizeSegments(findMissingSegments(session, map, map.getSites(), backup));
    Instant completeTime = Instant.ofEpochMilli(backup.getCompleteUnixMs());
    printProgress(
        missingHistory.isEmpty()
            ? "restored every event that was acknowledged before %s%s; send the later ones again"
                .formatted(
                    completeTime, BackupCommand.describeLosses(backup.countOmittedSegments()))
            : "the restore is incomplete. Send the events from %s on again. The backup lacks these earlier rows, or they exceed the nodes' max_history_bytes:%s"
                .formatted(completeTime, MissingHistory.formatLines(missingHistory)));
    printProgress(
        "armed rules send no command until you run 'tieline rules apply' on this cluster");
    return map;
  }

  /**
   * Returns what {@code sites} lack after they have started from {@code backup}. A segment that the
   * backup lacks, or that has no room, counts even if the partition has expired it since.
   */
  static List<Segment> findMissingSegments(
      AdminSession session, ClusterMap map, List<SiteMap> sites, Backup backup)
      throws IOException, InterruptedException {
    Map<Long, Segment> segmentsById = new TreeMap<>();
    backup.findMissingSegments().stream()
        .filter(segment -> sites.contains(map.getHomeSite(segment.groupId())))
        .forEach(segment -> segmentsById.put(segment.id(), segment));
    session
        .runOperation(admin -> new HistoryAudit(admin, map).findMissingSegments(sites))
        .forEach(segment -> segmentsById.put(segment.id(), segment));
    List<Segment> restorable = backup.readRestorableSegments();
    session
        .runOperation(admin -> QuotaForecast.findExcessSegments(admin, map, sites, restorable))
        .forEach(segment -> segmentsById.put(segment.id(), segment));
    backup.acknowledgedLostIds().forEach(segmentsById::remove);
    List<Segment> segments = List.copyOf(segmentsById.values());
    return session.runOperation(
        admin -> new HistoryAudit(admin, map).omitAcknowledgedLosses(segments));
  }

  @Override
  int getExitCode(ClusterStatus status) {
    return serving && missingHistory.isEmpty() ? 0 : 1;
  }
}
