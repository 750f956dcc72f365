package io.tieline.raft;

import io.tieline.runtime.EventLoop;

/**
 * The clock of failure detection. It stops while this process does not run, so that a node which
 * was paused does not time out its peers, and it measures how late the ticks are, so that timeouts
 * grow on a machine that is short of CPU. No safety property depends on it.
 */
final class TimeoutClock {
  /** The period of heartbeats and of timeout checks. */
  static final long TICK_NS = 40_000_000;

  /** The period on a node without replicas. */
  private static final long IDLE_TICK_NS = 25 * TICK_NS;

  /** The leader timeout already covers a heartbeat period plus twice this. */
  private static final long ORDINARY_STALL_NS = 80_000_000;

  private static final long MAX_ALLOWANCE_NS = 1_000_000_000;

  /** A longer stall is a suspension of the process, and predicts no further one. */
  private static final long MAX_RECURRING_STALL_NS = 900_000_000;

  /** The longest stall loses 1/128 per tick, which halves it in 3.5 s. */
  private static final int DECAY_SHIFT = 7;

  private final EventLoop loop;
  private long periodNs = TICK_NS;
  private long lastTickNs;
  private long timeAtLastTickNs;
  private long recentStallNs;

  TimeoutClock(EventLoop loop) {
    this.loop = loop;
    lastTickNs = loop.getNowNs();
  }

  /** Returns the time for which the process has been running. */
  long getTimeNs() {
    return timeAtLastTickNs + Math.min(loop.getNowNs() - lastTickNs, periodNs + TICK_NS);
  }

  void recordTick() {
    long stallNs = loop.getNowNs() - getNextTickNs();
    recentStallNs -= recentStallNs >> DECAY_SHIFT;
    if (stallNs < MAX_RECURRING_STALL_NS) {
      recentStallNs = Math.max(recentStallNs, stallNs);
    }
    timeAtLastTickNs = getTimeNs();
    lastTickNs = loop.getNowNs();
  }

  /** Changes the period of ticks. The caller then schedules {@link #getNextTickNs}. */
  void setIdle(boolean idle) {
    if (idle != (periodNs == IDLE_TICK_NS)) {
      timeAtLastTickNs = getTimeNs();
      lastTickNs = loop.getNowNs();
      recentStallNs = 0;
      periodNs = idle ? IDLE_TICK_NS : TICK_NS;
    }
  }

  /** Returns the deadline of the next tick on the loop's clock, a multiple of the period. */
  long getNextTickNs() {
    return (lastTickNs / periodNs + 1) * periodNs;
  }

  /** Returns what this node adds to timeouts, and asks its peers to add. */
  long getAllowanceNs() {
    return Math.clamp(2 * (recentStallNs - ORDINARY_STALL_NS), 0, MAX_ALLOWANCE_NS);
  }
}
