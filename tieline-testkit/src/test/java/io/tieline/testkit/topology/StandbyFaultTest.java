package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.engine.standby.CheckpointClient;
import io.tieline.engine.standby.operation.SiteMove;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.CheckpointInfo;
import io.tieline.protocol.admin.MergedCopy;
import io.tieline.protocol.admin.SiteCopy;
import io.tieline.protocol.admin.StandbyReport;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.raft.storage.AtomicFile;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.testkit.runtime.PathConditions;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNetwork;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Faulty disks, slow paths and wrong clocks at the nodes and commands that copy site a. Node b-2 is
 * its first holder.
 */
@Tag("slow")
final class StandbyFaultTest {
  private final SiteLossFixture fixture = new SiteLossFixture(1);
  private final SimulatedCluster cluster = fixture.cluster;
  private final SimulatedNode holder = cluster.getNode("b-2");

  @Test
  void anotherNodeCopiesWhileTheDiskOfTheFirstHolderIsStalled() {
    holder.getDisk().stallSyncs(100_000 * MS);
    checkLagForSeconds(22);
  }

  @Test
  void aTakeoverHasTheReportedLagWhileTheFirstHolderCorruptsItsCopies() {
    corruptCheckpoints(holder);
    checkLagForSeconds(30);
    long lossUnixMs = getUnixMs();
    long lagMs = Objects.requireNonNull(getLagMs());
    fixture.destroySite("a");
    holder.getDisk().corruptWrites(name -> false);
    assertThat(cluster.waitForResult(fixture.startTakeover("a")).completeUnixMs())
        .isGreaterThan(lossUnixMs - lagMs - 500);
  }

  @Test
  void theLagOfANodeWithoutAUsableCopyIsInfinite() {
    fixture.world.runFor(3_000 * MS);
    fixture.destroySite("a");
    for (SimulatedNode node : cluster.listNodes("b")) {
      var files = node.getDisk().attach(node.getLoop()).getBlockingOperations();
      files.listFiles().stream()
          .filter(CheckpointInfo.FILE_NAME.asMatchPredicate())
          .forEach(files::deleteFile);
    }
    fixture.world.runFor(60_000 * MS);
    assertThat(getLagMs()).isNull();
    assertThat(holder.getNode().getStandbyService().listLagsMs())
        .containsEntry("a", Long.MAX_VALUE);
  }

  @ParameterizedTest
  @ValueSource(ints = {900, 1_500})
  void theSecondHolderCopiesFromTheOwnersWhileTheFirstIsSlow(int delayMs) {
    // A past outage must not delay the second holder.
    var cut = cluster.getNetwork().isolate("b");
    fixture.world.runFor(30_000 * MS);
    cut.remove();
    fixture.world.runFor(20_000 * MS);
    cluster
        .getNetwork()
        .addRule(
            SimulatedNetwork.selectPaths(List.of("b-2"), GridDraft.SITES),
            conditions -> PathConditions.withDelay(delayMs * MS));
    checkLagForSeconds(40);
  }

  @Test
  void aShortCutKeepsTheLagWithinItsLimitInEveryPhaseOfACopy() {
    for (int cutLagMs = 8_500; cutLagMs <= 9_400; cutLagMs += 300) {
      cluster.waitUntil("a copy is new", 20_000 * MS, () -> getMetricLagMs() < 6_000);
      fixture.world.runFor((cutLagMs - getMetricLagMs()) * MS);
      var cut = cluster.getNetwork().isolate("b");
      fixture.world.runFor(3_500 * MS);
      cut.remove();
      for (int step = 0; step < 80; step++) {
        fixture.world.runFor(100 * MS);
        assertThat(getMetricLagMs()).isLessThan(15_000);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aPartitionWithoutAnOwnerDoesNotStopTheCopiesOfTheOthers(int partitionIndex) {
    fixture.world.runFor(8_000 * MS);
    List<PartitionInfo> partitions = fixture.getMap().getSites().getFirst().partitions();
    int lostId = partitions.get(partitionIndex).id();
    int servingId = partitions.get(1 - partitionIndex).id();
    fixture.topology.checksCounts = false;
    long outageUnixMs = getUnixMs();
    fixture.discardReplicas(lostId);
    fixture.world.runFor(15_000 * MS);
    long expectedIndex =
        Objects.requireNonNull(
                Objects.requireNonNull(cluster.findOwner(servingId))
                    .getNode()
                    .getReplicationHost()
                    .findStatus(servingId))
            .appliedIndex();
    fixture.world.runFor(15_000 * MS);
    assertThat(cluster.findOwner(lostId)).isNull();
    assertThat(getLagMs()).isGreaterThan(30_000);
    fixture.destroySite("a");
    assertThat(Objects.requireNonNull(fixture.getStandbyReport(holder).copy()).checkpoints())
        .filteredOn(checkpoint -> checkpoint.groupId() == servingId)
        .singleElement()
        .satisfies(
            checkpoint -> assertThat(checkpoint.index()).isGreaterThanOrEqualTo(expectedIndex));
    long completeUnixMs = cluster.waitForResult(fixture.startTakeover("a")).completeUnixMs();
    assertThat(completeUnixMs).isLessThan(outageUnixMs);
    fixture.waitUntilFresh(10_000);
    fixture.checkExactAfterReplay(completeUnixMs);
  }

  @Test
  void theOtherPartitionsAreCopiedIfOneLosesItsOwnerRightAfterAnEdit() {
    cluster.waitUntil("a copy is new", 20_000 * MS, () -> getMetricLagMs() < 3_000);
    fixture.topology.draft.transformers[0] = 3;
    fixture.topology.applyDraft();
    fixture.topology.checksCounts = false;
    fixture.discardReplicas(fixture.getMap().getSites().getFirst().partitions().getLast().id());
    SiteCopy former = Objects.requireNonNull(fixture.getStandbyReport(holder).copy());
    fixture.world.runFor(20_000 * MS);
    SiteCopy last = Objects.requireNonNull(fixture.getStandbyReport(holder).copy());
    fixture.destroySite("a");
    long completeUnixMs = cluster.waitForResult(fixture.startTakeover("a")).completeUnixMs();
    fixture.waitUntilFresh(30_000);
    fixture.checkExactAfterReplay(completeUnixMs);
    assertThat(last.listPartitionCheckpoints().getFirst().editVersion())
        .isGreaterThan(last.listPartitionCheckpoints().getLast().editVersion());
    assertThat(last.id()).as("the id of the last copy").isNotEqualTo(former.id());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLastWritesBeforeALossOfQuorumAreCopiedFromAFollower(boolean editsTopology) {
    cluster.waitUntil("a copy is new", 20_000 * MS, () -> getMetricLagMs() < 3_000);
    if (editsTopology) {
      fixture.topology.draft.transformers[0] = 3;
      fixture.topology.applyDraft();
    }
    cluster.waitUntil("the copy is old", 20_000 * MS, () -> getMetricLagMs() > 7_000);
    fixture.topology.checksCounts = false;
    cluster.getNode("a-1").kill();
    cluster.getNode("a-2").kill();
    fixture.world.runFor(20_000 * MS);
    fixture.destroySite("a");
    long completeUnixMs = cluster.waitForResult(fixture.startTakeover("a")).completeUnixMs();
    fixture.waitUntilFresh(30_000);
    for (int meter = 0; meter < 12; meter++) {
      // A follower may not know that its last entry is committed.
      assertThat(fixture.countLostReadings(meter))
          .as("lost readings of M%d", meter)
          .isLessThanOrEqualTo(1);
    }
    fixture.checkExactAfterReplay(completeUnixMs);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFollowerWithADiscardedHistoryDoesNotReplaceTheCopy(boolean isolatesHolder) {
    fixture.topology.checksCounts = false;
    List<SimulatedNode> nodes = cluster.listNodes("a");
    Map<SimulatedNode, Map<String, byte[]>> images = new HashMap<>();
    nodes.forEach(node -> images.put(node, node.getDisk().captureImage()));
    fixture.world.runFor(90_000 * MS);
    SimulatedNode follower = nodes.getLast();
    if (isolatesHolder) {
      // Its copy stays an ancestor of the follower's state, so only the merge can reject it.
      cluster.getNetwork().isolate("b-2");
      fixture.world.runFor(30_000 * MS);
    }
    Map<String, byte[]> discardedImage = follower.getDisk().captureImage();
    for (SimulatedNode node : nodes) {
      node.losePower();
      node.getDisk().restoreImage(Objects.requireNonNull(images.get(node)));
    }
    fixture.topology.stopRepeatedReadings();
    long rollbackUnixMs = getUnixMs();
    nodes.forEach(SimulatedNode::start);
    fixture.world.runFor(25_000 * MS);
    nodes.forEach(SimulatedNode::kill);
    fixture.world.runFor(3_000 * MS);
    SiteCopy expected = mergeCopies();
    assertThat(expected.completeUnixMs()).isGreaterThan(rollbackUnixMs);
    if (isolatesHolder) {
      cluster.getNetwork().heal();
      cluster.getNetwork().isolate("b-1", "b-3");
    }
    follower.getDisk().restoreImage(discardedImage);
    follower.start();
    fixture.world.runFor(40_000 * MS);
    fixture.destroySite("a");
    cluster.getNetwork().heal();
    assertThat(mergeCopies().listPartitionCheckpoints())
        .isEqualTo(expected.listPartitionCheckpoints());
  }

  @Test
  void aCopyFromBeforeARollbackOntoSlowClocksDoesNotReplaceALaterOne() {
    fixture.topology.checksCounts = false;
    fixture.topology.checksUpdates = false;
    Map<SimulatedNode, Map<String, byte[]>> images = new HashMap<>();
    cluster.listNodes("a").forEach(node -> images.put(node, node.getDisk().captureImage()));
    fixture.world.runFor(45_000 * MS);
    SiteCopy discarded = mergeCopies();
    holder.kill();
    fixture.topology.stopRepeatedReadings();
    for (SimulatedNode node : cluster.listNodes("a")) {
      node.losePower();
      node.getDisk().restoreImage(Objects.requireNonNull(images.get(node)));
      node.start();
      node.getLoop().stepWallClock(-600_000);
    }
    fixture.world.runFor(20_000 * MS);
    fixture.destroySite("a");
    fixture.world.runFor(2_000 * MS);
    SiteCopy expected = mergeCopies();
    assertThat(expected.completeUnixMs()).isLessThan(discarded.completeUnixMs());

    // After a restart, no holder has measured its lag on a monotonic clock.
    List.of("b-1", "b-3").forEach(name -> cluster.getNode(name).kill());
    cluster.listNodes("b").forEach(SimulatedNode::start);
    fixture.world.runFor(8_000 * MS);

    assertThat(mergeCopies()).isEqualTo(expected);
  }

  /** With {@code restartsUnregistered}, the successor then continues without the register. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyOfAnUnregisteredHistoryDoesNotReplaceThatOfItsSuccessor(boolean restartsUnregistered) {
    fixture.topology.checksCounts = false;
    fixture.topology.checksUpdates = false;
    List<SimulatedNode> nodes = cluster.listNodes("a");
    List<SimulatedNode> otherHolders = List.of(cluster.getNode("b-1"), cluster.getNode("b-3"));
    Map<SimulatedNode, Map<String, byte[]>> images = new HashMap<>();
    nodes.forEach(node -> images.put(node, node.getDisk().captureImage()));
    otherHolders.forEach(SimulatedNode::kill);
    // Each restart raises the terms by a random step.
    for (int restartCount = 0; restartCount < 8; restartCount++) {
      restartWithoutStandby(nodes);
    }
    fixture.world.runFor(15_000 * MS);
    SiteCopy unregistered = Objects.requireNonNull(fixture.getStandbyReport(holder).copy());
    holder.kill();
    fixture.topology.stopRepeatedReadings();
    for (SimulatedNode node : nodes) {
      node.losePower();
      node.getDisk().restoreImage(Objects.requireNonNull(images.get(node)));
    }
    // The catalog of site b needs all three nodes after their restart.
    otherHolders.forEach(SimulatedNode::start);
    holder.start();
    fixture.world.runFor(4_000 * MS);
    holder.kill();
    nodes.forEach(SimulatedNode::start);
    fixture.world.runFor(15_000 * MS);
    if (restartsUnregistered) {
      otherHolders.getFirst().kill();
      restartWithoutStandby(nodes);
      fixture.world.runFor(15_000 * MS);
    }
    long lossUnixMs = getUnixMs();
    fixture.destroySite("a");
    fixture.world.runFor(2_000 * MS);
    SiteCopy expected = mergeCopies();
    assertThat(expected.checkpoints().getFirst().term())
        .isLessThan(unregistered.checkpoints().getFirst().term());

    cluster.listNodes("b").stream().filter(node -> !node.isRunning()).forEach(SimulatedNode::start);
    fixture.world.runFor(8_000 * MS);
    assertThat(mergeCopies().checkpoints()).isEqualTo(expected.checkpoints());
    assertThat(cluster.waitForResult(fixture.startTakeover("a")).completeUnixMs())
        .isGreaterThan(lossUnixMs - 15_000);
  }

  private void restartWithoutStandby(List<SimulatedNode> nodes) {
    nodes.forEach(SimulatedNode::losePower);
    nodes.forEach(SimulatedNode::start);
    fixture.world.runFor(500 * MS);
    cluster.confirmSite(nodes.getFirst());
    fixture.world.runFor(2_500 * MS);
  }

  private SiteCopy mergeCopies() {
    var sites = fixture.getMap().getSites();
    return MergedCopy.mergeReports(
            cluster.waitForResult(
                StandbyReport.collectReports(
                    cluster.createAdminClient("c"), sites.get(1).nodes(), sites.getFirst())))
        .orElseThrow()
        .createCopy();
  }

  @Test
  void anEditDoesNotStopTheCopiesIfAnUneditedPartitionLosesEveryReplica() {
    cluster.waitUntil("a copy is new", 20_000 * MS, () -> getMetricLagMs() < 3_000);
    fixture.topology.draft.transformers[0] = 1;
    int lostId = fixture.getMap().getSites().getFirst().partitions().getLast().id();
    assertThat(fixture.topology.applyDraft().edits()).doesNotContainKey(lostId);
    fixture.topology.checksCounts = false;
    fixture.discardReplicas(lostId);
    fixture.world.runFor(35_000 * MS);
    fixture.destroySite("a");
    long completeUnixMs = cluster.waitForResult(fixture.startTakeover("a")).completeUnixMs();
    fixture.waitUntilFresh(30_000);
    assertThat(fixture.countLostReadings(0)).as("lost readings of M0").isLessThan(75);
    fixture.checkExactAfterReplay(completeUnixMs);
  }

  @ParameterizedTest
  @ValueSource(strings = {"b-1", "b-2", "b-3"})
  void aTakeoverOmitsANodeWhoseDiskCorruptsItsSeeds(String nodeName) {
    fixture.world.runFor(3_000 * MS);
    fixture.destroySite("a");
    corruptCheckpoints(cluster.getNode(nodeName));
    long completeUnixMs = cluster.waitForResult(fixture.startTakeover("a")).completeUnixMs();
    fixture.waitUntilFresh(10_000);
    fixture.checkExactAfterReplay(completeUnixMs);
  }

  @Test
  void aMoveOmitsANodeWhoseDiskCorruptsItsSeedsOnceThreeOthersExist() {
    corruptCheckpoints(holder);
    assertThatThrownBy(() ->
            cluster.waitForResult(
                new SiteMove(
                        cluster.createAdminClient("c", 10_000 * MS), fixture.getMap(), "a", "b")
                    .moveSite()))
        .hasStackTraceContaining("the disk of node b-2 has corrupted a checkpoint");
    cluster.waitForResult(
        fixture
            .createMembershipEditor()
            .addNodes(cluster.addNodes("b", 1).stream().map(SimulatedNode::getInfo).toList()));
    assertThat(
            cluster.waitForResult(fixture.startMove("a", "b")).getSites().getFirst().listGroups())
        .allSatisfy(group -> assertThat(group.replicas()).containsOnly("b-1", "b-3", "b-4"));
    fixture.topology.checkConvergence();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3_500})
  void theHoldersRenewTheirCopiesAfterARollbackOfTheirDisks(int cutMs) {
    Map<SimulatedNode, Map<String, byte[]>> images = new HashMap<>();
    cluster.listNodes("b").forEach(node -> images.put(node, node.getDisk().captureImage()));
    fixture.world.runFor(16_000 * MS);
    fixture.topology.checksUpdates = false;
    fixture.topology.stopRepeatedReadings();
    var cut = cluster.getNetwork().isolate("b");
    for (SimulatedNode node : cluster.listNodes("b")) {
      node.kill();
      node.getDisk().restoreImage(Objects.requireNonNull(images.get(node)));
      node.start();
    }
    fixture.world.runFor(cutMs * MS);
    cut.remove();
    cluster.waitUntil("the copy is renewed", 3_000 * MS, () -> getMetricLagMs() < 15_000);
    checkLagForSeconds(20);
  }

  /** The survivor is the first holder, or the candidate that has no copy yet. */
  @ParameterizedTest
  @ValueSource(strings = {"b-2", "b-1"})
  void aForcedRecoveryOfTheStandbySiteKeepsTheLagWithinItsLimit(String survivorName) {
    fixture.topology.checksUpdates = false;
    fixture.topology.stopRepeatedReadings();
    fixture.world.runFor(5_000 * MS);
    SimulatedNode survivor = cluster.getNode(survivorName);
    cluster.listNodes("b").stream()
        .filter(node -> node != survivor)
        .forEach(SimulatedNode::losePower);
    fixture.world.runFor(4_000 * MS);

    SiteLossFixture.forceRecovery(survivor);

    for (int second = 0; second < 10; second++) {
      assertThat(fixture.getStandbyReport(survivor).lagMs()).isLessThan(15_000);
      fixture.world.runFor(1_000 * MS);
    }
  }

  @Test
  void aTakeoverOmitsANodeWhoseDiskIsStalled() {
    holder.getDisk().stallSyncs(1_000_000 * MS);
    fixture.destroySite("a");
    var takeover = fixture.startTakeover("a");
    cluster.waitUntil("the takeover ends", 15_000 * MS, takeover::isDone);
    fixture.waitUntilFresh(10_000);
    fixture.checkExactAfterReplay(takeover.join().completeUnixMs());
  }

  @Test
  void aHolderThatRestartsWithASlowClockDoesNotDisplaceANewerCopy() {
    holder.kill();
    fixture.world.runFor(20_000 * MS);
    long lossUnixMs = getUnixMs();
    fixture.destroySite("a");
    restartHolderWithSlowClock();
    fixture.world.runFor(3_000 * MS);
    assertThat(cluster.waitForResult(fixture.startTakeover("a")).completeUnixMs())
        .isBetween(lossUnixMs - 15_000, lossUnixMs);
  }

  @Test
  void theFastClockOfACommandDoesNotAdvanceTheTimeOfItsCopy() {
    AdminClient admin = cluster.createAdminClient("c");
    ((SimulatedLoop) admin.getLoop()).stepWallClock(60_000);
    long startUnixMs = getUnixMs();
    assertThat(
            cluster
                .waitForResult(new CheckpointClient(admin, fixture::getMap).captureSite(0, 0, 1))
                .copy()
                .completeUnixMs())
        .isBetween(startUnixMs - 2_000, startUnixMs);
  }

  @Test
  void nodesThatReplaceTheHoldersOfALostSiteGetItsCopy() {
    fixture.destroySite("a");
    // The nodes b-10 to b-12 sort before the holders, and become the only candidates.
    cluster.waitForResult(
        fixture
            .createMembershipEditor()
            .addNodes(
                cluster.addNodes("b", 9).stream().skip(6).map(SimulatedNode::getInfo).toList()));
    for (String name : List.of("b-2", "b-3")) {
      cluster.waitForResult(fixture.createMembershipEditor().removeNode(name));
      cluster.getNode(name).kill();
    }
    assertThat(cluster.waitForResult(fixture.startTakeover("a")).hostSite()).isEqualTo("b");
  }

  @Test
  void aHolderServesAnArchiveThatItHasRepaired() {
    fixture.world.runFor(3_000 * MS);
    var files = holder.getDisk().attach(holder.getLoop()).getBlockingOperations();
    List<String> archiveNames =
        files.listFiles().stream().filter(name -> name.matches("checkpoint-.*-0")).toList();
    assertThat(archiveNames).hasSize(1);
    files.deleteFile(archiveNames.getFirst());
    SimulatedNode secondHolder = cluster.getNode("b-3");
    secondHolder.kill();
    secondHolder.getDisk().erase();
    secondHolder.start();
    fixture.world.runFor(15_000 * MS);
    assertThat(fixture.getStandbyReport(secondHolder).copy()).isNotNull();
  }

  private long getMetricLagMs() {
    return cluster.listNodes("b").stream()
        .mapToLong(node ->
            node.getNode().getStandbyService().listLagsMs().getOrDefault("a", Long.MAX_VALUE))
        .min()
        .orElseThrow();
  }

  private static void corruptCheckpoints(SimulatedNode node) {
    node.getDisk().corruptWrites(CheckpointInfo.FILE_NAME.asMatchPredicate());
  }

  private void checkLagForSeconds(int secondCount) {
    for (int second = 0; second < secondCount; second++) {
      fixture.world.runFor(1_000 * MS);
      assertThat(getLagMs()).isLessThan(15_000);
    }
  }

  /** To a holder that starts, a later time in its file is the same as a slow clock. */
  private void restartHolderWithSlowClock() {
    SimulatedLoop loop = cluster.addClient("b").getLoop();
    AtomicFile file = new AtomicFile(loop, holder.getDisk().attach(loop), "standby-0", 3);
    SiteCopy copy = SiteCopy.read(Objects.requireNonNull(file.read()));
    file.write(
        new SiteCopy(copy.id(), copy.epoch(), copy.completeUnixMs() + 60_000, copy.checkpoints())
            .write(new WireWriter()),
        () -> {});
    fixture.world.runFor(500 * MS);
    holder.start();
  }

  private long getUnixMs() {
    return SimulatedWorld.convertToWallClockMs(fixture.world.getTimeNs());
  }

  private @Nullable Long getLagMs() {
    return Objects.requireNonNull(fixture.getStatus().sites().getFirst().standby()).lagMs();
  }
}
