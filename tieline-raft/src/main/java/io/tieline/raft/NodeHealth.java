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

  /** A slow period ends only after the node has shown no slowness for this long. */
  static final long PROBATION_NS = 10_000_000_000L;

  /** With the tick before it, a time without a core of this length can start an election. */
  private static final long STALL_NS = 4 * TimeoutClock.TICK_NS;

  private static final long STALL_REPORT_INTERVAL_NS = 1_000_000_000L;
  private static final long MAX_STALL_PERIOD_NS = 16 * PROBATION_NS;

  /** Active, on the {@link TimeoutClock}, while another stall of the event loop is likely. */
  final Backoff stallPeriod = new Backoff(PROBATION_NS, MAX_STALL_PERIOD_NS);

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
  private long lastTickCpuNs;
  private long nextStallReportNs;

  /** Call this at each tick, before {@code clock} records it. */
  void recordTick(EventLoop loop, TimeoutClock clock, long syncDelayNs) {
    long tickDelayNs = loop.getNowNs() - clock.getNextTickNs();
    tickDelays.addSample(tickDelayNs);
    syncDelays.addSample(syncDelayNs);
    recordStall(loop, tickDelayNs, clock.getTimeNs());
    recordBusyTime(loop);
  }

  private void recordStall(EventLoop loop, long tickDelayNs, long nowNs) {
    long previousCpuNs = lastTickCpuNs;
    lastTickCpuNs = loop.getCpuNs();
    long cpuNs = lastTickCpuNs - previousCpuNs;
    if (tickDelayNs - cpuNs >= STALL_NS) {
      stallPeriod.startPeriod(nowNs);
      stallPeriod.extendPeriod(nowNs + PROBATION_NS);
    }
    if (tickDelayNs >= STALL_NS && nowNs >= nextStallReportNs) {
      nextStallReportNs = nowNs + STALL_REPORT_INTERVAL_NS;
      loop.getLog()
          .logInfo(
              "a tick of the event loop was "
                  + tickDelayNs / 1_000_000
                  + " ms late, after "
                  + cpuNs / 1_000_000
                  + " ms of CPU time since the previous one");
    }
  }

  private void recordBusyTime(EventLoop loop) {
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

  /** Starts the slow period, or keeps it running for the probation time. */
  void recordSlowness(long nowNs) {
    slowPeriod.startPeriod(nowNs);
    slowPeriod.extendPeriod(nowNs + PROBATION_NS);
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
