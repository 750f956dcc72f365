package io.tieline.raft;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves leadership to another voter. The target first brings its state up to date. The leader then
 * refuses proposals, waits until its log is applied and on the target, so that no proposal has an
 * unknown outcome, and tells the target to campaign.
 */
final class LeadershipTransfer {
  private static final long TIMEOUT_NS = 400_000_000;

  /** After this time the transfer continues although the target is still replaying. */
  private static final long PREPARATION_TIMEOUT_NS = 1_500_000_000;

  /**
   * The pause after a failed attempt, during which the leader accepts proposals. It doubles with
   * each.
   */
  private static final long RETRY_INTERVAL_NS = 1_000_000_000;

  private static final int MAX_BACKOFF_SHIFT = 5;

  private final RaftGroup group;
  private final Leader leader;
  private @Nullable Replicator target;
  private long deadlineNs;
  private long nextStartNs;
  private int attemptCount;
  private boolean preparing;
  private boolean targetNotified;

  LeadershipTransfer(RaftGroup group, Leader leader) {
    this.group = group;
    this.leader = leader;
  }

  /** Returns whether proposals must be refused. */
  boolean isActive() {
    return target != null && !preparing;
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
            .filter(member -> nodeNames.contains(member.name) && canTakeOver(member))
            .max(Comparator.comparingLong(member -> member.matchIndex))
            .orElse(null);
    if (target != null) {
      preparing = true;
      deadlineNs = nowNs + PREPARATION_TIMEOUT_NS;
      group.send(target.peer, new Message.PrepareTakeover());
    }
  }

  private boolean canTakeOver(Replicator member) {
    return leader.getReplicators().contains(member)
        && member.voter
        && member.isCaughtUp()
        && !member.peer.isDiskSlow();
  }

  void onTargetReady(PeerChannel peer) {
    if (target != null && preparing && target.peer == peer && canTakeOver(target)) {
      preparing = false;
      deadlineNs = group.context.clock.getTimeNs() + TIMEOUT_NS + peer.getAllowanceNs();
      nextStartNs = deadlineNs + (RETRY_INTERVAL_NS << Math.min(attemptCount++, MAX_BACKOFF_SHIFT));
      targetNotified = false;
      target.delayed = false;
      group.requestCycle();
    }
  }

  void onTick() {
    boolean expired = group.context.clock.getTimeNs() >= deadlineNs;
    if (target != null && preparing) {
      if (!canTakeOver(target)) {
        target = null;
      } else if (expired) {
        onTargetReady(target.peer);
      } else {
        group.send(target.peer, new Message.PrepareTakeover());
      }
    } else if (target != null && expired) {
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
        && !preparing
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
