package io.tieline.protocol.link;

/**
 * Detects from late ticks that a process is short of CPU. Its delays then say nothing about the
 * network, and moving links would only add load.
 */
final class OverloadDetector {
  private static final long MAX_LATENESS_NS = 75_000_000L;
  private static final long RECOVERY_NS = 2_000_000_000L;

  private static final long UTILIZATION_WINDOW_NS = 250_000_000L;

  // The pressure starts at each of these, and is 1 at twice as much.
  private static final double BUSY_UTILIZATION = 0.2;
  private static final long NORMAL_LATENESS_NS = 1_000_000L;

  private static final int SMOOTHING_TICK_COUNT = 32;

  private long meanLatenessNs;
  private long overloadEndNs;
  private long windowStartNs;
  private long windowStartBusyNs;
  private double utilization;

  void recordTick(long nowNs, long latenessNs) {
    // The cap keeps one pause from having much weight.
    meanLatenessNs +=
        (Math.min(latenessNs, 12 * NORMAL_LATENESS_NS) - meanLatenessNs) / SMOOTHING_TICK_COUNT;
    if (latenessNs > MAX_LATENESS_NS) {
      overloadEndNs = nowNs + RECOVERY_NS;
    }
  }

  /** {@code busyNs} is the event loop's total CPU time. */
  void recordBusyTime(long nowNs, long busyNs) {
    if (nowNs - windowStartNs >= UTILIZATION_WINDOW_NS) {
      utilization = (double) (busyNs - windowStartBusyNs) / (nowNs - windowStartNs);
      windowStartNs = nowNs;
      windowStartBusyNs = busyNs;
    }
  }

  /** Returns 0 if the event loop has CPU to spare, and up to 1 as it gets busy or late. */
  double getPressure() {
    return Math.min(
        1, Math.max(0, Math.max(utilization / BUSY_UTILIZATION, getLatenessFactor()) - 1));
  }

  /** Returns the mean lateness of ticks relative to a normal one; see journal/scale-runs.md. */
  double getLatenessFactor() {
    return (double) meanLatenessNs / NORMAL_LATENESS_NS;
  }

  boolean isOverloaded(long nowNs) {
    return nowNs < overloadEndNs;
  }
}
