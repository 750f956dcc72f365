package io.tieline.testkit.replication;

import static io.tieline.testkit.replication.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class JoinBarrierTest extends ThreeVoterFixture {
  @Test
  void oldDiskDoesNotElectAReplicaThatMissedCommits() {
    Map<String, byte[]> image = b.disk.captureImage();
    cluster.isolate(c);
    cluster.commitCommands(GROUP, 5);
    a.kill();
    b.kill();
    b.disk.restoreImage(image);
    b.start();
    cluster.heal();

    assertStaysLeaderless();
    assertThat(c.getStatus(GROUP).waitReason()).contains("no response from [a]", "[b] restarted");

    a.start();
    cluster.waitForReplication(GROUP, VOTERS);
  }

  @Test
  void restartedReplicaCountsOnceItHasJoined() {
    b.restart();
    assertThat(b.hasJoined(GROUP)).isFalse();
    cluster.waitForReplication(GROUP, VOTERS);
    assertThat(history.getSnapshotRestoreCount()).isZero();
    a.kill();
    cluster.commitCommands(GROUP, 1);
  }

  @Test
  void emptyDiskGetsASnapshotFromTheLeader() {
    cluster.commitCommands(GROUP, 100);
    eraseDisk(c);
    cluster.waitForReplication(GROUP, VOTERS);
    assertThat(history.getSnapshotRestoreCount()).isOne();
  }

  @Test
  void siteRecoversFromPowerLossWithOneEmptyDisk() {
    cluster.nodes.forEach(TestNode::losePower);
    a.disk.erase();
    cluster.nodes.forEach(TestNode::start);
    cluster.waitForReplication(GROUP, VOTERS);
    assertThat(cluster.findLeader(GROUP)).isIn(b, c);
  }

  @Test
  void twoEmptyDisksElectNobody() {
    cluster.isolate(c);
    cluster.commitCommands(GROUP, 5);
    eraseDisk(a);
    eraseDisk(b);
    cluster.heal();
    assertStaysLeaderless();
    assertThat(c.getStatus(GROUP).waitReason()).contains("[a, b] lost their data");
  }

  @Test
  void creationNeedsEveryMember() {
    a.getHost().createGroup(1, VOTERS);
    b.getHost().createGroup(1, VOTERS);
    cluster.world.runFor(5 * SECOND);
    assertThat(a.getStatus(1).waitReason()).contains("needs all of [a, b, c]");
    assertThat(c.getHost().findReplica(1)).isNull();

    c.getHost().createGroup(1, VOTERS);
    assertThat(cluster.waitForLeader(1)).isSameAs(a);
  }

  @Test
  void repeatedCreationAfterAnEmptyDiskForksNothing() {
    eraseDisk(a);
    cluster.createGroup(GROUP, VOTERS);
    cluster.commitCommands(GROUP, 1);
    cluster.waitForReplication(GROUP, VOTERS);
    assertThat(cluster.findLeader(GROUP)).isIn(b, c);
  }

  @Test
  void singleVoterRestartsByItself() {
    cluster.createGroup(1, List.of("d"));
    cluster.commitCommands(1, 50);
    cluster.getNode("d").losePower();
    cluster.getNode("d").start();
    cluster.waitForReplication(1, List.of("d"));
  }

  private static void eraseDisk(TestNode node) {
    node.kill();
    node.disk.erase();
    node.start();
  }
}
