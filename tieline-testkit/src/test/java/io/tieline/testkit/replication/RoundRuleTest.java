package io.tieline.testkit.replication;

import static io.tieline.testkit.replication.TestCluster.MS;
import static io.tieline.testkit.replication.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Directed schedules in which a paused candidate collects every vote of a term that already has a
 * leader. Two voters forget their votes, the second only after the first has joined again.
 */
class RoundRuleTest extends ThreeVoterFixture {
  private final TestNode d = cluster.getNode("d");
  private long contestedTerm;

  @BeforeEach
  void selectContestedTerm() {
    contestedTerm = a.getStatus(GROUP).term() + 1;
  }

  @Test
  void replacedVoterIsNotElectedAcrossTwoOldDisks() {
    Map<String, byte[]> imageOfA = a.disk.captureImage();
    Map<String, byte[]> imageOfB = b.disk.captureImage();
    a.getMachine(GROUP).replica.transferLeadership(c.name);
    waitForContestedTerm(c);
    connectOnly(a, b, d);
    cluster.world.runFor(10 * MS);
    c.getLoop().pause();
    cluster.waitUntil(
        "b leads",
        () -> {
          a.getMachine(GROUP).replica.transferLeadership(b.name);
          return b.isLeader(GROUP);
        });
    changeVoters(List.of("a", "b", "d"));

    collectForgottenVote(c, a, imageOfA, b);
    connectOnly(a, b, d);
    b.getLoop().resume();
    d.getLoop().resume();
    cluster.waitUntil("a has joined", () -> a.hasJoined(GROUP));
    collectForgottenVote(c, b, imageOfB, a);

    assertNotElected(c, List.of("a", "b", "d"));
  }

  @Test
  void fourthVoterIsNotElectedAcrossTwoOldDisks() {
    // The requests of a second group connect the restarted nodes to d.
    cluster.createGroup(GROUP + 1, List.of("b", "c", "d"));
    cluster.waitForLeader(GROUP + 1);
    Map<String, byte[]> imageOfB = b.disk.captureImage();
    Map<String, byte[]> imageOfC = c.disk.captureImage();
    a.getMachine(GROUP).replica.changeVoters(List.of("d", "b", "c", "a"));
    cluster.waitUntil("the promotion", () -> a.getStatus(GROUP).voters().contains(d.name));
    connectOnly(a, d);
    cluster.world.runFor(SECOND);
    connectOnly(a, c, d);
    cluster.block(a, c);
    cluster.block(c, a);
    waitForContestedTerm(d);
    connectOnly(a, d);
    cluster.world.runFor(10 * MS);
    d.getLoop().pause();
    connectOnly(b, c);
    TestNode leader = cluster.waitForLeader(GROUP);
    TestNode follower = leader == b ? c : b;
    connectOnly(a, b, c);
    cluster.commitCommands(GROUP, 3);
    cluster.waitForReplication(GROUP, VOTERS);

    collectForgottenVote(d, follower, follower == b ? imageOfB : imageOfC, leader);
    connectOnly(a, b, c);
    leader.getLoop().resume();
    a.getLoop().resume();
    cluster.waitUntil("the follower has joined", () -> follower.hasJoined(GROUP));
    collectForgottenVote(d, leader, leader == b ? imageOfB : imageOfC, follower);

    assertNotElected(d, VOTERS);
  }

  /**
   * Restarts {@code voter} from {@code image}, and runs {@code candidate} until it has the vote.
   */
  private void collectForgottenVote(
      TestNode candidate, TestNode voter, Map<String, byte[]> image, TestNode otherVoter) {
    assertThat(otherVoter.getStatus(GROUP).term()).isEqualTo(contestedTerm);
    cluster.nodes.forEach(node -> node.getLoop().pause());
    connectOnly();
    candidate.getLoop().resetConnections();
    voter.kill();
    voter.disk.restoreImage(image);
    voter.start();
    connectOnly(candidate, voter);
    cluster.world.runFor(SECOND);
    candidate.getLoop().resume();
    waitForContestedTerm(voter);
    cluster.world.runFor(10 * MS);
    candidate.getLoop().pause();
  }

  private void assertNotElected(TestNode candidate, List<String> voters) {
    assertThat(candidate.getStatus(GROUP).term()).isEqualTo(contestedTerm);
    assertThat(candidate.getStatus(GROUP).leaderName()).as("second leader of the term").isEmpty();
    cluster.heal();
    cluster.nodes.forEach(node -> node.getLoop().resume());
    cluster.waitForReplication(GROUP, voters);
    cluster.commitCommands(GROUP, 1);
  }

  private void waitForContestedTerm(TestNode node) {
    cluster.waitUntil(
        "the term on " + node.name, () -> node.getStatus(GROUP).term() == contestedTerm);
  }

  private void connectOnly(TestNode... connectedNodes) {
    cluster.heal();
    cluster.nodes.stream()
        .filter(node -> !List.of(connectedNodes).contains(node))
        .forEach(cluster::isolate);
  }
}
