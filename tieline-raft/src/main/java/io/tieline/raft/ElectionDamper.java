package io.tieline.raft;

/**
 * Lengthens the leader timeout of all of a node's groups while a live leader is likely to exceed
 * it. A needless election makes clients resend and the new owner look up their events, which delays
 * the same few nodes and so causes the next election. No safety property depends on it.
 *
 * <p>The timeout stays within half of the 1 s at which a view is stale, which leaves the other half
 * for a real failover. See journal/slow-machines.md.
 */
final class ElectionDamper {
  private static final long MAX_TIMEOUT_NS = 500_000_000;

  /** The timeout is this multiple of the longest recent silence that a leader has ended itself. */
  private static final double SILENCE_FACTOR = 2.5;

  /** That silence loses 1/256 per tick, which halves it in 7 s. */
  private static final int DECAY_SHIFT = 8;

  /** The timeout doubles for as long as the work that follows a change of leader lasts. */
  private static final long LEADER_CHANGE_PERIOD_NS = 10_000_000_000L;

  private long recentSilenceNs;
  private long leaderChangePeriodEndNs;

  void onTick() {
    recentSilenceNs -= recentSilenceNs >> DECAY_SHIFT;
  }

  /**
   * Records the time between two messages of a leader. Unlike the lateness of ticks, it includes
   * the network's delays and retransmissions.
   */
  void recordSilence(long silenceNs) {
    recentSilenceNs = Math.max(recentSilenceNs, Math.min(silenceNs, MAX_TIMEOUT_NS));
  }

  void recordLeaderChange(long nowNs) {
    leaderChangePeriodEndNs = nowNs + LEADER_CHANGE_PERIOD_NS;
  }

  /** Returns what to add to {@link Election#LEADER_TIMEOUT_NS}. */
  long getAllowanceNs(long nowNs) {
    long minTimeoutNs = (nowNs < leaderChangePeriodEndNs ? 2 : 1) * Election.LEADER_TIMEOUT_NS;
    return Math.clamp((long) (SILENCE_FACTOR * recentSilenceNs), minTimeoutNs, MAX_TIMEOUT_NS)
        - Election.LEADER_TIMEOUT_NS;
  }
}
