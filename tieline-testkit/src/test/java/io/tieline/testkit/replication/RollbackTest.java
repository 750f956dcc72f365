package io.tieline.testkit.replication;

import static io.tieline.testkit.replication.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All disks return as old copies, and later one returns with the entries that the others lost. */
class RollbackTest extends ThreeVoterFixture {
  private final List<TestNode> voters = List.of(a, b, c);

  @ParameterizedTest
  @CsvSource({"1, false", "4, false", "4, true"})
  void diskOfTheLostHistoryIsReplacedAndReported(int lostRestartCount, boolean restartsAll) {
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
    for (TestNode node : voters) {
      node.disk.restoreImage(oldImages.get(voters.indexOf(node)));
      node.start();
    }
    cluster.commitCommands(GROUP, 5);
    cluster.waitForReplication(GROUP, VOTERS);

    c.kill();
    c.disk.restoreImage(lostImage);
    c.lostHistory = lostHistory;
    c.start();
    if (restartsAll) {
      List.of(a, b).forEach(TestNode::restart);
    }
    cluster.world.runFor(3 * SECOND);
    cluster.commitCommands(GROUP, 1);
    cluster.waitForReplication(GROUP, VOTERS);
    assertThat(cluster.waitForLeader(GROUP).getMachine(GROUP).lossCount).isOne();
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
    leader.getMachine(GROUP).replica.changeVoters(List.of("d", "e", "c"));
    cluster.waitForReplication(GROUP, List.of("d", "e", "c"));
    cluster.world.runFor(SECOND);
    assertThat(cluster.nodes).filteredOn(node -> node.isLeader(GROUP)).containsExactly(leader);
  }
}
