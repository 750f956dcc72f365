package io.tieline.engine.catalog.balance;

import io.tieline.protocol.admin.NodeStatus;
import java.util.Arrays;

/**
 * The share of each of the latest rounds in which a node's event loop was busy, and the part of
 * that in which it had a core.
 */
final class LoopUtilization {
  /** The number of rounds that {@link #getPeak} covers. */
  private static final int SAMPLE_COUNT = 20;

  private static final double NEAR_SATURATION = 0.75;
  private static final int RECENT_SAMPLE_COUNT = 3;

  /** A majority of this many rounds must show a wait, so that one pause does not count. */
  private static final int WAIT_SAMPLE_COUNT = 5;

  /** Below this share of a core, the latency of wake-ups would dominate {@link #getSlowdown}. */
  private static final double MIN_CPU_SHARE = 0.1;

  /** What owning one more partition added to a loop on 120 virtual servers. */
  private static final double PARTITION_CPU_SHARE = 0.12;

  /** Until a loop has run for this long, look-ups and uncompiled code saturate it at any load. */
  private static final long WARM_UP_NS = 25_000_000_000L;

  /** Newest first. */
  private final double[] busyShares = new double[SAMPLE_COUNT];

  private final double[] cpuShares = new double[WAIT_SAMPLE_COUNT];
  private final double[] waitShares = new double[WAIT_SAMPLE_COUNT];
  private long lastBusyNs = -1;
  private long lastCpuNs;
  private long lastReportNs;

  /** Records the node's total times, which restart with its process. */
  void addReport(NodeStatus status, long nowNs) {
    if (lastBusyNs >= 0 && status.busyNs() >= lastBusyNs && nowNs > lastReportNs) {
      double busyShare = (double) (status.busyNs() - lastBusyNs) / (nowNs - lastReportNs);
      double cpuShare = (double) (status.cpuNs() - lastCpuNs) / (nowNs - lastReportNs);
      addSample(busyShares, busyShare);
      addSample(cpuShares, cpuShare);
      addSample(waitShares, Math.clamp(busyShare - cpuShare, 0, 1));
    }
    lastBusyNs = status.busyNs();
    lastCpuNs = status.cpuNs();
    lastReportNs = nowNs;
  }

  /** Returns whether the loop has had work for long enough to judge its wait for a core. */
  boolean hasWorkedThroughWarmUp() {
    return lastBusyNs >= WARM_UP_NS;
  }

  boolean isNearSaturation() {
    return lastCpuNs >= WARM_UP_NS && computeMean(busyShares, 0) > NEAR_SATURATION;
  }

  /** Returns whether the loop's work would also saturate a core that it had to itself. */
  boolean isSaturatedByWork() {
    return isNearSaturation() && computeMean(cpuShares, 0) > NEAR_SATURATION;
  }

  boolean wasNearSaturation() {
    return getPeak() > NEAR_SATURATION;
  }

  /** Returns the share of the time in which the loop had work and no core. */
  double getWaitShare() {
    return computeMedian(waitShares);
  }

  /** Returns by which factor the loop's work took longer than its CPU time. */
  double getSlowdown() {
    return 1 + getWaitShare() / Math.max(MIN_CPU_SHARE, computeMedian(cpuShares));
  }

  /**
   * Returns the busy share that the loop would have with {@code addedCount} more partitions. Unlike
   * their events, it reflects the machine's speed, and the work for views, links and rules.
   */
  double predictBusyShare(int addedCount) {
    return computeMedian(cpuShares)
        + getWaitShare()
        + addedCount * PARTITION_CPU_SHARE * getSlowdown();
  }

  boolean hasCapacityFor(int addedCount) {
    return predictBusyShare(addedCount) < NEAR_SATURATION;
  }

  /** Of an even number of values, returns the higher of the two in the middle. */
  static double computeMedian(double[] values) {
    double[] sorted = values.clone();
    Arrays.sort(sorted);
    return sorted[sorted.length / 2];
  }

  /** Returns the highest mean of three consecutive rounds. */
  private double getPeak() {
    double peak = 0;
    for (int start = 0; start + RECENT_SAMPLE_COUNT <= busyShares.length; start++) {
      peak = Math.max(peak, computeMean(busyShares, start));
    }
    return peak;
  }

  private static double computeMean(double[] samples, int startIndex) {
    return Arrays.stream(samples, startIndex, startIndex + RECENT_SAMPLE_COUNT).sum()
        / RECENT_SAMPLE_COUNT;
  }

  private static void addSample(double[] samples, double sample) {
    System.arraycopy(samples, 0, samples, 1, samples.length - 1);
    samples[0] = sample;
  }
}
