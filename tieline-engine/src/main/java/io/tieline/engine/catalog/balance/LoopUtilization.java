package io.tieline.engine.catalog.balance;

import java.util.Arrays;

/** The share of one core that a node's event loop used in each of the latest rounds. */
final class LoopUtilization {
  /** The number of rounds that {@link #getPeak} covers. */
  private static final int SAMPLE_COUNT = 20;

  private static final double NEAR_SATURATION = 0.75;

  private static final int RECENT_SAMPLE_COUNT = 3;

  /** Until a loop has run for this long, look-ups and uncompiled code saturate it at any load. */
  private static final long WARM_UP_BUSY_NS = 25_000_000_000L;

  /** Newest first. */
  private final double[] samples = new double[SAMPLE_COUNT];

  private long lastBusyNs = -1;
  private long lastReportNs;

  /** Records the node's total {@code busyNs}, which restarts with its process. */
  void addReport(long busyNs, long nowNs) {
    if (lastBusyNs >= 0 && busyNs >= lastBusyNs && nowNs > lastReportNs) {
      System.arraycopy(samples, 0, samples, 1, samples.length - 1);
      samples[0] = (double) (busyNs - lastBusyNs) / (nowNs - lastReportNs);
    }
    lastBusyNs = busyNs;
    lastReportNs = nowNs;
  }

  private double getRecentMean() {
    return computeMean(0);
  }

  /** Returns the highest mean of three consecutive rounds. */
  private double getPeak() {
    double peak = 0;
    for (int start = 0; start + RECENT_SAMPLE_COUNT <= samples.length; start++) {
      peak = Math.max(peak, computeMean(start));
    }
    return peak;
  }

  boolean isNearSaturation() {
    return lastBusyNs >= WARM_UP_BUSY_NS && getRecentMean() > NEAR_SATURATION;
  }

  boolean wasNearSaturation() {
    return getPeak() > NEAR_SATURATION;
  }

  private double computeMean(int startIndex) {
    return Arrays.stream(samples, startIndex, startIndex + RECENT_SAMPLE_COUNT).sum()
        / RECENT_SAMPLE_COUNT;
  }
}
