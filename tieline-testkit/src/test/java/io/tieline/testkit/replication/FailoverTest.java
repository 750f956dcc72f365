package io.tieline.testkit.replication;

import static io.tieline.testkit.replication.TestCluster.MS;
import static io.tieline.testkit.replication.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.raft.Replica;
import io.tieline.testkit.runtime.PathConditions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Times are virtual, so they test the protocol's timeouts and not the machine. */
class FailoverTest extends ThreeVoterFixture {
  @Test
  void transferTellsTheTargetWhenTheLastCommandWasWritten() {
    cluster.commitCommands(GROUP, 1);
    long commandNs = cluster.world.getTimeNs();
    cluster.world.runFor(2 * TestCluster.SECOND);
    a.getMachine(GROUP).replica.transferLeadership("b");
    cluster.waitUntil("the transfer", () -> b.isLeader(GROUP));
    assertThat(b.toTrueTimeNs(b.getMachine(GROUP).replica.getPreviousLeaderContactNs()))
        .isBetween(commandNs - 50 * TestCluster.MS, commandNs);
  }

  @Test
  void snapshotTellsItsReceiverWhenTheLastCommandWasWritten() {
    b.kill();
    cluster.commitCommands(GROUP, 100);
    long commandNs = cluster.world.getTimeNs();
    cluster.world.runFor(2 * TestCluster.SECOND);
    b.start();
    cluster.waitForReplication(GROUP, VOTERS);
    assertThat(b.getMachine(GROUP).appliedCommandCount).isLessThan(100);
    assertThat(b.toTrueTimeNs(b.getMachine(GROUP).replica.getPreviousLeaderContactNs()))
        .isBetween(commandNs - 50 * MS, commandNs + 5 * MS);
  }

  @Test
  void formerLeaderCountsItsLastCommandAsAContact() {
    b.getLoop().pause();
    c.getLoop().pause();
    cluster.world.runFor(150 * MS);
    long commandNs = cluster.world.getTimeNs();
    assertThat(a.getMachine(GROUP).proposeCommand()).isPositive();
    cluster.waitUntil("a to step down", () -> !a.isLeader(GROUP));
    assertThat(a.toTrueTimeNs(a.getMachine(GROUP).replica.getPreviousLeaderContactNs()))
        .isBetween(commandNs - MS, commandNs + MS);
  }

  @Test
  void closedConnectionStartsAnElectionWithoutATimeout() {
    a.kill();
    assertThat(measureNextCommitNs()).isLessThan(50 * MS);
  }

  @Test
  void pausedLeaderIsReplacedAndRenewsNoProof() {
    Replica formerLeader = a.getMachine(GROUP).replica;
    a.getLoop().pause();
    assertThat(measureNextCommitNs()).isLessThan(350 * MS);
    cluster.isolate(a);
    long proofNs = formerLeader.getProofNs();
    a.getLoop().resume();
    cluster.waitUntil(
        "the former leader to step down",
        () -> {
          assertThat(formerLeader.getProofNs()).isLessThanOrEqualTo(proofNs);
          return !formerLeader.isLeader();
        });
  }

  @ParameterizedTest
  @CsvSource({"b, c, false", "c, b, false", "b, c, true", "c, b, true"})
  void followerThatStartedRecentlyYieldsToTheOther(
      String restartedName, String expectedName, boolean killed) {
    cluster.world.runFor(10 * SECOND);
    (restartedName.equals("b") ? b : c).restart();
    cluster.world.runFor(2 * SECOND);
    if (killed) {
      a.kill();
    } else {
      a.getLoop().pause();
    }
    assertThat(measureNextCommitNs()).isLessThan(killed ? 50 * MS : 350 * MS);
    assertThat(cluster.waitForLeader(GROUP)).isSameAs(expectedName.equals("b") ? b : c);
  }

  @Test
  void leaderThatOnlySendsResigns() {
    cluster.block(b, a);
    cluster.block(c, a);
    assertThat(cluster.world.runUntil(() -> b.isLeader(GROUP) || c.isLeader(GROUP), 550 * MS))
        .isTrue();
  }

  @Test
  void followerThatLosesOnlyTheLeaderCausesNoElection() {
    cluster.block(a, c);
    cluster.block(c, a);
    cluster.world.runFor(5 * SECOND);
    cluster.heal();
    cluster.commitCommands(GROUP, 1);
    cluster.waitForReplication(GROUP, VOTERS);
    assertThat(history.getLeaderCount()).isOne();
  }

  @Test
  void pauseOfAllNodesCausesNoElection() {
    cluster.nodes.forEach(node -> node.getLoop().pause());
    cluster.world.runFor(3 * SECOND);
    b.getLoop().resume();
    c.getLoop().resume();
    cluster.world.runFor(50 * MS);
    a.getLoop().resume();
    cluster.world.runFor(SECOND);
    assertThat(history.getLeaderCount()).isOne();
  }

  @Test
  void timeoutGrowsWithTheLeadersStalls() {
    for (long stallNs = 150 * MS; stallNs <= 600 * MS; stallNs += 90 * MS) {
      a.getLoop().pause();
      cluster.world.runFor(stallNs);
      a.getLoop().resume();
      cluster.world.runFor(300 * MS);
    }
    assertThat(history.getLeaderCount()).isOne();
  }

  @Test
  void leaderWithAStalledDiskHandsOver() {
    a.disk.stallSyncs(10 * SECOND);
    cluster.commitCommands(GROUP, 1);
    cluster.world.runFor(SECOND);
    assertThat(cluster.findLeader(GROUP)).isIn(b, c);
  }

  @Test
  void stallOfAllDisksCausesNoElection() {
    cluster.nodes.forEach(node -> node.disk.stallSyncs(3 * SECOND));
    cluster.commitCommands(GROUP, 1);
    cluster.world.runFor(SECOND);
    assertThat(history.getLeaderCount()).isOne();
  }

  @Test
  void electionSucceedsWithSlowDisksAndALongRoundTrip() {
    cluster.conditions = PathConditions.withDelay(150 * MS);
    cluster.nodes.forEach(node -> node.disk.setSyncLatency(400 * MS, 500 * MS));
    a.kill();
    cluster.commitCommands(GROUP, 3);
    assertThat(history.getLeaderCount()).isEqualTo(2);
  }

  @Test
  void transferAppliesPendingProposalsFirst() {
    HashMachine machine = a.getMachine(GROUP);
    long index = machine.proposeCommand();
    machine.replica.transferLeadership("c");
    for (long nextIndex = index; nextIndex > 0; nextIndex = machine.proposeCommand()) {
      assertThat(nextIndex).as("the index of a proposal during the preparation").isLessThan(100);
      index = nextIndex;
      cluster.world.runFor(MS / 10);
    }
    assertThat(a.isLeader(GROUP)).isTrue();
    cluster.waitUntil("a to step down", () -> !a.isLeader(GROUP));
    assertThat(machine.getCommandIndex()).isEqualTo(index);
    assertThat(cluster.waitForLeader(GROUP)).isSameAs(c);
  }

  @Test
  void newLeaderKnowsItsLastContactUnlessAllRestarted() {
    long pauseNs = cluster.world.getTimeNs();
    a.getLoop().pause();
    TestNode leader = cluster.waitForLeader(GROUP);
    long contactNs = leader.getMachine(GROUP).replica.getPreviousLeaderContactNs();
    assertThat(leader.toTrueTimeNs(contactNs)).isBetween(pauseNs - 50 * MS, pauseNs + MS);

    cluster.nodes.forEach(TestNode::restart);
    cluster.waitForReplication(GROUP, VOTERS);
    // This leader logs no command, so its successor must not count it as a contact.
    cluster.waitForLeader(GROUP).kill();
    assertThat(cluster.waitForLeader(GROUP).getMachine(GROUP).replica.getPreviousLeaderContactNs())
        .isEqualTo(Replica.NO_TIME);
  }

  @Test
  void idleGroupsShareHeartbeatsAndKeepTheirProofs() {
    for (int groupId = 10; groupId < 30; groupId++) {
      cluster.createGroup(groupId, VOTERS);
    }
    cluster.world.runFor(5 * SECOND);
    long frameCount = a.getLoop().getSentFrameCount();
    Replica leader = a.getMachine(GROUP).replica;
    assertThat(
            cluster.world.runUntil(
                () -> a.getLoop().getNowNs() - leader.getProofNs() > 50 * MS, SECOND))
        .isFalse();
    assertThat(a.getLoop().getSentFrameCount() - frameCount).isLessThanOrEqualTo(2 * 25);
  }

  private long measureNextCommitNs() {
    long startNs = cluster.world.getTimeNs();
    cluster.commitCommands(GROUP, 1);
    return cluster.world.getTimeNs() - startNs;
  }
}
