package io.tieline.raft;

import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * Chooses the voters that get each round immediately. With more than three voters, only those that
 * a majority needs do. The others are <em>delayed</em>: they get their entries with the heartbeat,
 * which saves their frames and syncs.
 *
 * <p>While a round is still uncommitted at the start of the next one or at a tick, no voter is
 * delayed. The voters that were late least recently are then preferred. That time is kept per node,
 * so that all groups of a leader choose the same peers and share their frames.
 */
final class QuorumSelector {
  private static final int MAX_VOTERS_WITHOUT_DELAY = 3;

  /** A round is late this long before its period ends, so that the next round finds it late. */
  private static final long LATE_ROUND_LEAD_NS = 2_000_000;

  private final RaftGroup group;
  private final Leader leader;
  private final Map<String, Long> lateTimesNs;

  /** The last index of the round that is being timed, and its start. */
  private long timedIndex;

  private long timedRoundNs;
  private boolean hedging;

  QuorumSelector(RaftGroup group, Leader leader) {
    this.group = group;
    this.leader = leader;
    lateTimesNs = group.context.health.peerLateTimesNs;
  }

  /** Call this after the leader has released a round. */
  void onRound() {
    if (checkTimedRound()) {
      selectVoters();
    }
    if (timedIndex <= group.log.getCommitIndex()) {
      timedIndex = leader.getReleasedIndex();
      timedRoundNs = group.context.loop.getNowNs();
    }
  }

  void onTick() {
    checkTimedRound();
    selectVoters();
  }

  /** Returns whether {@link #hedging} has changed. */
  private boolean checkTimedRound() {
    long nowNs = group.context.loop.getNowNs();
    boolean late =
        timedIndex > group.log.getCommitIndex()
            && nowNs - timedRoundNs > group.getRoundPeriodNs() - LATE_ROUND_LEAD_NS;
    if (late == hedging) {
      return false;
    }
    hedging = late;
    for (Replicator member : leader.getReplicators()) {
      if (late && member.voter && !member.delayed && member.matchIndex < timedIndex) {
        lateTimesNs.put(member.name, nowNs);
      }
    }
    return true;
  }

  private void selectVoters() {
    List<Replicator> members = leader.getReplicators();
    int voterCount = 1;
    for (Replicator member : members) {
      member.delayed = false;
      voterCount += member.voter ? 1 : 0;
    }
    if (voterCount > MAX_VOTERS_WITHOUT_DELAY
        && !hedging
        && leader.isServing()
        && !leader.transfer.isActive()) {
      members.stream()
          .filter(member -> member.voter && member.isCaughtUp())
          .sorted(
              Comparator.comparing((Replicator member) -> !leader.successors.isSuccessor(member))
                  .thenComparingLong(
                      member -> lateTimesNs.getOrDefault(member.name, Long.MIN_VALUE))

                  // The names after the leader's come first, which spreads the rounds of several
                  // leaders.
                  .thenComparing(member -> member.name.compareTo(group.context.nodeName) < 0)
                  .thenComparing(member -> member.name))
          .skip(voterCount / 2)
          .forEach(member -> member.delayed = true);
    }
  }
}
