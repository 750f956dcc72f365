package io.tieline.testkit.replication;

import static io.tieline.testkit.replication.TestCluster.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.runtime.control.ControlCallback;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All disks return as old copies, and later one returns with the entries that the others lost. */
class RollbackTest extends ThreeVoterFixture {
  private List<TestNode> voters = List.of(a, b, c);

  @ParameterizedTest
  @CsvSource({"1, false, false", "4, false, false", "4, true, true", "4, true, false"})
  void diskOfTheLostHistoryIsReplacedAndReported(
      int lostRestartCount, boolean restartsAll, boolean hasStandby) {
    List<Map<String, byte[]>> oldImages =
        voters.stream().map(node -> node.disk.captureImage()).toList();
    long keptIndex = history.getLastIndex();
    for (int count = 0; count < lostRestartCount; count++) {
      voters.forEach(TestNode::restart);
      cluster.commitCommands(GROUP, 100);
      cluster.world.runFor(2 * SECOND);
    }
    Map<String, byte[]> lostImage = c.disk.captureImage();
    assertThat(lostImage).containsKey("snapshot-" + GROUP);
    GroupHistory lostHistory = history.createCopy();

    voters.forEach(TestNode::kill);
    history.discardAfter(keptIndex);
    startFromImages(oldImages);
    cluster.commitCommands(GROUP, 5);
    cluster.waitForReplication(GROUP, VOTERS);

    c.kill();
    c.disk.restoreImage(lostImage);
    c.lostHistory = lostHistory;
    c.start();
    if (restartsAll) {
      if (hasStandby) {
        cluster.connectStandby();
      }
      List.of(a, b).forEach(TestNode::restart);
      if (!hasStandby) {
        assertStaysLeaderless();
        assertThat(a.getStatus(GROUP).conflictingMembers()).containsExactly("c");
        chooseHistory(a);
      }
    }
    cluster.world.runFor(3 * SECOND);
    cluster.commitCommands(GROUP, 1);
    cluster.waitForReplication(GROUP, VOTERS);
    assertThat(cluster.waitForLeader(GROUP).getMachine(GROUP).lossCount).isOne();
  }

  @Test
  void anIdleLeaderReplacesADiskOfTheLostHistoryThatItReachesFirst() {
    List<Map<String, byte[]>> oldImages =
        voters.stream().map(node -> node.disk.captureImage()).toList();
    long keptIndex = history.getLastIndex();
    cluster.commitCommands(GROUP, 3);
    cluster.world.runFor(3 * SECOND);
    Map<String, byte[]> lostImage = c.disk.captureImage();
    voters.forEach(TestNode::kill);
    history.discardAfter(keptIndex);
    startFromImages(oldImages);
    cluster.waitForReplication(GROUP, VOTERS);

    c.kill();
    c.disk.restoreImage(lostImage);
    c.start();

    assertThat(cluster.world.runUntil(() -> c.hasJoined(GROUP), SECOND)).isTrue();
  }

  /** Returns the disks from before the rollback. */
  private Map<TestNode, Map<String, byte[]>> rollBackHistoryWithFastClocks(
      GroupHistory laterHistory) {
    List<Map<String, byte[]>> oldImages =
        voters.stream().map(node -> node.disk.captureImage()).toList();
    voters.forEach(TestNode::restart);
    voters.forEach(node -> node.getLoop().stepWallClock(600_000));
    cluster.commitCommands(GROUP, 5);
    cluster.world.runFor(3 * SECOND);
    Map<TestNode, Map<String, byte[]>> lostImages =
        voters.stream().collect(Collectors.toMap(node -> node, node -> node.disk.captureImage()));
    voters.forEach(TestNode::kill);
    voters.forEach(node -> node.lostHistory = laterHistory);
    startFromImages(oldImages);
    cluster.commitCommands(GROUP, 5);
    cluster.world.runFor(3 * SECOND);

    return lostImages;
  }

  @Test
  void diskOfALostHistoryWithFastClocksIsReplacedByFourRunningVoters() {
    voters = cluster.nodes;
    List<String> names = voters.stream().map(node -> node.name).toList();
    changeVoters(names);
    cluster.waitForReplication(GROUP, names);
    GroupHistory laterHistory = history.createCopy();
    Map<String, byte[]> lostImage =
        requireNonNull(rollBackHistoryWithFastClocks(laterHistory).get(c));
    c.kill();
    c.disk.restoreImage(lostImage);
    c.start();
    c.lostHistory = laterHistory;
    cluster.world.runFor(5 * SECOND);
    TestNode leader = cluster.waitForLeader(GROUP);
    assertThat(leader).isNotSameAs(c);
    assertThat(leader.getMachine(GROUP).lossCount).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void diskOfALostHistoryWithFastClocksDoesNotReplaceTwoVoters(boolean restartsAll) {
    GroupHistory laterHistory = history.createCopy();
    Map<String, byte[]> lostImage =
        requireNonNull(rollBackHistoryWithFastClocks(laterHistory).get(c));
    c.kill();
    c.disk.restoreImage(lostImage);
    c.start();
    c.lostHistory = laterHistory;
    if (restartsAll) {
      List.of(a, b).forEach(node -> node.lostHistory = laterHistory);
      List.of(a, b).forEach(TestNode::restart);
      assertStaysLeaderless();
      assertThat(a.getStatus(GROUP).waitReason())
          .contains("since a rollback", "[c] have another history");
      b.lostHistory = laterHistory;
      chooseHistory(a);
    }

    cluster.waitUntil("c has joined", () -> c.hasJoined(GROUP));
    long laterIndex = laterHistory.getLastIndex();
    cluster.commitCommands(GROUP, 1);
    assertThat(laterHistory.getLastIndex()).isGreaterThan(laterIndex);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mostDisksOfALostHistoryWithFastClocksDoNotReplaceTheLaterOne(boolean hasStandby) {
    if (hasStandby) {
      cluster.connectStandby();
    }
    GroupHistory laterHistory = history.createCopy();
    Map<TestNode, Map<String, byte[]>> lostImages = rollBackHistoryWithFastClocks(laterHistory);

    voters.forEach(TestNode::kill);
    List.of(b, c).forEach(node -> node.disk.restoreImage(requireNonNull(lostImages.get(node))));
    a.lostHistory = laterHistory;
    voters.forEach(TestNode::start);

    assertStaysLeaderless();
    assertThat(a.getStatus(GROUP).outdated()).isFalse();
    assertThat(b.getStatus(GROUP).outdated()).isEqualTo(hasStandby);
    List.of(b, c).forEach(node -> node.lostHistory = laterHistory);
    chooseHistory(a);
    cluster.commitCommands(GROUP, 1);
    cluster.waitUntil(
        "c has the later history",
        () -> c.getMachine(GROUP).getCommandIndex() == laterHistory.getLastIndex());
  }

  @Test
  void allDisksFromBeforeARegisteredHistoryResumeAboveItsTermAndReportTheLoss() {
    cluster.connectStandby();
    List<Map<String, byte[]>> oldImages =
        voters.stream().map(node -> node.disk.captureImage()).toList();
    long keptIndex = history.getLastIndex();
    for (int count = 0; count < 20; count++) {
      voters.forEach(TestNode::restart);
      cluster.commitCommands(GROUP, 1);
      cluster.waitForRegistration(GROUP);
    }
    long lostTerm = a.getStatus(GROUP).term();
    voters.forEach(TestNode::kill);
    history.discardAfter(keptIndex);

    startFromImages(oldImages);
    cluster.commitCommands(GROUP, 1);

    assertThat(a.getStatus(GROUP).term()).isGreaterThan(lostTerm);
    assertThat(cluster.waitForLeader(GROUP).getMachine(GROUP).lossCount).isOne();
  }

  @Test
  void allDisksResumeAlthoughTheyHaveRemovedARegisteredVoter() {
    cluster.connectStandby();
    List<String> oldVoters = List.of("a", "b", "d");
    changeVoters(oldVoters);
    cluster.world.runFor(3 * SECOND);
    assertThat(c.getHost().findStatus(GROUP)).isNull();
    List<Map<String, byte[]>> oldImages =
        cluster.nodes.stream().map(node -> node.disk.captureImage()).toList();
    long keptIndex = history.getLastIndex();
    changeVoters(VOTERS);
    cluster.world.runFor(3 * SECOND);
    cluster.nodes.forEach(TestNode::kill);
    history.discardAfter(keptIndex);

    for (TestNode node : cluster.nodes) {
      node.disk.restoreImage(oldImages.get(cluster.nodes.indexOf(node)));
      node.start();
    }

    cluster.commitCommands(GROUP, 1);
    cluster.waitForReplication(GROUP, oldVoters);
    assertThat(cluster.waitForLeader(GROUP).getMachine(GROUP).lossCount).isOne();
  }

  @Test
  void twoRunningRecoveriesStopWhenTheyMeetUntilAnOperatorChooses() {
    voters.forEach(cluster::isolate);
    c.kill();
    a.lostHistory = history.createCopy();
    a.restart();
    assertStaysLeaderless();
    List.of(a, b).forEach(RollbackTest::chooseHistory);
    cluster.waitUntil("two leaders", () -> a.isLeader(GROUP) && b.isLeader(GROUP));
    List.of(a, b).forEach(node -> node.getMachine(GROUP).proposeCommand());

    cluster.heal();
    cluster.world.runFor(2 * SECOND);

    assertStaysLeaderless();
    assertThat(a.getStatus(GROUP).conflictingMembers()).containsExactly("b");
    assertThat(b.getStatus(GROUP).conflictingMembers()).containsExactly("a");
    chooseHistory(b);
    cluster.commitCommands(GROUP, 1);
    cluster.waitForReplication(GROUP, List.of("a", "b"));
    assertThat(b.getMachine(GROUP).lossCount).isOne();
  }

  private static void chooseHistory(TestNode node) {
    node.getHost()
        .forceRecovery(
            node.getStatus(GROUP),
            ControlCallback.of(
                reply -> {},
                message -> {
                  throw new AssertionError(message);
                }));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 300})
  void lostCommitsAfterTheLastSnapshotAreReported(int laterCommandCount) {
    List<Map<String, byte[]>> oldImages =
        voters.stream().map(node -> node.disk.captureImage()).toList();
    long keptIndex = history.getLastIndex();
    cluster.commitCommands(GROUP, 3);
    cluster.world.runFor(3 * SECOND);
    Map<String, byte[]> lostImage = c.disk.captureImage();
    voters.forEach(TestNode::kill);
    history.discardAfter(keptIndex);
    startFromImages(oldImages);
    cluster.commitCommands(GROUP, laterCommandCount);
    cluster.waitForReplication(GROUP, VOTERS);

    c.kill();
    c.disk.restoreImage(lostImage);
    c.start();
    cluster.world.runFor(3 * SECOND);
    cluster.waitForLeader(GROUP).restart();
    cluster.world.runFor(3 * SECOND);
    assertThat(c.getMachine(GROUP).lossCount).isOne();
  }

  private void startFromImages(List<Map<String, byte[]>> images) {
    for (TestNode node : voters) {
      node.disk.restoreImage(images.get(voters.indexOf(node)));
      node.start();
    }
  }

  @Test
  void groupThatIsCreatedAgainReplacesAReplicaOfTheFormerOne() {
    voters.forEach(TestNode::kill);
    c.lostHistory = history.createCopy();
    history.clear();
    cluster.world.runFor(SECOND);
    cluster.createGroup(GROUP, List.of("d", "e"));
    cluster.commitCommands(GROUP, 8);
    voters.forEach(node -> node.lostHistory = c.lostHistory);
    voters.forEach(TestNode::start);
    cluster.world.runFor(3 * SECOND);

    TestNode leader = cluster.getNode("d");
    c.assignedReplicas = List.of("d", "e", "c");
    leader.getMachine(GROUP).replica.changeVoters(List.of("d", "e", "c"));
    cluster.waitForReplication(GROUP, List.of("d", "e", "c"));
    cluster.world.runFor(SECOND);
    assertThat(cluster.nodes).filteredOn(node -> node.isLeader(GROUP)).containsExactly(leader);
  }
}
