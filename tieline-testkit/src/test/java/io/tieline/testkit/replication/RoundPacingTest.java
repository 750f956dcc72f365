package io.tieline.testkit.replication;

import static io.tieline.testkit.replication.TestCluster.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.raft.ReplicationLimits;
import io.tieline.testkit.runtime.PathConditions;
import java.util.List;
import org.junit.jupiter.api.Test;

class RoundPacingTest {
  private static final int GROUP = 7;

  private final TestCluster cluster = new TestCluster(1, 3, ReplicationLimits.DEFAULT);

  @Test
  void busyLeaderStartsOneRoundPerPeriod() {
    cluster.createGroup(GROUP, List.of("a", "b", "c"));
    TestNode leader = cluster.waitForLeader(GROUP);

    // Each round is one frame to each of two followers; heartbeats add a few.
    assertThat(countFramesPerSecond(leader, PathConditions.LOCAL)).isBetween(200L, 230L);
    assertThat(countFramesPerSecond(leader, PathConditions.withDelay(8 * MS)))
        .isBetween(200L, 230L);
  }

  @Test
  void groupsOfOneLeaderShareOneSync() {
    cluster.createGroup(0, List.of("a", "b", "c"));
    cluster.createGroup(1, List.of("a", "b", "c"));
    cluster.createGroup(2, List.of("a", "b", "c"));
    proposeToEachGroup(500);
    long startCount = cluster.getNode("a").disk.getLogCommitCount();
    proposeToEachGroup(1_000);
    assertThat(cluster.getNode("a").disk.getLogCommitCount() - startCount).isBetween(99L, 105L);
  }

  @Test
  void everyReplicaReusesItsLogMemory() {
    TestCluster small = new TestCluster(1, 3, TestCluster.SMALL_LIMITS);
    small.createGroup(GROUP, List.of("a", "b", "c"));

    // About 1 MB of commands.
    for (int number = 0; number < 10_000; number++) {
      small.waitForLeader(GROUP).getMachine(GROUP).proposeCommand();
      small.world.runFor(2 * MS);
    }

    assertThat(small.nodes).allMatch(node -> node.disk.getAllocatedBytes() < 100_000);
  }

  private void proposeToEachGroup(int count) {
    for (int number = 0; number < count; number++) {
      for (int group = 0; group < 3; group++) {
        cluster.waitForLeader(group).getMachine(group).proposeCommand();
      }
      cluster.world.runFor(MS);
    }
  }

  /** Proposes a command every millisecond, and counts the leader's frames in the fourth second. */
  private long countFramesPerSecond(TestNode leader, PathConditions conditions) {
    cluster.conditions = conditions;
    proposeCommands(leader, 3_000);
    long startCount = leader.getLoop().getSentFrameCount();
    proposeCommands(leader, 1_000);
    return leader.getLoop().getSentFrameCount() - startCount;
  }

  private void proposeCommands(TestNode leader, int count) {
    for (int number = 0; number < count; number++) {
      leader.getMachine(GROUP).proposeCommand();
      cluster.world.runFor(MS);
    }
  }
}
