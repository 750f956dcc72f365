package io.tieline.testkit.replication;

import static io.tieline.testkit.replication.TestCluster.MS;
import static io.tieline.testkit.replication.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class StalledDiskTest extends ThreeVoterFixture {
  private static final long STALL_NS = 3600 * SECOND;

  @Test
  void statusSaysWhyNothingCommits() {
    List.of(b, c).forEach(node -> node.disk.stallSyncs(5 * SECOND));
    a.getMachine(GROUP).proposeCommand();
    cluster.world.runFor(3 * SECOND);
    assertThat(a.getStatus(GROUP).waitReason()).contains("committed nothing", "[b, c]");
    assertThat(b.getStatus(GROUP).waitReason()).contains("disk is stalled");

    cluster.world.runFor(3 * SECOND);
    assertThat(List.of(a, b, c)).allMatch(node -> node.getStatus(GROUP).waitReason().isEmpty());
  }

  @Test
  void followerBuffersOneWindowOfEntries() {
    c.disk.stallSyncs(10 * SECOND);
    for (int count = 0; count < 1000; count++) {
      a.getMachine(GROUP).proposeCommand();
      cluster.world.runFor(9 * MS);
    }
    int[] longestFileBytes = {0};
    cluster.waitUntil(
        "c has caught up",
        () -> {
          c.disk
              .captureImage()
              .values()
              .forEach(file -> longestFileBytes[0] = Math.max(longestFileBytes[0], file.length));
          return cluster.world.getTimeNs() > 12 * SECOND && cluster.isReplicatedOn(GROUP, VOTERS);
        });
    assertThat(longestFileBytes[0]).isLessThan(20_000);
  }

  @Test
  void memberCatchesUpFromTheLogAfterASlowSnapshot() {
    int[] snapshotCount = {0};
    cluster.world.setLogSink(
        line -> snapshotCount[0] += line.contains("sending a snapshot") ? 1 : 0);
    cluster.commitCommands(GROUP, 5);
    c.kill();
    c.disk.erase();
    c.start();
    cluster.waitUntil("the transfer", () -> snapshotCount[0] > 0);
    c.disk.stallSyncs(SECOND);

    for (int count = 0; count < 100; count++) {
      a.getMachine(GROUP).proposeCommand();
      cluster.world.runFor(15 * MS);
    }

    cluster.waitForReplication(GROUP, VOTERS);
    assertThat(snapshotCount[0]).isEqualTo(1);
  }

  @Test
  void stalledReceiverDoesNotHoldTheSnapshotTransfers() {
    List<Integer> groupIds = List.of(GROUP, GROUP + 1);
    cluster.createGroup(GROUP + 1, VOTERS);
    cluster.getNode("d").disk.stallSyncs(STALL_NS);
    for (int groupId : groupIds) {
      cluster.commitCommands(groupId, 5);
      a.getMachine(groupId).replica.changeVoters(List.of("a", "b", "c", "d"));
    }
    cluster.world.runFor(SECOND);
    c.kill();
    c.disk.erase();
    c.start();

    groupIds.forEach(groupId -> cluster.waitForReplication(groupId, VOTERS));
  }
}
