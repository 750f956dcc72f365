package io.tieline.testkit.replication;

import static io.tieline.testkit.replication.TestCluster.MS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/**
 * Figure 8 of the Raft paper: an entry of an earlier term is on a majority, and is then replaced.
 */
class CommitRuleTest extends ThreeVoterFixture {
  /** These fill several windows, so the first ones travel without the entry that starts a term. */
  private static final int COMMAND_COUNT = 100;

  @Test
  void entryOfAnEarlierTermIsNotCommittedByCountingReplicas() {
    long committedIndex = history.getLastIndex();
    long firstTerm = a.getStatus(GROUP).term();
    cluster.isolate(a);
    for (int count = 0; count < COMMAND_COUNT; count++) {
      assertThat(a.getMachine(GROUP).proposeCommand()).isPositive();
    }

    // The challenger wins the next term, but its first entry reaches nobody.
    cluster.waitUntil("a campaign", () -> hasLaterTerm(b, firstTerm) || hasLaterTerm(c, firstTerm));
    TestNode challenger = hasLaterTerm(b, firstTerm) ? b : c;
    TestNode voter = challenger == b ? c : b;
    cluster.waitUntil("the vote request", () -> hasLaterTerm(voter, firstTerm));
    cluster.block(challenger, voter);
    cluster.world.runFor(100 * MS);
    assertThat(challenger.getStatus(GROUP).lastEntryTerm()).isGreaterThan(firstTerm);

    // The first leader wins again, and copies only its oldest entries to the voter.
    long voterIndex = voter.getStatus(GROUP).lastIndex();
    cluster.isolate(a);
    cluster.isolate(challenger);
    cluster.world.runFor(1_000 * MS);
    connectAllExcept(challenger);
    cluster.waitUntil("old entries", () -> voter.getStatus(GROUP).lastIndex() > voterIndex);
    cluster.block(a, voter);
    cluster.world.runFor(100 * MS);
    assertThat(a.getStatus(GROUP).lastEntryTerm())
        .isGreaterThan(challenger.getStatus(GROUP).lastEntryTerm());
    assertThat(voter.getStatus(GROUP).lastEntryTerm()).isEqualTo(firstTerm);
    assertThat(history.getLastIndex()).as("the last applied command").isEqualTo(committedIndex);

    connectAllExcept(a);
    assertThat(cluster.waitForLeader(GROUP)).isSameAs(challenger);
    cluster.commitCommands(GROUP, 1);
    assertThat(history.getLastIndex())
        .as("the old entries are replaced")
        .isLessThan(committedIndex + 5);
    cluster.heal();
    cluster.waitForReplication(GROUP, VOTERS);
  }

  private static boolean hasLaterTerm(TestNode node, long term) {
    return node.getStatus(GROUP).term() > term;
  }

  /** Resets the connections too, so that no frame from before the cut is retransmitted. */
  private void connectAllExcept(TestNode isolated) {
    cluster.heal();
    cluster.isolate(isolated);
    cluster.nodes.forEach(node -> node.getLoop().resetConnections());
  }
}
