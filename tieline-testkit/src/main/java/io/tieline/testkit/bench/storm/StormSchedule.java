package io.tieline.testkit.bench.storm;

import java.util.List;
import java.util.stream.LongStream;

/**
 * The times of a storm, in milliseconds from the start of its window. The meters' events scale with
 * {@code windowMs}. Moves and kills keep their intervals, because the cluster's timeouts do.
 */
record StormSchedule(long windowMs) {
  /** Each meter measures once per cycle. Cycle 0 starts with the window. */
  static final int CYCLE_MS = 2_000;

  static final int MOVE_INTERVAL_MS = 5_000;
  static final int RESTART_DELAY_MS = 10_000;

  /** Lag within this time after a kill belongs to the failover. */
  static final int FAILOVER_MS = 2_000;

  private static final int KILL_INTERVAL_MS = 30_000;

  /** The parts of the window for which stale reads are reported. */
  enum Phase {
    OUTAGE,
    BACKLOG,
    RESTORATION,
    RESTORED
  }

  long getBacklogStartMs() {
    return (long) getReconnectionCycle() * CYCLE_MS;
  }

  /** Returns the first cycle that buffering meters and lost gateways send at once again. */
  int getReconnectionCycle() {
    return (int) Math.ceilDiv(windowMs / 3, CYCLE_MS);
  }

  /** Returns the readings in a meter's buffer: those of ten minutes, for a window of two. */
  int getBufferedCycleCount() {
    return (int) (5 * windowMs / CYCLE_MS);
  }

  long getRestorationStartMs() {
    return windowMs / 2;
  }

  long getRestorationDurationMs() {
    return windowMs / 6;
  }

  /** Returns for how long a restarted clock is wrong. */
  long getUnsetClockMs() {
    return windowMs / 12;
  }

  /** Returns the cycle whose values all later ones repeat, so that the views can be compared. */
  int getFinalCycle() {
    return (int) Math.ceilDiv(windowMs, CYCLE_MS);
  }

  int getChangeCount() {
    return (int) Math.ceilDiv(windowMs, MOVE_INTERVAL_MS);
  }

  /** Each time is a whole second, which is the resolution of the lag histograms. */
  List<Long> listKillTimesMs() {
    long firstMs = Math.min(KILL_INTERVAL_MS, windowMs) / 2_000 * 1_000;
    return LongStream.iterate(firstMs, ms -> ms < windowMs, ms -> ms + KILL_INTERVAL_MS)
        .boxed()
        .toList();
  }

  Phase getPhase(long timeMs) {
    if (timeMs < getRestorationStartMs()) {
      return timeMs < getBacklogStartMs() ? Phase.OUTAGE : Phase.BACKLOG;
    }
    return timeMs < getRestorationStartMs() + getRestorationDurationMs()
        ? Phase.RESTORATION
        : Phase.RESTORED;
  }
}
