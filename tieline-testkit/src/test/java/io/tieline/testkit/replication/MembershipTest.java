package io.tieline.testkit.replication;

import static io.tieline.testkit.replication.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MembershipTest extends ThreeVoterFixture {
  @Test
  void groupMovesAwayFromItsLeaderAndBack() {
    changeVoters(List.of("d", "e", "c"));
    cluster.waitUntil("the removal of a and b", () -> a.machines.isEmpty() && b.machines.isEmpty());
    changeVoters(VOTERS);
    cluster.waitForReplication(GROUP, VOTERS);
  }

  @Test
  void deadVoterIsReplacedAndRemovedWhenItReturns() {
    c.kill();
    changeVoters(List.of("a", "b", "d"));
    c.start();
    cluster.waitUntil("the removal of c", c.machines::isEmpty);
    assertThat(history.getLeaderCount()).isOne();
  }

  @Test
  void unreachableLearnerReplacesNoVoter() {
    cluster.getNode("d").kill();
    a.getMachine(GROUP).replica.changeVoters(List.of("a", "b", "d"));
    cluster.world.runFor(5 * SECOND);
    assertThat(a.getStatus(GROUP).voters()).containsExactly("a", "b", "c");
    assertThat(a.getStatus(GROUP).learners()).containsExactly("d");
  }

  @Test
  void returningMemberVotesOnlyOnceItsReturnIsDurable() {
    changeVoters(List.of("a", "b", "d"));
    cluster.waitUntil("the removal of c", c.machines::isEmpty);
    // Slow commits make the snapshot older than the entry that names c.
    List.of(a, b).forEach(node -> node.disk.setSyncLatency(SECOND / 40, SECOND / 40));
    a.getMachine(GROUP).replica.changeVoters(VOTERS);
    cluster.waitUntil(
        "a snapshot on c", () -> !c.machines.isEmpty() && c.getStatus(GROUP).lastIndex() > 0);
    c.disk.stallSyncs(2 * SECOND);
    cluster.world.runFor(SECOND);
    assertThat(a.getStatus(GROUP).learners()).containsExactly("c");
    cluster.waitForReplication(GROUP, VOTERS);
  }

  @Test
  void oldDiskAndRemovedReplicasReviveNoSecondGroup() {
    Map<String, byte[]> image = a.disk.captureImage();
    c.kill();
    changeVoters(List.of("a", "d", "e"));
    cluster.waitUntil("the removal of b", b.machines::isEmpty);
    cluster.nodes.forEach(TestNode::kill);
    a.disk.restoreImage(image);
    List.of(a, b, c).forEach(TestNode::start);
    cluster.createGroup(GROUP, VOTERS);

    assertStaysLeaderless();

    cluster.getNode("d").start();
    cluster.getNode("e").start();
    cluster.waitForReplication(GROUP, List.of("a", "d", "e"));
  }

  @Test
  void staleLeaderAndOldDiskAreNotUnanimousInAnUncommittedGroupOfTwo() {
    Map<String, byte[]> image = b.disk.captureImage();
    cluster.isolate(a);
    a.getMachine(GROUP).replica.changeVoters(List.of("a", "b"));
    long lastIndex = a.getStatus(GROUP).lastIndex();
    cluster.waitUntil("the new configuration", () -> a.getStatus(GROUP).lastIndex() > lastIndex);
    a.getLoop().pause();
    cluster.commitCommands(GROUP, 3);
    c.kill();
    b.kill();
    b.disk.restoreImage(image);
    b.start();
    cluster.heal();
    a.getLoop().resume();
    cluster.world.runFor(2 * SECOND);
    assertStaysLeaderless();

    c.start();
    cluster.waitForReplication(GROUP, VOTERS);
  }

  @Test
  void promotionSurvivesAnOldDiskInAGroupOfTwo() {
    cluster.createGroup(1, List.of("a", "b"));
    cluster.commitCommands(1, 1);
    a.getMachine(1).replica.changeVoters(VOTERS);
    cluster.waitUntil("c to join as a learner", () -> c.hasJoined(1));
    Map<String, byte[]> image = a.disk.captureImage();
    b.kill();
    cluster.waitUntil("the promotion of c", () -> a.getStatus(1).voters().equals(VOTERS));
    cluster.commitCommands(1, 3);
    a.kill();
    c.kill();
    a.disk.restoreImage(image);
    a.start();
    b.start();
    cluster.world.runFor(5 * SECOND);
    assertThat(cluster.findLeader(1)).isNull();

    c.start();
    cluster.waitForReplication(1, VOTERS);
  }
}
