package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.engine.catalog.operation.MembershipEditor;
import io.tieline.engine.standby.operation.Backup;
import io.tieline.engine.standby.operation.ClusterRestorer;
import io.tieline.engine.standby.operation.SiteTakeover;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.StandbyReport;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteEpoch;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNetwork;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * Standbys, takeovers, planned moves and backups under load. Every reader checks that versions
 * increase.
 */
final class SiteLossTest {
  private final SiteLossFixture fixture = new SiteLossFixture(1);
  private final TopologyFixture topology = fixture.topology;
  private final SimulatedCluster cluster = fixture.cluster;

  @Test
  void theStandbyStaysWithinItsLagWhileAHolderOrAnOwnerIsDown() {
    cluster.getNode("b-2").losePower();
    cluster.getNode("c-1").kill();
    for (int second = 0; second < 20; second += 4) {
      fixture.world.runFor(2_000 * MS);
      assertThat(fixture.getStatus().sites())
          .allSatisfy(site ->
              assertThat(Objects.requireNonNull(site.standby()).lagMs())
                  .as(site.name())
                  .isBetween(0L, 15_000L));
    }
  }

  @Test
  void aLostSiteIsTakenOverAndReturnsOnNewMachines() {
    List<SimulatedNode> oldNodes = fixture.destroySite("a");
    SiteTakeover.Result result = cluster.waitForResult(fixture.startTakeover("a"));
    assertThat(result.hostSite()).isEqualTo("b");
    fixture.waitUntilFresh(5_000);
    GridDraft.SITES.forEach(
        site -> topology.getGateway(site).replayReadings(result.completeUnixMs()));

    oldNodes.forEach(SimulatedNode::start);
    assertThat(
            fixture.world.runUntil(
                () ->
                    oldNodes.stream()
                        .anyMatch(
                            node -> node.getNode().getPartitionHost().findIngestTarget(1) != null),
                1_000 * MS))
        .isFalse();
    topology.runWhileLive(1_000, "c", "region/R0", "region/R1");
    assertThat(oldNodes).noneMatch(SimulatedNode::isRunning);
    oldNodes.forEach(SimulatedNode::start);
    assertThat(oldNodes).noneMatch(SimulatedNode::isRunning);

    topology.checksCounts = true;
    topology.draft.transformers[0] = 6;
    topology.applyDraftFrom("c");
    assertThatThrownBy(() -> cluster.waitForResult(fixture.startMove("a", "a")))
        .hasMessageContaining("run 'cluster add-node' first");
    for (SimulatedNode node : cluster.addNodes("a", 3)) {
      cluster.waitForResult(
          new MembershipEditor(cluster.createAdminClient("c"), fixture.getMap(), message -> {})
              .addNode(node.getInfo()));
    }
    cluster.waitForResult(fixture.startMove("a", "a"));
    topology.checkConvergence();
    assertThat(fixture.getStatus().healthy()).isTrue();
    assertThat(cluster.listNodes("b"))
        .allSatisfy(node ->
            assertThat(node.getNode().getPartitionHost().listPartitionIds())
                .allMatch(id -> PartitionInfo.getSiteIndex(id) == 1));
  }

  @Test
  void theFormerStandbyCopiesAReturningSiteWithoutCallingItsLostOwners() {
    fixture.destroySite("a");
    cluster.waitForResult(fixture.startTakeover("a"));
    fixture.waitUntilFresh(5_000);
    for (SimulatedNode node : cluster.addNodes("a", 3)) {
      cluster.waitForResult(
          new MembershipEditor(cluster.createAdminClient("c"), fixture.getMap(), message -> {})
              .addNode(node.getInfo()));
    }
    List<String> logLines = new ArrayList<>();
    fixture.world.setLogSink(logLines::add);

    cluster.waitForResult(fixture.startMove("a", "a"));

    assertThat(logLines).isNotEmpty().noneMatch(line -> line.contains("could not copy site a"));
  }

  @Test
  void aTakeoverIsRefusedWhileAnotherSiteHearsOneNode() {
    cluster.getNode("a-1").losePower();
    cluster.getNode("a-2").losePower();
    AdminClient admin = cluster.createAdminClient("c");
    List<String> blockedHosts =
        List.of(((SimulatedLoop) admin.getLoop()).getHost(), "b-1", "b-2", "b-3");
    cluster.getNetwork().block(SimulatedNetwork.selectPaths(blockedHosts, List.of("a-3")));

    assertThatThrownBy(() ->
            cluster.waitForResult(
                new SiteTakeover(admin, fixture.getMap(), "a", null).takeOverSite()))
        .hasMessageContaining("reaches [a-3]");
    assertThat(fixture.getMap().getSites().getFirst().epoch()).isEqualTo(SiteEpoch.INITIAL);
  }

  @Test
  void oneOfTwoConcurrentTakeoversWinsFromTheIntactCopy() {
    fixture.destroySite("a");
    SimulatedNode holder = cluster.getNode("b-2");
    holder.losePower();
    Map<String, byte[]> image = new HashMap<>(holder.getDisk().captureImage());
    assertThat(image.keySet().removeIf(name -> name.startsWith("checkpoint-"))).isTrue();
    holder.getDisk().restoreImage(image);
    holder.start();
    List<SiteTakeover.Result> results =
        cluster.waitForResult(
            AdminClient.collectResults(List.of("a", "a"), fixture::startTakeover));

    assertThat(results).hasSize(1);
    fixture.waitUntilFresh(5_000);
    fixture.checkExactAfterReplay(results.getFirst().completeUnixMs());
  }

  @Test
  void aPlannedMoveLosesNothingThereAndBack() {
    for (String destination : List.of("c", "b", "a", "c")) {
      CompletableFuture<ClusterMap> move = fixture.startMove("a", destination);
      int staleMs = 0;
      for (int elapsedMs = 0; elapsedMs < 5_000; elapsedMs += 50) {
        fixture.world.runFor(50 * MS);
        staleMs += topology.getFreshness("b", "region/R0").status() == ViewStatus.STALE ? 50 : 0;
      }
      assertThat(move.getNow(fixture.getMap()).getSites().getFirst().getHostName())
          .isEqualTo(destination);
      assertThat(staleMs).isLessThan(2_000);
    }
    topology.checkConvergence();
    ClusterMap map = fixture.getMap();
    assertThat(
            cluster.waitForResult(
                StandbyReport.collectReports(
                    cluster.createAdminClient("c"), map.listNodes(), map.getSites().getFirst())))
        .filteredOn(report -> report.copy() != null)
        .extracting(report -> report.node().name())
        .containsExactly("b-2", "b-3");
    assertThat(fixture.getStatus().healthy()).isTrue();
  }

  @Test
  void aVoterWithADiskOfAnEarlierEpochTakesPartInAnElection() {
    SimulatedNode node = cluster.getNode("a-1");
    Map<String, byte[]> image = node.getDisk().captureImage();
    cluster.waitForResult(fixture.startMove("a", "b"));
    cluster.waitForResult(fixture.startMove("a", "a"));
    cluster.listNodes("a").forEach(SimulatedNode::losePower);
    node.getDisk().restoreImage(image);
    cluster.listNodes("a").forEach(SimulatedNode::start);
    topology.checkConvergence();
  }

  @Test
  void aSiteThatIsCutOffDuringItsMoveResumesByItself() {
    var unused = fixture.startMove("a", "b");
    cluster.waitUntil(
        "the move is pending",
        5_000 * MS,
        () -> cluster.getNewestMap("a").getSites().getFirst().epoch().pendingMove() != null);
    cluster.getNetwork().isolate("a");
    fixture.world.runFor(9_000 * MS);

    topology.checkSaving(0, 3, 9);
    cluster.getNetwork().heal();
    topology.checkConvergence();
  }

  @Test
  void aSiteWhoseStandbyIsLostTooIsTakenOverFromABackup() {
    Backup backup = fixture.writeBackup(new HashMap<>());
    topology.draft.transformers[0] = 6;
    topology.draft.transformers[21] = 1;
    topology.applyDraft();
    fixture.destroySite("a");
    fixture.destroySite("b");

    SiteTakeover.Result first = cluster.waitForResult(fixture.startTakeover("b"));
    assertThatThrownBy(() -> cluster.waitForResult(fixture.startTakeover("a")))
        .hasMessageContaining("no reachable node has a copy");
    SiteTakeover.Result second =
        cluster.waitForResult(
            new SiteTakeover(cluster.createAdminClient("c"), fixture.getMap(), "a", backup)
                .takeOverSite());
    fixture.waitUntilFresh(15_000);
    fixture.checkExactAfterReplay(Math.min(first.completeUnixMs(), second.completeUnixMs()));
  }

  @Test
  void aBackupIsRestoredOnlyIfItIsIntactAndTheNodesAreEmpty() {
    Map<String, byte[]> files = new TreeMap<>();
    Backup backup = fixture.writeBackup(files);
    ClusterRestorer restorer =
        new ClusterRestorer(
            cluster.createAdminClient("c"),
            Backup.open(backup.storage()),
            fixture.getMap().listNodes());
    assertThatThrownBy(() -> cluster.waitForResult(restorer.restoreCluster()))
        .hasMessageContaining("already belongs to a cluster");

    files.forEach((name, bytes) -> {
      bytes[bytes.length / 2] ^= 1;
      assertThatThrownBy(() -> Backup.open(backup.storage()))
          .hasMessageContaining(name + " does not match its checksum");
      bytes[bytes.length / 2] ^= 1;
    });
  }
}
