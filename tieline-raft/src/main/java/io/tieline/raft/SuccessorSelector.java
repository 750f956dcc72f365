package io.tieline.raft;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a leader's <em>successor</em>: the voter that gets every round immediately, applies it,
 * and has precedence in the next election. No safety property depends on it. See
 * journal/warm-successors.md.
 */
final class SuccessorSelector {
  /** A successor that has lagged for this long is replaced. */
  private static final long MAX_LAG_NS = 1_000_000_000;

  /** See {@link Replica#setSuccessor}. */
  String requestedName = "";

  private final RaftGroup group;
  private final Leader leader;
  private @Nullable Replicator successor;
  private long caughtUpNs;

  SuccessorSelector(RaftGroup group, Leader leader) {
    this.group = group;
    this.leader = leader;
  }

  boolean isSuccessor(Replicator member) {
    return member == successor;
  }

  /** Returns the successor's index among the configuration's members, or -1. */
  int getMemberIndex() {
    return successor == null ? -1 : group.log.getConfiguration().findMemberIndex(successor.name);
  }

  void onTick() {
    // Followers that apply every command are all equally ready.
    if (!group.applier.defersCommands()) {
      return;
    }
    long nowNs = group.context.clock.getTimeNs();
    Replicator requested = leader.findReplicator(requestedName);
    if (requested != null && isEligible(requested) && !isCold(requested)) {
      successor = requested;
    } else if (successor == null || !successor.canServe || nowNs - caughtUpNs > MAX_LAG_NS) {
      successor =
          leader.getReplicators().stream()
              .filter(this::isEligible)
              .min(
                  Comparator.comparing(this::isCold)
                      .thenComparingInt(member -> group.election.getSpreadRank(member.name)))
              .orElse(null);
    }
    if (successor != null && isEligible(successor)) {
      caughtUpNs = nowNs;
    }
  }

  /**
   * A process that has just restarted still compiles its code, and takes over several times more
   * slowly.
   */
  private boolean isCold(Replicator member) {
    return Election.isColderThan(member.uptimeS, group.election.getUptimeS());
  }

  private boolean isEligible(Replicator member) {
    return member.voter
        && member.canServe
        && member.isCaughtUp()
        && !member.peer.isDiskSlow()
        && leader.getReplicators().contains(member);
  }
}
