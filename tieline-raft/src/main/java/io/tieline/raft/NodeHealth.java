package io.tieline.raft;

import io.tieline.runtime.Backoff;
import io.tieline.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;

/** What the replicas of one node share about its speed and that of its peers. */
final class NodeHealth {
  private static final int SYNC_SAMPLE_COUNT = 25;
  private static final long UTILIZATION_INTERVAL_NS = 200_000_000;
  private static final double MAX_UTILIZATION = 0.85;
  private static final long LEADER_FAILURE_PERIOD_NS = 10_000_000_000L;
  private static final long MIN_SLOW_PERIOD_NS = 30_000_000_000L;
  private static final long MAX_SLOW_PERIOD_NS = 128 * MIN_SLOW_PERIOD_NS;

  /** Active, on the {@link TimeoutClock}, while this node should get no leadership. */
  final Backoff slowPeriod = new Backoff(MIN_SLOW_PERIOD_NS, MAX_SLOW_PERIOD_NS);

  /** When each peer last delayed a commit; see {@link QuorumSelector}. */
  final Map<String, Long> peerLateTimesNs = new HashMap<>();

  private final Map<String, Long> leaderFailureTimesNs = new HashMap<>();
  private final SampleWindow syncDelays = new SampleWindow(SYNC_SAMPLE_COUNT);
  private final SampleWindow tickDelays = new SampleWindow(LatencyProbe.SAMPLE_COUNT);
  private long utilizationStartNs;
  private long utilizationStartBusyNs;
  private boolean loopBusy;

  /** Call this at each tick. */
  void recordBusyTime(EventLoop loop) {
    long elapsedNs = loop.getNowNs() - utilizationStartNs;
    if (elapsedNs >= UTILIZATION_INTERVAL_NS) {
      long busyNs = loop.getBusyNs();
      loopBusy = busyNs - utilizationStartBusyNs > MAX_UTILIZATION * elapsedNs;
      utilizationStartNs = loop.getNowNs();
      utilizationStartBusyNs = busyNs;
    }
  }

  /** Returns whether the loop has no time for work that only shortens a failover. */
  boolean isLoopBusy() {
    return loopBusy;
  }

  void recordLeaderFailure(String peerName, long nowNs) {
    leaderFailureTimesNs.put(peerName, nowNs);
  }

  boolean hasFailedAsLeader(String peerName, long nowNs) {
    Long failureNs = leaderFailureTimesNs.get(peerName);
    return failureNs != null && nowNs - failureNs < LEADER_FAILURE_PERIOD_NS;
  }

  void recordTick(long tickDelayNs, long syncDelayNs) {
    tickDelays.addSample(tickDelayNs);
    syncDelays.addSample(syncDelayNs);
  }

  /**
   * Returns the median age of the running sync over the last second, which one stall barely moves.
   */
  long getSyncLatencyNs() {
    return syncDelays.getHighestNs(SYNC_SAMPLE_COUNT / 2 + 1);
  }

  /** Returns how much of a round trip this node's own busy event loop can explain. */
  long getLoopLatencyNs() {
    return 2 * Math.max(0, tickDelays.getHighestNs(1));
  }
}
