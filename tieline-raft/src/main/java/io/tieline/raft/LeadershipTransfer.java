package io.tieline.raft;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves leadership to another voter. The leader refuses proposals, waits until its log is applied
 * and on the target, so that no proposal has an unknown outcome, and then tells the target to
 * campaign.
 */
final class LeadershipTransfer {
  private static final long TIMEOUT_NS = 400_000_000;

  /** The pause after a failed attempt, during which the leader accepts proposals. */
  private static final long RETRY_INTERVAL_NS = 1_000_000_000;

  private final RaftGroup group;
  private final Leader leader;
  private @Nullable Replicator target;
  private long deadlineNs;
  private long nextStartNs;
  private boolean targetNotified;

  LeadershipTransfer(RaftGroup group, Leader leader) {
    this.group = group;
    this.leader = leader;
  }

  boolean isActive() {
    return target != null;
  }

  /** Does nothing unless {@code nodeName} is a voter that could take over at once. */
  void start(String nodeName) {
    startToBestOf(List.of(nodeName));
  }

  void startToBestOf(List<String> nodeNames) {
    long nowNs = group.context.clock.getTimeNs();
    if (target != null || nowNs < nextStartNs) {
      return;
    }
    target =
        leader.getReplicators().stream()
            .filter(member -> nodeNames.contains(member.name) && member.voter)
            .filter(member -> member.isCaughtUp() && !member.peer.isDiskSlow())
            .max(Comparator.comparingLong(member -> member.matchIndex))
            .orElse(null);
    if (target != null) {
      deadlineNs = nowNs + TIMEOUT_NS + target.peer.getAllowanceNs();
      nextStartNs = deadlineNs + RETRY_INTERVAL_NS;
      targetNotified = false;
      target.delayed = false;
      group.requestCycle();
    }
  }

  void onTick() {
    if (target != null && group.context.clock.getTimeNs() >= deadlineNs) {
      group.logInfo("leadership transfer to " + target.name + " timed out");
      target = null;
    }
    if (group.context.isDiskStalled()) {
      startToBestOf(group.getVoters());
    }
  }

  void advance() {
    long lastIndex = group.log.getLastIndex();
    if (target != null
        && !targetNotified
        && target.matchIndex == lastIndex
        && group.applier.getAppliedIndex() == lastIndex) {
      targetNotified = true;
      long commandAgeNs =
          leader.lastCommandNs == Replica.NO_TIME
              ? -1
              : group.context.loop.getNowNs() - leader.lastCommandNs;
      group.send(target.peer, new Message.TimeoutNow(commandAgeNs));
    }
  }
}
