package io.tieline.testkit.replication;

import static io.tieline.testkit.replication.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;

/** Five nodes, and a group on a, b and c that a leads and that has five commands. */
abstract class ThreeVoterFixture {
  static final int GROUP = 7;
  static final List<String> VOTERS = List.of("a", "b", "c");

  final TestCluster cluster = new TestCluster(1, 5, TestCluster.SMALL_LIMITS);
  final TestNode a = cluster.getNode("a");
  final TestNode b = cluster.getNode("b");
  final TestNode c = cluster.getNode("c");
  final GroupHistory history = cluster.getHistory(GROUP);

  @BeforeEach
  void createGroup() {
    cluster.createGroup(GROUP, VOTERS);
    cluster.commitCommands(GROUP, 5);
    cluster.waitForReplication(GROUP, VOTERS);
    assertThat(cluster.findLeader(GROUP)).isSameAs(a);
  }

  void assertStaysLeaderless() {
    int leaderCount = history.getLeaderCount();
    cluster.world.runFor(5 * SECOND);
    assertThat(history.getLeaderCount()).isEqualTo(leaderCount);
    assertThat(cluster.findLeader(GROUP)).isNull();
  }

  /** Repeats the request on whoever leads, as the catalog does. */
  void changeVoters(List<String> voters) {
    cluster.waitUntil(
        "the voters " + voters,
        () -> {
          TestNode leader = cluster.findLeader(GROUP);
          if (leader == null) {
            return false;
          }
          leader.getMachine(GROUP).replica.changeVoters(voters);
          return leader.getStatus(GROUP).voters().equals(voters);
        });
    cluster.commitCommands(GROUP, 1);
  }
}
