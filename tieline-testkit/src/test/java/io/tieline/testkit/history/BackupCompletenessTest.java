package io.tieline.testkit.history;

import static io.tieline.testkit.history.HistoryFixture.SECOND;
import static io.tieline.testkit.history.HistoryFixture.SITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.history.HistoryAudit;
import io.tieline.engine.standby.operation.Backup;
import io.tieline.engine.standby.operation.BackupWriter;
import io.tieline.engine.standby.operation.ClusterRestorer;
import io.tieline.engine.topology.LossAcknowledgement;
import io.tieline.grid.GridApplication;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.raft.ReplicationLimits;
import io.tieline.store.Segment;
import io.tieline.store.SegmentName;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.MemoryStorage;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;

/** A backup or a restore has every segment that the catalog lists, or names those it lacks. */
final class BackupCompletenessTest {
  private final HistoryFixture site = new HistoryFixture(1, 3, 0);
  private final Map<String, byte[]> files = new HashMap<>();

  @Test
  void aStalledBackupHasTheReadingsOfSegmentsThatWereMergedMeanwhile() {
    for (int round = 0; round < 7; round++) {
      site.sendAndSeal(SECOND);
    }
    int expectedCount = site.getReadingCount();
    List<Segment> listed = site.getCatalog().segments();
    AdminClient admin = site.cluster.createAdminClient(SITE);
    CompletableFuture<Backup> result = startBackup(admin);
    site.world.runUntil(
        () ->
            files.size()
                > site.cluster.getNewestMap(SITE).getSites().getFirst().partitions().size(),
        10 * SECOND);
    ((SimulatedLoop) admin.getLoop()).pause();
    assertThat(files.keySet()).noneMatch(name -> name.startsWith(SegmentName.PREFIX));
    site.sendAndSeal(SECOND);
    site.waitUntil(
        "the inputs of the merge are deleted",
        () ->
            site.listVoters().stream()
                .noneMatch(
                    node -> listed.stream().anyMatch(HistoryFixture.getFiles(node)::hasFile)));
    ((SimulatedLoop) admin.getLoop()).resume();
    site.cluster.waitForResult(result);

    Backup backup = Backup.open(new MemoryStorage(files));
    assertThat(backup.segments().stream().mapToLong(Segment::rowCount).sum())
        .isGreaterThanOrEqualTo(expectedCount);
    assertThat(backup.findMissingSegments()).isEmpty();
    assertThat(restoreAndAudit(backup)).isEmpty();
  }

  @Test
  void aBackupAndItsRestoreNameACorruptSegmentUntilItsLossIsAcknowledged() {
    site.sendAndSeal(SECOND);
    Segment corrupt = site.getCatalog().segments().getFirst();
    site.sendAndSeal(SECOND);
    site.listVoters().forEach(node -> node.getDisk().flipRandomBit(corrupt.getFileName()));

    site.cluster.waitForResult(startBackup(site.admin));

    Backup backup = Backup.open(new MemoryStorage(files));
    assertThat(backup.findMissingSegments()).containsExactly(corrupt.withLost(true));
    assertThat(restoreAndAudit(backup)).containsExactly(corrupt.withLost(true));
    assertThat(
            restoreAndAudit(
                backup, (audit, _) -> audit.omitAcknowledgedLosses(backup.findMissingSegments())))
        .containsExactly(corrupt.withLost(true));

    site.cluster.waitForResult(
        LossAcknowledgement.acknowledgeLosses(site.admin, site.cluster.getNewestMap(SITE)));
    files.clear();
    site.cluster.waitForResult(startBackup(site.admin));
    Backup acknowledged = Backup.open(new MemoryStorage(files));
    assertThat(acknowledged.findMissingSegments()).isEmpty();
    assertThat(acknowledged.acknowledgedLostIds()).containsExactly(corrupt.id());

    // A manifest before version 4 lists no acknowledgement.
    Backup legacy =
        new Backup(
            acknowledged.storage(),
            acknowledged.map(),
            acknowledged.copies(),
            acknowledged.segments(),
            List.of());
    assertThat(acknowledged.countOmittedSegments()).isOne();
    assertThat(legacy.countOmittedSegments()).isOne();
    List<Segment> omitted = legacy.findMissingSegments();
    assertThat(omitted).containsExactly(corrupt.withLost(true));
    assertThat(restoreAndAudit(legacy, (audit, _) -> audit.omitAcknowledgedLosses(omitted)))
        .isEmpty();
  }

  private CompletableFuture<Backup> startBackup(AdminClient admin) {
    return new BackupWriter(admin, site.cluster.getNewestMap(SITE), new MemoryStorage(files))
        .writeBackup();
  }

  private static List<Segment> restoreAndAudit(Backup backup) {
    return restoreAndAudit(backup, (audit, map) -> audit.findMissingSegments(map.getSites()));
  }

  private static List<Segment> restoreAndAudit(
      Backup backup, BiFunction<HistoryAudit, ClusterMap, CompletableFuture<List<Segment>>> query) {
    SimulatedCluster restored =
        new SimulatedCluster(
            new SimulatedWorld(2), new GridApplication(), 16 << 10, ReplicationLimits.DEFAULT);
    SimulatedNode node = restored.addNodes(SITE, 1).getFirst();
    AdminClient admin = restored.createAdminClient(SITE);
    ClusterMap map =
        restored.waitForResult(
            new ClusterRestorer(admin, backup, List.of(node.getInfo())).restoreCluster());
    return restored.waitForResult(query.apply(new HistoryAudit(admin, map), map));
  }
}
