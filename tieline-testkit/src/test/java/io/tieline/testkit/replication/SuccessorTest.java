package io.tieline.testkit.replication;

import static io.tieline.testkit.replication.TestCluster.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.raft.ReplicationLimits;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The follower that applies every command, and has precedence in the next election. */
class SuccessorTest {
  private static final List<String> NAMES = List.of("a", "b", "c", "d", "e");

  private final TestCluster cluster =
      new TestCluster(1, 5, new ReplicationLimits(4_000, 30_000, 15_000, 400, 400));
  private final TestNode leader = cluster.getNode("a");

  private TestNode startGroup(int voterCount, String successorName) {
    cluster.defersCommands = true;
    cluster.createGroup(0, NAMES.subList(0, voterCount));
    cluster.commitCommands(0, 1);
    leader.getMachine(0).replica.setSuccessor(successorName);
    cluster.commitCommands(0, 500);
    cluster.world.runFor(400 * MS);
    cluster.commitCommands(0, 3);
    return cluster.getNode(successorName);
  }

  @ParameterizedTest
  @CsvSource({
    "3, b, true",
    "3, c, true",
    "3, b, false",
    "3, c, false",
    "5, b, true",
    "5, d, true",
    "5, e, true",
    "5, b, false",
    "5, c, false",
    "5, e, false"
  })
  void winsWithoutAReplay(int voterCount, String successorName, boolean closesConnections) {
    TestNode successor = startGroup(voterCount, successorName);
    successor.getMachine(0).appliedCommandCount = 0;
    long failureNs = cluster.world.getTimeNs();

    if (closesConnections) {
      leader.kill();
    } else {
      leader.losePower();
    }

    assertThat(cluster.waitForLeader(0)).isSameAs(successor);
    assertThat(cluster.world.getTimeNs() - failureNs)
        .isLessThan((closesConnections ? 30 : 280) * MS);
    assertThat(successor.getMachine(0).appliedCommandCount).isLessThanOrEqualTo(1);
  }

  @Test
  void delaysAnotherCandidateOnlyBriefly() {
    startGroup(5, "c").losePower();
    long failureNs = cluster.world.getTimeNs();

    leader.losePower();

    cluster.waitForLeader(0);
    assertThat(cluster.world.getTimeNs() - failureNs).isLessThan(550 * MS);
  }

  @Test
  void isReplacedWhileItIsDown() {
    startGroup(5, "c").losePower();
    cluster.world.runFor(1_500 * MS);
    cluster.commitCommands(0, 500);
    cluster.world.runFor(400 * MS);

    assertThat(List.of("b", "d", "e"))
        .anyMatch(name ->
            cluster.getNode(name).getMachine(0).getCommandIndex()
                == leader.getMachine(0).getCommandIndex());
  }

  @Test
  void isNotAProcessThatHasJustRestarted() {
    TestNode successor = startGroup(3, "b");
    cluster.world.runFor(30_000 * MS);
    cluster.getNode("c").restart();
    cluster.waitForReplication(0, NAMES.subList(0, 3));
    leader.getMachine(0).replica.setSuccessor("c");
    cluster.world.runFor(1_000 * MS);

    leader.losePower();

    assertThat(cluster.waitForLeader(0)).isSameAs(successor);
  }

  @Test
  void onlyStoresCommandsWhileItsLoopIsBusy() {
    TestNode successor = startGroup(3, "b");
    successor.getLoop().addBusyTime(1_000 * MS);
    cluster.world.runFor(200 * MS);
    successor.getMachine(0).appliedCommandCount = 0;

    for (int count = 0; count < 200; count++) {
      successor.getLoop().addBusyTime(1_000 * MS);
      cluster.commitCommands(0, 1);
    }

    assertThat(successor.getMachine(0).appliedCommandCount).isLessThan(100);
  }
}
