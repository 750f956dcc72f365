package io.tieline.raft;

import io.tieline.raft.Message.Header;
import io.tieline.runtime.Backoff;
import org.jspecify.annotations.Nullable;

/**
 * Moves leadership away from a node whose network or disk is slow. No safety property depends on
 * it.
 *
 * <p>A slow node sees all of its peers as slow, so it cannot judge alone. Once the leader's
 * confirmations or its messages are late, each voter runs a {@link LatencyProbe}, and the followers
 * report their quorum latency without the leader. A healthy group sends no probes.
 *
 * <ul>
 *   <li>A leader whose own figure is several times theirs gives up leadership. It first subtracts
 *       what its late event loop explains: its own load would only move, and a shortage of CPU is
 *       judged against the whole site, by the caller of {@link ReplicationHost#markSlow}.
 *   <li>A leader with a long send queue cannot tell anybody in time. Followers whose probes it does
 *       not answer treat it as silent, although old entries still arrive. If its entries arrive
 *       promptly, it is only busy, and its load would move with it.
 * </ul>
 */
final class LatencyMonitor {
  /** The lateness of a confirmation or message that starts the probes. */
  private static final long SUSPICIOUS_DELAY_NS = 75_000_000;

  private static final long PROBE_DURATION_NS =
      2 * LatencyProbe.SAMPLE_COUNT * TimeoutClock.TICK_NS;
  private static final long SLOW_LATENCY_NS = 50_000_000;
  private static final int SLOW_FACTOR = 3;
  private static final int MIN_REPORT_SAMPLE_COUNT = LatencyProbe.SAMPLE_COUNT / 2 + 1;
  private static final long UNRESPONSIVE_NS = MIN_REPORT_SAMPLE_COUNT * TimeoutClock.TICK_NS;

  private static final long MIN_MOVE_INTERVAL_NS = 2_000_000_000L;
  private static final long MAX_MOVE_INTERVAL_NS = 64 * MIN_MOVE_INTERVAL_NS;

  /** Per tick. It exceeds any clock's drift, and accepts a longer path within seconds. */
  private static final long OFFSET_DECAY_NS = 1_000_000;

  private final RaftGroup group;
  private final HostContext context;

  /** Bounds the changes of leader where the load makes every leader slow. */
  private final Backoff moveBackoff = new Backoff(MIN_MOVE_INTERVAL_NS, MAX_MOVE_INTERVAL_NS);

  private @Nullable LatencyProbe probe;
  private long probeEndNs;
  private long selfCheckEndNs;
  private long lastAppendNs;

  /** The leader of this term, if it is another node. */
  private @Nullable PeerChannel leader;

  /** The lowest recent difference between a message's arrival and the leader's send time. */
  private long minOffsetNs;

  /** How much longer than the fastest recent one the leader's last message took to arrive. */
  private long appendDelayNs;

  private boolean leaderUnresponsive;
  private boolean leaderSlow;

  LatencyMonitor(RaftGroup group) {
    this.group = group;
    context = group.context;
  }

  /** Returns whether the other voters answer this follower, and the leader does not in time. */
  boolean isLeaderUnresponsive() {
    return leaderUnresponsive;
  }

  /** Returns whether the leader answers this follower several times later than the others do. */
  boolean isLeaderSlow() {
    return leaderSlow;
  }

  void onNewTerm() {
    leaderSlow = false;
    long nowNs = context.clock.getTimeNs();
    if (leader != null && (probe != null || nowNs - lastAppendNs > 2 * SUSPICIOUS_DELAY_NS)) {
      context.health.recordLeaderFailure(leader.getName(), nowNs);
    }
    if (leaderUnresponsive && leader != null) {
      group.logInfo(
          "replacing the leader " + leader.getName() + ", which answers no probe in time");
      moveBackoff.startPeriod(nowNs);
    }
    leaderUnresponsive = false;
    leader = null;
    probe = null;
    probeEndNs = 0;
  }

  void onAppend(PeerChannel peer, long sendTimeNs) {
    long offsetNs = context.loop.getNowNs() - sendTimeNs;
    minOffsetNs = leader == peer ? Math.min(minOffsetNs, offsetNs) : offsetNs;
    leader = peer;
    lastAppendNs = context.clock.getTimeNs();
    appendDelayNs = offsetNs - minOffsetNs;
    if (appendDelayNs > SUSPICIOUS_DELAY_NS) {
      requestProbes();
    }
  }

  void onProbe(PeerChannel peer, Header header, Message.Probe request) {
    if (request.requestsReport()) {
      requestProbes();
    }
    long latencyNs =
        probe == null || !request.requestsReport() || !group.hasJoined()
            ? LatencyProbe.UNKNOWN
            : probe.getQuorumLatencyNs(peer.getName(), MIN_REPORT_SAMPLE_COUNT);
    // A busy follower reads the leader's entries late, which is not the leader's fault.
    latencyNs += latencyNs == LatencyProbe.UNKNOWN ? 0 : context.health.getLoopLatencyNs();
    group.respond(
        peer,
        QuorumRound.NONE,
        new Message.ProbeResponse(
            header.incarnation(),
            request.sendTimeNs(),
            context.health.getSyncLatencyNs(),
            latencyNs));
  }

  void onProbeResponse(PeerChannel peer, Message.ProbeResponse response) {
    if (probe != null) {
      probe.onResponse(peer.getName(), response);
    }
  }

  /**
   * A leader that was replaced before it had a result continues to measure, so that it is not
   * chosen again.
   */
  void onStepDown() {
    selfCheckEndNs = context.clock.getTimeNs() + (probe == null ? 0 : 3 * PROBE_DURATION_NS);
  }

  void onFollowerTick() {
    minOffsetNs += OFFSET_DECAY_NS;
    long nowNs = context.clock.getTimeNs();
    Backoff slowPeriod = context.health.slowPeriod;
    boolean checksSelf =
        nowNs < selfCheckEndNs
            || (slowPeriod.isActive(nowNs)
                && !slowPeriod.isActive(nowNs + NodeHealth.PROBATION_NS));
    if (checksSelf) {
      requestProbes();
    }
    LatencyProbe running = advanceProbe(checksSelf);
    if (checksSelf
        && running != null
        && leader != null
        && (isSlowerThanOthers(running) || isUnheardBy(leader, running))) {
      context.health.recordSlowness(nowNs);
    }
    long latencyNs =
        running == null || leader == null
            ? LatencyProbe.UNKNOWN
            : running.getQuorumLatencyNs(leader.getName(), MIN_REPORT_SAMPLE_COUNT);
    leaderUnresponsive = false;
    leaderSlow =
        running != null
            && leader != null
            && running.getRoundTripNs(leader.getName())
                > SUSPICIOUS_DELAY_NS + leader.getAllowanceNs()
            && running.getRoundTripNs(leader.getName()) / SLOW_FACTOR
                > running.getQuorumLatencyNs(leader.getName(), 0);
    if (running == null || leader == null || latencyNs == LatencyProbe.UNKNOWN) {
      return;
    }
    long unansweredNs = running.getUnansweredNs(leader.getName()) - leader.getAllowanceNs();
    leaderUnresponsive =
        unansweredNs
                >= Math.max(UNRESPONSIVE_NS, SLOW_FACTOR * latencyNs)
                    + context.health.getLoopLatencyNs()
            && appendDelayNs > SUSPICIOUS_DELAY_NS + context.health.getLoopLatencyNs()
            // A leader that has since been silent is left to the leader timeout, which adapts.
            && getUnheardNs(leader, running) >= UNRESPONSIVE_NS / 2
            && !moveBackoff.isActive(nowNs);
  }

  /** Call this on a leader that serves. It may step down during the call. */
  void onLeaderTick(Leader self) {
    NodeHealth health = context.health;
    if (self.getProofNs() < context.loop.getNowNs() - SUSPICIOUS_DELAY_NS
        || context.store.getSyncDelayNs() > SUSPICIOUS_DELAY_NS) {
      requestProbes();
    }
    LatencyProbe running = advanceProbe(true);
    long nowNs = context.clock.getTimeNs();
    if (running == null
        || self.transfer.isActive()
        || moveBackoff.isActive(nowNs)
        || !isSlowerThanOthers(running)) {
      return;
    }
    long ownNs = running.getQuorumLatencyNs("", LatencyProbe.SAMPLE_COUNT);
    long reportedNs = running.getReportedLatencyNs();
    moveBackoff.startPeriod(nowNs);
    health.slowPeriod.startPeriod(nowNs);
    String reason =
        "this node's quorum latency is "
            + ownNs / 1_000_000
            + " ms, and that of the other voters "
            + reportedNs / 1_000_000
            + " ms";
    if (ownNs == health.getSyncLatencyNs()) {
      group.logInfo("the disk is slow: " + reason);
      self.transfer.startToBestOf(group.getVoters());
    } else {
      // A transfer would pause writes for two slow trips. This takes one, or the leader timeout.
      self.resign(reason);
      group.election.onSlowResignation();
    }
  }

  private boolean isSlowerThanOthers(LatencyProbe running) {
    long ownNs = running.getQuorumLatencyNs("", LatencyProbe.SAMPLE_COUNT);
    long excessNs = ownNs - context.health.getLoopLatencyNs();
    return ownNs != LatencyProbe.UNKNOWN
        && excessNs > SLOW_LATENCY_NS
        && excessNs / SLOW_FACTOR > running.getReportedLatencyNs();
  }

  private boolean isUnheardBy(PeerChannel peer, LatencyProbe running) {
    return getUnheardNs(peer, running) >= PROBE_DURATION_NS / 2 + peer.getAllowanceNs();
  }

  /** Returns for how long entries have arrived from {@code peer} without an answer to a probe. */
  private long getUnheardNs(PeerChannel peer, LatencyProbe running) {
    return running.getUnansweredNs(peer.getName()) - (context.clock.getTimeNs() - lastAppendNs);
  }

  private void requestProbes() {
    probeEndNs = context.clock.getTimeNs() + PROBE_DURATION_NS;
  }

  private @Nullable LatencyProbe advanceProbe(boolean requestsReport) {
    if (context.clock.getTimeNs() >= probeEndNs
        || (leader == null && !group.isElected())
        || !group.log.getConfiguration().hasVoter(context.nodeName)) {
      probe = null;
    } else {
      probe = probe == null ? new LatencyProbe(group) : probe;
      probe.onTick(requestsReport);
    }
    return probe;
  }
}
