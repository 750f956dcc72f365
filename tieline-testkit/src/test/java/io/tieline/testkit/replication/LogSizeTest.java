package io.tieline.testkit.replication;

import static io.tieline.testkit.replication.TestCluster.MS;
import static io.tieline.testkit.replication.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class LogSizeTest {
  private static final int GROUP = 7;
  private static final int SNAPSHOT_BYTES = 500_000;
  private static final int SEGMENT_BYTES = 8192;

  @Test
  void theLogOnDiskDoesNotGrowWithTheRateOfCommands() {
    TestCluster cluster = new TestCluster(1, 3, TestCluster.SMALL_LIMITS);
    List<String> voters = List.of("a", "b", "c");
    voters.forEach(name -> cluster.getNode(name).snapshotPaddingBytes = SNAPSHOT_BYTES);
    cluster.createGroup(GROUP, voters);
    cluster.commitCommands(GROUP, 5);
    TestNode leader = cluster.getNode("a");

    int maxFileCount = 0;
    for (int count = 1; count <= 60_000; count++) {
      assertThat(leader.getMachine(GROUP).proposeCommand()).isPositive();
      if (count % 10 == 0) {
        cluster.world.runFor(2 * MS);
      }
      if (count % 500 == 0) {
        maxFileCount = Math.max(maxFileCount, leader.disk.captureImage().size());
      }
    }
    cluster.world.runFor(SECOND);

    assertThat(leader.getMachine(GROUP).appliedCommandCount).isGreaterThan(60_000);
    // Segments for four times the snapshot, and for the log of one maintenance interval.
    assertThat(maxFileCount).isLessThan(5 * SNAPSHOT_BYTES / SEGMENT_BYTES);
  }
}
