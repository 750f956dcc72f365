package io.tieline.testkit.replication;

import static io.tieline.testkit.replication.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QuorumSizeTest {
  private static final int GROUP = 1;

  @ParameterizedTest(name = "{1} of {0} voters start, {2} of them empty: resumes = {3}")
  @CsvSource({
    "2, 2, 1, true",
    "2, 1, 0, false",
    "3, 3, 1, true",
    "3, 2, 0, false",
    "4, 4, 1, true",
    "4, 4, 2, false",
    "4, 3, 0, false",
    "5, 4, 0, true",
    "5, 4, 1, true",
    "5, 5, 2, true",
    "5, 4, 2, false",
    "5, 5, 3, false",
    "5, 3, 0, false",
    "6, 5, 1, true",
    "6, 4, 0, false",
    "7, 5, 1, true"
  })
  void groupResumesAfterAPowerLossOnlyWithAQuorum(
      int voterCount, int startedCount, int emptyCount, boolean resumes) {
    TestCluster cluster = new TestCluster(1, voterCount, TestCluster.SMALL_LIMITS);
    List<String> voters = cluster.nodes.stream().map(node -> node.name).toList();
    cluster.createGroup(GROUP, voters);
    cluster.commitCommands(GROUP, 5);
    cluster.waitForReplication(GROUP, voters);

    cluster.nodes.forEach(TestNode::losePower);
    cluster.nodes.subList(0, emptyCount).forEach(node -> node.disk.erase());
    cluster.nodes.subList(0, startedCount).forEach(TestNode::start);
    cluster.world.runFor(5 * SECOND);

    assertThat(cluster.findLeader(GROUP) != null).isEqualTo(resumes);
    assertThat(cluster.isReplicatedOn(GROUP, voters.subList(0, startedCount))).isEqualTo(resumes);
  }
}
