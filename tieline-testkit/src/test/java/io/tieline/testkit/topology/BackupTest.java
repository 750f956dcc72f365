package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.engine.partition.replica.PartitionState;
import io.tieline.engine.rule.RuleAdministration;
import io.tieline.engine.rule.book.Rule;
import io.tieline.engine.standby.operation.Backup;
import io.tieline.engine.standby.operation.BackupWriter;
import io.tieline.engine.standby.operation.ClusterRestorer;
import io.tieline.engine.standby.operation.SiteTakeover;
import io.tieline.grid.GridApplication;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.Transformer;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.CheckpointInfo;
import io.tieline.protocol.admin.SiteCopy;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.raft.ReplicationLimits;
import io.tieline.runtime.wire.WireReader;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.MemoryStorage;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups and restores beside other commands. */
final class BackupTest {
  private final SiteLossFixture fixture = new SiteLossFixture(1);
  private final SimulatedCluster cluster = fixture.cluster;

  @ParameterizedTest
  @ValueSource(ints = {50, 100, 150})
  void theCheckpointsOfABackupHaveTheSettingsOfItsMap(int delayMs) {
    AdminClient admin = cluster.createAdminClient("a");
    ClusterMap map = fixture.getMap();
    fixture.world.schedule(
        delayMs * MS,
        () -> {
          var unused =
              admin.changeSettings(
                  map, map.getSites().getFirst(), Map.of("silent_after_ms", "9000"));
        });
    Backup backup = fixture.writeBackup(new HashMap<>());
    SiteCopy copy = backup.copies().getFirst();
    CheckpointInfo checkpoint = copy.listPartitionCheckpoints().getLast();
    PartitionState state = cluster.getNode("a-1").getNode().getPartitionHost().createState();
    state.restoreSnapshot(
        checkpoint.index(),
        new WireReader(backup.storage().readFile(checkpoint.getFileNameIn(copy.id()))));
    assertThat(Objects.requireNonNull(state.getGraph()).getSettings().silentAfterMs())
        .isEqualTo(backup.map().getSettings().silentAfterMs());
  }

  @Test
  void checkpointsBeyondTheHeapShareAreServedFromTemporaryFiles() {
    fixture.world.setMaxHeapBytes(8);

    Backup backup = fixture.writeBackup(new HashMap<>());

    for (SiteCopy copy : backup.copies()) {
      assertThat(copy.checkpoints())
          .allMatch(checkpoint ->
              checkpoint.matchesBytes(
                  backup.storage().readFile(checkpoint.getFileNameIn(copy.id()))));
    }
    assertThat(countSpilledFiles()).isPositive();
    fixture.world.setMaxHeapBytes(1 << 30);
    cluster.waitUntil("the files are deleted", 10_000 * MS, () -> countSpilledFiles() == 0);
  }

  private long countSpilledFiles() {
    return cluster.listNodes().stream()
        .flatMap(node -> node.getDisk().captureImage().keySet().stream())
        .filter(name -> name.startsWith("spilled-checkpoint-"))
        .count();
  }

  @Test
  void aBackupDuringRulesApplyHasTheRulesOfOneFile() {
    RuleAdministration administration =
        new RuleAdministration(cluster.createAdminClient("a"), fixture.getMap());
    for (int delayMs = 0; delayMs < 400; delayMs += 40) {
      long threshold = 1_000 + delayMs;
      var replacement =
          administration.replaceRules(
              GridDraft.computeMasks(fixture.topology.buildDraft()).keySet().stream()
                  .filter(view -> view.type().equals("transformer"))
                  .map(view ->
                      new Rule(
                          threshold + view.id(),
                          view,
                          "power_w",
                          threshold,
                          800,
                          0,
                          false,
                          "",
                          5_000))
                  .toList());
      fixture.world.runFor(delayMs * MS);
      Backup backup = fixture.writeBackup(new HashMap<>());
      cluster.waitForResult(replacement);

      SimulatedCluster restored = createEmptyCluster();
      AdminClient admin = restored.createAdminClient("a");
      ClusterMap map =
          restored.waitForResult(
              new ClusterRestorer(
                      admin,
                      backup,
                      restored.listNodes().stream().map(SimulatedNode::getInfo).toList())
                  .restoreCluster());
      restored.getWorld().runFor(3_000 * MS);
      RuleAdministration.RuleList list =
          restored.waitForResult(new RuleAdministration(admin, map).listRules());
      assertThat(list.unreachableSites()).isEmpty();
      assertThat(
              list.rules().stream().map(status -> status.rule().name().substring(0, 4)).distinct())
          .as("rule files in the backup after %d ms", delayMs)
          .hasSizeBetween(delayMs == 0 ? 0 : 1, 1);
    }
  }

  @Test
  void aRestoreOmitsANodeWhoseDiskCorruptsItsSeeds() {
    Backup backup = fixture.writeBackup(new HashMap<>());
    SimulatedCluster restored = createEmptyCluster();
    restored.addNodes("a", 2);
    restored.getNode("a-2").getDisk().corruptWrites(CheckpointInfo.FILE_NAME.asMatchPredicate());
    List<NodeInfo> nodes = restored.listNodes().stream().map(SimulatedNode::getInfo).toList();
    ClusterMap map =
        restored.waitForResult(
            new ClusterRestorer(restored.createAdminClient("a"), backup, nodes).restoreCluster());
    assertThat(map.getSites().getFirst().listGroups())
        .allSatisfy(group -> assertThat(group.replicas()).containsOnly("a-1", "a-3"));
  }

  @Test
  void aRestoreIsNotRepeatedOnceItsClusterHasChanged() {
    Backup backup = fixture.writeBackup(new HashMap<>());
    SimulatedCluster restored = createEmptyCluster();
    List<NodeInfo> nodes = restored.listNodes().stream().map(SimulatedNode::getInfo).toList();
    AdminClient admin = restored.createAdminClient("a");
    restored.waitForResult(new ClusterRestorer(admin, backup, nodes).restoreCluster());
    ClusterMap map =
        restored.waitForResult(new ClusterRestorer(admin, backup, nodes).restoreCluster());
    restored.waitForResult(
        admin.changeSettings(map, map.getSites().getFirst(), Map.of("silent_after_ms", "9000")));
    assertThatThrownBy(() ->
            restored.waitForResult(new ClusterRestorer(admin, backup, nodes).restoreCluster()))
        .hasMessageContaining("nothing was restored");
  }

  @Test
  void aRestoreNamesTheHeapThatItNeedsAndSucceedsWithIt() {
    Backup backup = fixture.writeBackup(new HashMap<>());
    long requiredHeapBytes =
        3L
            * backup.copies().stream()
                .flatMap(copy -> copy.checkpoints().stream())
                .mapToInt(CheckpointInfo::length)
                .max()
                .orElseThrow();
    SimulatedCluster restored = createEmptyCluster();
    List<NodeInfo> nodes = restored.listNodes().stream().map(SimulatedNode::getInfo).toList();
    AdminClient admin = restored.createAdminClient("a");
    restored.getWorld().setMaxHeapBytes(requiredHeapBytes - 1);
    assertThatThrownBy(() ->
            restored.waitForResult(new ClusterRestorer(admin, backup, nodes).restoreCluster()))
        .hasMessageContaining("at least " + requiredHeapBytes + " bytes");

    restored.getWorld().setMaxHeapBytes(requiredHeapBytes);
    ClusterMap map =
        restored.waitForResult(new ClusterRestorer(admin, backup, nodes).restoreCluster());
    assertThat(map.listSiteNames()).isEqualTo(GridDraft.SITES);
  }

  private static long computeReceivingHeapBytes(Backup backup) {
    return 3L
        * backup.copies().stream()
            .flatMap(copy -> copy.checkpoints().stream())
            .mapToInt(CheckpointInfo::length)
            .max()
            .orElseThrow();
  }

  @Test
  void nodesRestoreTheBackupOfNodesWithTheSameHeap() {
    fixture.world.setMaxHeapBytes(computeReceivingHeapBytes(fixture.writeBackup(new HashMap<>())));
    Backup backup = fixture.writeBackup(new HashMap<>());
    SimulatedCluster restored = createEmptyCluster();
    // The traffic changes the checkpoints by a few bytes between the two backups.
    restored.getWorld().setMaxHeapBytes(computeReceivingHeapBytes(backup));
    ClusterRestorer restorer =
        new ClusterRestorer(
            restored.createAdminClient("a"),
            backup,
            restored.listNodes().stream().map(SimulatedNode::getInfo).toList());

    assertThat(restored.waitForResult(restorer.restoreCluster()).listSiteNames())
        .isEqualTo(GridDraft.SITES);
  }

  @Test
  void aRestoreOrTakeoverIsRefusedBeforeItsCommitIfTheTablesNearlyFillTheHeap() {
    List<Transformer> transformers =
        IntStream.range(0, 200)
            .mapToObj(number ->
                new Transformer(
                    "T" + number,
                    "S" + number / 10,
                    "R0",
                    "a",
                    0,
                    IntStream.range(0, 50).mapToObj(meter -> "M" + (50 * number + meter)).toList()))
            .toList();
    SimulatedCluster original = createEmptyCluster();
    original.initialize(
        GridGraph.build(new Topology(transformers), GridDraft.SITES, Map.of()),
        Map.of(),
        definition -> definition);
    Backup backup =
        original.waitForResult(
            new BackupWriter(
                    original.createAdminClient("a"),
                    original.getNewestMap("a"),
                    new MemoryStorage(new HashMap<>()))
                .writeBackup());
    long tableBytes =
        backup.copies().getFirst().listPartitionCheckpoints().stream()
            .mapToLong(CheckpointInfo::tableBytes)
            .sum();
    original.listNodes("a").forEach(SimulatedNode::losePower);
    original.getWorld().setMaxHeapBytes(tableBytes * 3);
    SiteTakeover takeover =
        new SiteTakeover(
            original.createAdminClient("c", 3_000 * MS), original.getNewestMap("c"), "a", backup);
    assertThatThrownBy(() -> original.waitForResult(takeover.takeOverSite()))
        .hasMessageContaining("the partitions of node b-");

    SimulatedCluster restored = createEmptyCluster();
    List<NodeInfo> nodes = restored.listNodes().stream().map(SimulatedNode::getInfo).toList();
    AdminClient admin = restored.createAdminClient("a", 3_000 * MS);
    restored.getWorld().setMaxHeapBytes(tableBytes * 5 / 4);
    assertThatThrownBy(() ->
            restored.waitForResult(new ClusterRestorer(admin, backup, nodes).restoreCluster()))
        .hasMessageContaining("the partitions of node a-");
    assertThat(restored.getNode("a-1").getNode().getDirectory().getMap()).isNull();

    restored.getWorld().setMaxHeapBytes(tableBytes * 8 / 5);
    assertThat(
            restored
                .waitForResult(
                    new ClusterRestorer(restored.createAdminClient("a"), backup, nodes)
                        .restoreCluster())
                .listSiteNames())
        .isEqualTo(GridDraft.SITES);
  }

  private static SimulatedCluster createEmptyCluster() {
    SimulatedCluster empty =
        new SimulatedCluster(
            new SimulatedWorld(2), new GridApplication(), 16 << 10, ReplicationLimits.DEFAULT);
    GridDraft.SITES.forEach(site -> empty.addNodes(site, 1));
    return empty;
  }
}
