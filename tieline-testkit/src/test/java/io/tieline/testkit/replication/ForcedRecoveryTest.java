package io.tieline.testkit.replication;

import static io.tieline.testkit.replication.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.admin.recovery.RecoveryPlan;
import io.tieline.admin.recovery.RecoveryPlanner;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.raft.GroupStatus;
import io.tieline.runtime.Peer;
import io.tieline.runtime.Role;
import io.tieline.runtime.control.ControlClient;
import io.tieline.testkit.issue.KnownIssue;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.runtime.SimulatedWorld;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ForcedRecoveryTest extends ThreeVoterFixture {
  private static final List<String> FIVE_VOTERS = List.of("a", "b", "c", "d", "e");

  private final TestNode d = cluster.getNode("d");
  private final TestNode e = cluster.getNode("e");
  private final SimulatedLoop operator =
      cluster.world.startProcess("operator", new Peer("", "site", Role.ADMIN));
  private final RecoveryPlanner planner =
      new RecoveryPlanner(new AdminClient(operator, new ControlClient(operator), 0));

  @Test
  void groupWithALeaderGetsNoPlanAndRefusesRecovery() {
    assertThat(createPlans()).isEmpty();
    RecoveryPlan.Source follower = new RecoveryPlan.Source(describeNode(b), b.getStatus(GROUP));
    assertThatThrownBy(() -> waitForResult(planner.forceRecovery(follower)))
        .hasMessageContaining("had a leader");
  }

  @Test
  void deadAndRestartedReplicasLoseNothing() {
    cluster.isolate(b);
    cluster.commitCommands(GROUP, 3);
    a.kill();
    c.restart();
    cluster.heal();
    assertStaysLeaderless();

    RecoveryPlan plan = createPlans().getFirst();
    assertThat(plan.unreachableMembers()).containsExactly("a");
    assertThat(plan.risk()).contains("only if one of [c] restarted from an old or damaged disk");
    waitForResult(planner.forceRecovery(Objects.requireNonNull(plan.source())));

    assertThat(cluster.waitForLeader(GROUP)).isSameAs(c);
    cluster.waitForReplication(GROUP, List.of("b", "c"));
  }

  @Test
  void replicaWhoseRecoveryWaitsForItsDiskElectsNobody() {
    a.kill();
    c.restart();
    assertStaysLeaderless();
    RecoveryPlan.Source source = Objects.requireNonNull(createPlans().getFirst().source());
    TestNode recoveringNode = cluster.getNode(source.node().name());
    recoveringNode.disk.stallSyncs(TestCluster.SECOND);
    planner.forceRecovery(source);
    cluster.world.runFor(100 * TestCluster.MS);
    a.start();

    assertThat(cluster.waitForLeader(GROUP)).isSameAs(recoveringNode);
    cluster.commitCommands(GROUP, 3);
    cluster.waitForReplication(GROUP, VOTERS);
  }

  @Test
  void versionsContinueAboveLostEntriesAndFormerMembersReviveNothing() {
    cluster.isolate(c);
    cluster.commitCommands(GROUP, 5);
    long lostIndex = history.getLastIndex();
    a.kill();
    b.kill();
    cluster.heal();
    assertStaysLeaderless();

    RecoveryPlan plan = createPlans().getFirst();
    assertThat(plan.risk()).contains("only [a, b] stored will be lost");
    history.discardAfter(c.getMachine(GROUP).getCommandIndex());
    waitForResult(planner.forceRecovery(Objects.requireNonNull(plan.source())));
    cluster.commitCommands(GROUP, 1);
    assertThat(history.getLastIndex()).isStrictlyBetween(lostIndex, 1L << 53);

    cluster.isolate(c);
    a.start();
    b.start();
    cluster.world.runFor(5 * SECOND);
    assertThat(a.isLeader(GROUP) || b.isLeader(GROUP)).isFalse();

    cluster.heal();
    cluster.waitForReplication(GROUP, VOTERS);
    cluster.waitUntil("three voters", () -> c.getStatus(GROUP).voters().equals(VOTERS));
  }

  @Test
  void fiveVotersAreRecoveredOnlyWithoutAReachableQuorum() {
    List<String> voters = List.of("a", "b", "c", "d", "e");
    changeVoters(voters);
    cluster.waitForReplication(GROUP, voters);
    a.kill();
    cluster.nodes.forEach(cluster::isolate);
    assertStaysLeaderless();
    assertThat(createPlans().getFirst().source()).isNull();

    List.of(b, c).forEach(TestNode::kill);
    assertThat(createPlans().getFirst().source()).isNotNull();
    cluster.getNode("d").kill();
    assertThat(createPlans().getFirst().risk()).contains("could elect a second owner");
  }

  @ParameterizedTest
  @CsvSource({"0, 2, true", "1, 1, true", "0, 2, false", "1, 1, false"})
  void laterRecoveryReplacesEarlierOnesThatItDoesNotKnow(
      long epoch, int earlierCount, boolean hasStandby) {
    if (epoch > 0) {
      history.discardAfter(0);
      List.of(a, b, c).forEach(node -> node.getHost().createGroup(GROUP, VOTERS, epoch));
      cluster.commitCommands(GROUP, 5);
      cluster.waitForReplication(GROUP, VOTERS);
    }
    long keptIndex = history.getLastIndex();
    List.of(b, c).forEach(TestNode::kill);
    for (int count = 0; count < earlierCount; count++) {
      a.restart();
      recoverGroup();
    }
    a.kill();
    a.lostHistory = history.createCopy();
    history.discardAfter(keptIndex);
    List.of(b, c).forEach(TestNode::start);
    recoverGroup();

    int leaderCount = history.getLeaderCount();
    if (hasStandby) {
      cluster.connectStandby();
    }

    a.start();

    if (hasStandby) {
      cluster.waitForReplication(GROUP, VOTERS);
    } else {
      // Nothing shows which recovery is the later one, so a keeps its log.
      cluster.world.runFor(5 * SECOND);
      assertThat(a.getStatus(GROUP).conflictingMembers()).containsExactly("b", "c");
    }
    assertThat(history.getLeaderCount()).isEqualTo(leaderCount);
    assertThat(cluster.waitForLeader(GROUP).getMachine(GROUP).lossCount).isEqualTo(1);
  }

  @Test
  void restartedRecoveryWithAFastClockDoesNotReplaceALaterOne() {
    cluster.connectStandby();
    changeVoters(FIVE_VOTERS);
    cluster.waitForReplication(GROUP, FIVE_VOTERS);
    long keptIndex = history.getLastIndex();
    List.of(b, c, d, e).forEach(TestNode::kill);
    a.restart();
    a.getLoop().stepWallClock(30_000);
    recoverGroup();
    a.kill();
    a.lostHistory = history.createCopy();
    history.discardAfter(keptIndex);
    b.start();
    recoverGroup();
    cluster.waitForRegistration(GROUP);
    b.kill();
    cluster.world.runFor(30 * SECOND);

    List.of(a, c, d, e).forEach(TestNode::start);

    assertStaysLeaderless();
    assertThat(a.getStatus(GROUP).waitReason()).contains("the standby has registered for [b]");
    b.start();
    assertThat(cluster.waitForLeader(GROUP)).isSameAs(b);
    changeVoters(FIVE_VOTERS);
    cluster.waitForReplication(GROUP, FIVE_VOTERS);
  }

  @Test
  void withoutAStandbyAnEarlierRecoveryDoesNotReplaceALaterOne() {
    changeVoters(FIVE_VOTERS);
    cluster.waitForReplication(GROUP, FIVE_VOTERS);
    GroupHistory laterHistory = history.createCopy();
    List.of(b, c, d, e).forEach(TestNode::kill);
    a.restart();
    a.getLoop().stepWallClock(30_000);
    recoverGroup();
    a.kill();
    b.lostHistory = laterHistory;
    b.start();
    recoverGroup();
    GroupStatus laterStatus = b.getStatus(GROUP);
    b.kill();
    cluster.world.runFor(30 * SECOND);
    List.of(a, c, d, e).forEach(TestNode::start);
    cluster.commitCommands(GROUP, 1);
    changeVoters(List.of("a", "c", "d", "e"));
    a.kill();
    cluster.waitForLeader(GROUP).getMachine(GROUP).replica.changeVoters(FIVE_VOTERS);

    b.lostHistory = laterHistory;
    b.start();
    cluster.world.runFor(5 * SECOND);

    assertThat(b.getStatus(GROUP).lastEntryTerm()).isEqualTo(laterStatus.lastEntryTerm());
    assertThat(b.getStatus(GROUP).lastIndex()).isEqualTo(laterStatus.lastIndex());
    assertThat(b.getStatus(GROUP).waitReason()).contains("stop them first");
    cluster.commitCommands(GROUP, 1);
    List.of(c, d, e).forEach(TestNode::kill);
    recoverGroup();
    assertThat(cluster.waitForLeader(GROUP)).isSameAs(b);
  }

  @Test
  void restartedRecoveryGetsTheVotesOfLogsThatAddOnlyConfigurations() {
    a.kill();
    cluster.waitForLeader(GROUP);
    cluster.world.runFor(3 * SECOND);
    List.of(b, c).forEach(TestNode::kill);
    a.start();
    recoverGroup();
    a.restart();
    List.of(b, c).forEach(TestNode::start);

    cluster.waitForReplication(GROUP, VOTERS);
    assertThat(a.getMachine(GROUP).lossCount).isZero();
  }

  @Test
  void imageFromBeforeAFinishedRecoveryVotesDespiteASlowClock() {
    List.of(b, c).forEach(TestNode::kill);
    cluster.world.runFor(3 * SECOND);
    Map<String, byte[]> image = a.disk.captureImage();
    recoverGroup();
    List<String> voters = List.of("a", "d", "e");
    changeVoters(voters);
    cluster.waitForReplication(GROUP, voters);

    List.of(a, d, e).forEach(TestNode::kill);
    a.disk.restoreImage(image);
    List.of(a, d, e).forEach(TestNode::start);
    a.getLoop().stepWallClock(-3_600_000);

    cluster.commitCommands(GROUP, 1);
    cluster.waitForReplication(GROUP, voters);
    assertThat(d.getMachine(GROUP).lossCount).isZero();
  }

  @Test
  void imageWhoseEntriesAFinishedRecoveryDiscardedVotesAsAnEmptyDisk() {
    cluster.isolate(c);
    cluster.commitCommands(GROUP, 3);
    List.of(a, b).forEach(TestNode::kill);
    Map<String, byte[]> image = a.disk.captureImage();
    GroupHistory lostHistory = history.createCopy();
    history.discardAfter(c.getMachine(GROUP).getCommandIndex());
    cluster.heal();
    recoverGroup();
    List.of(a, b).forEach(TestNode::start);
    changeVoters(VOTERS);
    cluster.waitForReplication(GROUP, VOTERS);

    List.of(a, b, c).forEach(TestNode::kill);
    a.disk.restoreImage(image);
    a.lostHistory = lostHistory;
    List.of(a, b, c).forEach(TestNode::start);
    assertThat(cluster.waitForLeader(GROUP)).isNotSameAs(a);
    cluster.commitCommands(GROUP, 1);
    cluster.waitForReplication(GROUP, VOTERS);
  }

  @Test
  void restartedRecoveryIsElectedWhateverItsClockWas() {
    List.of(b, c).forEach(TestNode::kill);
    a.restart();
    a.getLoop().stepWallClock(600_000);
    recoverGroup();
    a.restart();
    List.of(b, c).forEach(TestNode::start);

    assertThat(cluster.waitForLeader(GROUP)).isSameAs(a);
    cluster.waitForReplication(GROUP, VOTERS);
  }

  @Test
  void imageOfTheRecoveredVoterElectsNoSecondLeader() {
    List.of(b, c).forEach(TestNode::kill);
    recoverGroup();
    Map<String, byte[]> image = a.disk.captureImage();
    List.of(b, c).forEach(TestNode::start);
    changeVoters(VOTERS);
    cluster.waitForReplication(GROUP, VOTERS);

    a.kill();
    a.disk.restoreImage(image);
    cluster.isolate(a);
    a.start();
    cluster.world.runFor(5 * SECOND);
    assertThat(a.isLeader(GROUP)).isFalse();
    cluster.commitCommands(GROUP, 1);
    cluster.heal();
    cluster.waitForReplication(GROUP, VOTERS);
  }

  @Test
  void isolatedImageOfAFormerSingleVoterElectsNoSecondLeader() {
    cluster.connectStandby();
    assertThat(isImageOfFormerSingleVoterElected()).isFalse();
  }

  /** The image equals the disk of a cluster that still has one node, byte for byte. */
  @Test
  void isolatedImageOfAFormerSingleVoterElectsNoSecondLeaderWithoutAStandby() {
    boolean elected = isImageOfFormerSingleVoterElected();
    KnownIssue.expectFailure(
        "second leader", () -> assertThat(elected).as("second leader").isFalse());
  }

  private boolean isImageOfFormerSingleVoterElected() {
    int groupId = GROUP + 1;
    cluster.createGroup(groupId, List.of("a"));
    cluster.commitCommands(groupId, 1);
    Map<String, byte[]> image = a.disk.captureImage();
    a.getMachine(groupId).replica.changeVoters(VOTERS);
    cluster.world.runFor(3 * SECOND);
    a.kill();
    a.disk.restoreImage(image);
    cluster.isolate(a);
    cluster.waitForLeader(groupId);
    a.start();

    cluster.world.runFor(3 * SECOND);
    return a.isLeader(groupId);
  }

  @Test
  void restartedVotersElectNobodyWithoutADemotedOne() {
    demoteTwoDeadVoters();
    List.of(a, b, c).forEach(TestNode::restart);
    assertStaysLeaderless();
    assertThat(a.getStatus(GROUP).waitReason()).contains("needs 4 of [a, b, c, d, e]");

    c.kill();
    List.of(d, e).forEach(TestNode::start);
    assertStaysLeaderless();
    assertThat(a.getStatus(GROUP).waitReason()).contains("election by all of [a, b, c]");
    assertThat(d.getStatus(GROUP).waitReason()).contains("[a, b] know a later set of voters");

    e.kill();
    c.start();
    cluster.commitCommands(GROUP, 1);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, true", "true, false"})
  void fourVotersThatStartTogetherAreReplacedAndTheirCommitsReported(
      boolean isolated, boolean hasStandby) {
    changeVoters(FIVE_VOTERS);
    cluster.waitForReplication(GROUP, FIVE_VOTERS);
    List<TestNode> missing = List.of(a, b, c, d);
    missing.forEach(TestNode::kill);
    GroupHistory lostHistory = history.createCopy();
    recoverGroup();
    if (hasStandby) {
      cluster.connectStandby();
    }
    if (isolated) {
      cluster.isolate(e);
    }
    for (TestNode node : missing) {
      node.lostHistory = lostHistory;
      node.start();
    }
    cluster.world.runFor(3 * SECOND);
    cluster.heal();
    cluster.waitForReplication(GROUP, FIVE_VOTERS);

    // Without a standby, the four cannot tell this from a power loss after which e stays down.
    boolean undetectable = isolated && !hasStandby;
    assertThat(lostHistory.getLeaderCount() > 0).as("second leaders").isEqualTo(undetectable);
    assertThat(e.getMachine(GROUP).lossCount > 0).isEqualTo(undetectable);
  }

  @ParameterizedTest
  @CsvSource({
    "false, 0, true",
    "true, 0, true",
    "true, 600000, true",
    "false, 0, false",
    "true, 0, false",
    "true, 600000, false"
  })
  void abandonedRecoveryDoesNotReplaceRestartedVotersThatContinuedWithoutIt(
      boolean othersWereStopped, long clockErrorMs, boolean hasStandby) {
    changeVoters(FIVE_VOTERS);
    cluster.waitForReplication(GROUP, FIVE_VOTERS);
    List<TestNode> others = List.of(a, b, c, d);
    if (othersWereStopped) {
      others.forEach(TestNode::kill);
    }
    GroupHistory abandonedHistory = history.createCopy();
    cluster.isolate(e);
    e.lostHistory = abandonedHistory;
    e.restart();
    e.getLoop().stepWallClock(clockErrorMs);
    cluster.world.runFor(3 * SECOND);
    waitForResult(
        planner.forceRecovery(new RecoveryPlan.Source(describeNode(e), e.getStatus(GROUP))));
    e.kill();
    cluster.heal();
    if (othersWereStopped) {
      others.forEach(TestNode::start);
    }
    cluster.commitCommands(GROUP, 3);
    cluster.world.runFor(2 * SECOND);

    if (hasStandby) {
      cluster.connectStandby();
    }
    e.lostHistory = abandonedHistory;
    e.start();
    others.forEach(TestNode::restart);
    cluster.world.runFor(5 * SECOND);
    if (!othersWereStopped || !hasStandby) {
      // No register orders the two histories, so the operator chooses by stopping e.
      assertThat(e.getStatus(GROUP).conflictingMembers()).containsExactly("a", "b", "c", "d");
      assertThat(abandonedHistory.getLeaderCount()).isZero();
      e.kill();
      cluster.waitForLeader(GROUP);
      e.lostHistory = abandonedHistory;
      e.start();
    }
    cluster.commitCommands(GROUP, 1);
    if (hasStandby) {
      cluster.waitForReplication(GROUP, FIVE_VOTERS);
    } else {
      cluster.world.runFor(5 * SECOND);
      assertThat(e.getStatus(GROUP).waitReason()).contains("move this node's data directory aside");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void operatorChoosesBetweenARecoveryWithAFastClockAndTheLogsThatItLacks(boolean keepsRecovery) {
    changeVoters(FIVE_VOTERS);
    cluster.waitForReplication(GROUP, FIVE_VOTERS);
    List<TestNode> others = List.of(a, b, c, d);
    others.forEach(TestNode::kill);
    GroupHistory lostHistory = history.createCopy();
    List<TestNode> losers = keepsRecovery ? others : List.of(e);
    losers.forEach(node -> node.lostHistory = lostHistory);
    e.restart();
    e.getLoop().stepWallClock(30_000);
    assertStaysLeaderless();
    waitForResult(planner.forceRecovery(Objects.requireNonNull(createPlans().getFirst().source())));
    e.kill();
    others.forEach(TestNode::start);
    cluster.world.runFor(3 * SECOND);
    if (!keepsRecovery) {
      cluster.commitCommands(GROUP, 3);
    }
    others.forEach(TestNode::kill);
    cluster.world.runFor(30 * SECOND);

    losers.forEach(node -> node.lostHistory = lostHistory);
    e.start();
    others.forEach(TestNode::start);
    assertStaysLeaderless();
    assertThat(a.getStatus(GROUP).waitReason())
        .contains("[e] have another history", "force-recover --from-node a");
    assertThat(e.getStatus(GROUP).waitReason())
        .contains("[a, b, c, d] have another history", "force-recover --from-node e");
    if (keepsRecovery) {
      assertThat(createPlans().getFirst().risk()).contains("only [a, b, c, d] stored will be lost");
      recoverGroup();
      cluster.waitForReplication(GROUP, FIVE_VOTERS);
      assertThat(e.getMachine(GROUP).lossCount).isPositive();
    } else {
      e.kill();
      cluster.commitCommands(GROUP, 1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatedRecoveryReportsALossOnlyIfItLacksCommittedEntries(boolean lacksEntries) {
    if (lacksEntries) {
      cluster.isolate(c);
    }
    cluster.commitCommands(GROUP, 3);
    cluster.world.runFor(3 * SECOND);
    for (TestNode node : List.of(a, b)) {
      node.kill();
      node.lostHistory = history.createCopy();
    }
    cluster.heal();
    if (lacksEntries) {
      history.discardAfter(c.getMachine(GROUP).getCommandIndex());
    }
    recoverGroup();
    c.restart();
    recoverGroup();

    List.of(a, b).forEach(TestNode::start);
    cluster.waitForReplication(GROUP, VOTERS);
    assertThat(c.getMachine(GROUP).lossCount > 0).isEqualTo(lacksEntries);
  }

  @Test
  void emptyingTheNodeOfARegisteredRecoveryIsReportedAsALoss() {
    cluster.connectStandby();
    changeVoters(FIVE_VOTERS);
    cluster.waitForReplication(GROUP, FIVE_VOTERS);
    long keptIndex = history.getLastIndex();
    List.of(b, c, d, e).forEach(TestNode::kill);
    recoverGroup();
    cluster.waitForRegistration(GROUP);
    a.kill();
    a.disk.erase();
    history.discardAfter(keptIndex);

    cluster.nodes.forEach(TestNode::start);

    cluster.commitCommands(GROUP, 1);
    assertThat(cluster.waitForLeader(GROUP).getMachine(GROUP).lossCount).isOne();
  }

  @Test
  void recoveryWhoseSnapshotIsLostInACrashChangesNothing() {
    cluster.isolate(c);
    cluster.commitCommands(GROUP, 3);
    List.of(a, b).forEach(TestNode::kill);
    cluster.heal();
    assertStaysLeaderless();
    RecoveryPlan.Source source = Objects.requireNonNull(createPlans().getFirst().source());
    long keptIndex = history.getLastIndex();
    c.disk.setSyncLatency(100 * TestCluster.MS, 100 * TestCluster.MS);
    c.getHost().seedGroup(GROUP + 1, VOTERS, 1, 1, new byte[0], false, () -> {});
    planner.forceRecovery(source);
    cluster.world.runFor(10 * TestCluster.MS);
    // This syncs the log, while the recovery's snapshot waits behind the seed's.
    c.getHost().createGroup(GROUP + 2, VOTERS);
    cluster.world.runFor(150 * TestCluster.MS);
    history.discardAfter(keptIndex);
    c.restart();
    List.of(a, b).forEach(TestNode::start);

    cluster.waitForReplication(GROUP, VOTERS);
  }

  @Test
  void recoveredReplicaThatRestartsGetsTheVoteOfALeaderlessSurvivor() {
    a.kill();
    c.restart();
    assertStaysLeaderless();
    waitForResult(
        planner.forceRecovery(new RecoveryPlan.Source(describeNode(c), c.getStatus(GROUP))));
    c.restart();
    a.start();

    cluster.commitCommands(GROUP, 1);
    cluster.waitForReplication(GROUP, VOTERS);
  }

  @Test
  void lossIsAnnouncedIfHalfOfTheVotersAreMissing() {
    changeVoters(FIVE_VOTERS.subList(0, 4));
    cluster.waitForReplication(GROUP, FIVE_VOTERS.subList(0, 4));
    List.of(a, b).forEach(TestNode::kill);
    assertStaysLeaderless();
    assertThat(createPlans().getFirst().risk()).contains("only [a, b] stored will be lost");
  }

  @Test
  void groupWithoutAReachableReplicaCannotBeRecovered() {
    List.of(a, b, c).forEach(TestNode::kill);
    assertThat(createPlans().getFirst().source()).isNull();
  }

  @Test
  void restartedVotersElectWithoutFormerVotersThatNoMapAssigns() {
    demoteTwoDeadVoters();
    for (TestNode node : List.of(a, b, c)) {
      node.assignedReplicas = VOTERS.reversed();
      node.restart();
    }

    cluster.commitCommands(GROUP, 1);
    cluster.waitForReplication(GROUP, VOTERS);
  }

  /** Each argument has one letter per replica in that node's map. */
  @ParameterizedTest
  @CsvSource({
    "abc, abcde, abcde",
    "abc, abc, abcde",
    "abc, abc, ''",
    "abcfg, abcfg, abcfg",
    "fgh, fgh, fgh"
  })
  void outdatedOrRecoveredMapsElectNoSecondLeader(String mapOfA, String mapOfB, String mapOfC) {
    demoteTwoDeadVoters();
    Map.of(a, mapOfA, b, mapOfB, c, mapOfC)
        .forEach((node, names) ->
            node.assignedReplicas = names.chars().mapToObj(Character::toString).toList());
    List.of(a, b, c).forEach(TestNode::restart);

    assertStaysLeaderless();
    assertThat(a.getStatus(GROUP).waitReason()).contains("needs 4 of [a, b, c, d, e]");
  }

  private void demoteTwoDeadVoters() {
    changeVoters(FIVE_VOTERS);
    cluster.waitForReplication(GROUP, FIVE_VOTERS);
    List.of(d, e).forEach(TestNode::kill);
    a.getMachine(GROUP).replica.changeMembers(VOTERS, List.of("d", "e"));
    cluster.world.runFor(SECOND);
  }

  private void recoverGroup() {
    assertStaysLeaderless();
    waitForResult(planner.forceRecovery(Objects.requireNonNull(createPlans().getFirst().source())));
    cluster.commitCommands(GROUP, 3);
  }

  private List<RecoveryPlan> createPlans() {
    return waitForResult(
        planner.createPlans(
            cluster.nodes.stream().map(ForcedRecoveryTest::describeNode).toList(),
            List.of(new PartitionInfo(GROUP, VOTERS)),
            0));
  }

  private <T> T waitForResult(CompletableFuture<T> future) {
    cluster.waitUntil("a reply", future::isDone);
    return future.join();
  }

  private static NodeInfo describeNode(TestNode node) {
    return new NodeInfo(node.name, "site", SimulatedWorld.getEndpoint(node.name), "");
  }
}
