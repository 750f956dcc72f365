package io.tieline.testkit.replication;

import static io.tieline.testkit.replication.TestCluster.MS;
import static io.tieline.testkit.replication.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class TakeoverPreparationTest {
  private static final int GROUP_COUNT = 8;

  @Test
  void preparationEndsWhenTheLeaderIsHeardAgain() {
    TestCluster cluster = new TestCluster(1, 3, TestCluster.SMALL_LIMITS);
    for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
      cluster.createGroup(groupId, List.of("a", "b", "c"));
      cluster.commitCommands(groupId, 1);
    }
    TestNode leader = cluster.getNode("a");
    TestNode follower = cluster.getNode("b");
    AtomicInteger preparationCount = new AtomicInteger();
    follower.leaderSilenceListener =
        () -> {
          preparationCount.incrementAndGet();
          cluster.world.schedule(0, leader.getLoop()::resume);
          follower.getLoop().pause();
          cluster.world.schedule(20 * MS, follower.getLoop()::resume);
        };
    leader.getLoop().pause();
    cluster.world.runFor(SECOND);
    assertThat(preparationCount).hasValueBetween(1, 2);
  }
}
