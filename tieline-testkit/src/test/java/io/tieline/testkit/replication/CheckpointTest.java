package io.tieline.testkit.replication;

import static io.tieline.testkit.replication.TestCluster.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.raft.ReplicationLimits;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Followers that store commands, and continue from the leader's checkpoints. */
class CheckpointTest {
  private static final List<String> VOTERS = List.of("a", "b", "c");
  private static final int GROUP_COUNT = 8;

  private final TestCluster cluster =
      new TestCluster(1, 3, new ReplicationLimits(4_000, 30_000, 15_000, 400, 400));
  private final TestNode leader = cluster.getNode("a");
  private final TestNode follower = cluster.getNode("b");

  CheckpointTest() {
    cluster.defersCommands = true;
    cluster.createGroup(0, VOTERS);
  }

  @Test
  void followerAppliesOnlySamplesAndTakesOverFromTheLastCheckpoint() {
    cluster.commitCommands(0, 8_000);
    assertThat(follower.getMachine(0).appliedCommandCount).isBetween(100, 1_000);
    VOTERS.forEach(name -> cluster.getNode(name).getMachine(0).appliedCommandCount = 0);

    leader.kill();
    HashMachine successor = cluster.waitForLeader(0).getMachine(0);
    assertThat(successor.getCommandIndex()).isEqualTo(cluster.getHistory(0).getLastIndex());
    assertThat(successor.appliedCommandCount).isLessThan(100);
  }

  @Test
  void sampleRevealsADivergentFollower() {
    cluster.commitCommands(0, 500);
    follower.getMachine(0).corruptsSnapshots = true;
    cluster.commitCommands(0, 4_000);
    assertThat(follower.getMachine(0).corruptsSnapshots).isFalse();
  }

  @Test
  void followersRecoverEveryCommandFromTheirOwnDisks() {
    for (int commandCount : new int[] {700, 31, 459}) {
      cluster.commitCommands(0, commandCount);
      TestNode formerLeader = cluster.waitForLeader(0);
      cluster.world.runFor(100 * MS);
      cluster.nodes.forEach(TestNode::losePower);
      cluster.nodes.forEach(TestNode::start);
      cluster.waitForReplication(0, VOTERS);
      assertThat(cluster.nodes)
          .filteredOn(node -> !node.equals(formerLeader))
          .allMatch(node -> node.getMachine(0).appliedCommandCount < 100);
    }
  }

  @Test
  void recoveryKeepsOnlyTheEntriesAfterTheLastCheckpoint() {
    TestCluster restarted =
        new TestCluster(1, 3, new ReplicationLimits(40_000, 30_000, 15_000, 400, 400));
    restarted.defersCommands = true;
    restarted.createGroup(0, VOTERS);
    restarted.commitCommands(0, 200);
    restarted.nodes.forEach(TestNode::restart);
    for (TestNode node : restarted.nodes) {
      assertThat(node.disk.captureImage().keySet()).doesNotContain("snapshot-0");
      assertThat(node.getStatus(0).commitIndex()).isGreaterThan(100);
    }
    restarted.waitForReplication(0, VOTERS);
  }

  @Test
  void followerAppliesALogThatNoCheckpointBounds() {
    leader.writesCheckpoints = false;
    cluster.commitCommands(0, 1_000);
    assertThat(follower.getMachine(0).appliedCommandCount).isBetween(750, 1_000);
    cluster.waitForReplication(0, VOTERS);
  }

  private void keepBusy(TestNode node) {
    node.getLoop().addBusyTime(1_000 * MS);
    cluster.world.schedule(20 * MS, () -> keepBusy(node));
  }

  @Test
  void replayEndsWhenTheLeaderIsHeardAgain() {
    // A new process does not replay ahead of an election.
    cluster.world.runFor(30_000 * MS);
    // A busy successor has commands to replay.
    keepBusy(follower);
    for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
      cluster.createGroup(groupId, VOTERS);
      cluster.waitForReplication(groupId, VOTERS);
      cluster.commitCommands(groupId, 1);
      leader.getMachine(groupId).replica.setSuccessor(follower.name);
    }
    cluster.world.runFor(100 * MS);
    AtomicInteger replayCount = new AtomicInteger();
    follower.applyListener =
        () -> {
          replayCount.incrementAndGet();
          cluster.world.schedule(0, leader.getLoop()::resume);
          follower.getLoop().pause();
          cluster.world.schedule(20 * MS, follower.getLoop()::resume);
        };
    leader.getLoop().pause();
    cluster.world.runFor(1_000 * MS);
    assertThat(replayCount).hasValueBetween(1, 2);
  }
}
