package io.tieline.engine.ingest;

import java.util.function.LongSupplier;

/**
 * Chooses how long clients fill a batch for a node whose event loop stays near saturation. Its
 * batches would otherwise grow only until the loop just keeps up, which leaves no time to recover
 * from a pause. An event in a large batch costs a fraction of one in a small batch.
 */
final class SaturationPacer {
  static final int MAX_INTERVAL_MS = 160;

  private static final int MIN_INTERVAL_MS = 20;
  private static final long WINDOW_NS = 1_000_000_000L;
  private static final double SATURATED_UTILIZATION = 0.75;
  private static final double TARGET_UTILIZATION = 0.6;

  /** At a lower rate, the loop is busy with compilation or with work other than events. */
  private static final double MIN_EVENTS_PER_SECOND = 1_500_000;

  /** Longer than the catalog takes to spread the node's partitions, which adds no lag. */
  private static final int MIN_SATURATED_WINDOW_COUNT = 6;

  private final LongSupplier busyClock;
  private long windowStartNs;
  private long windowStartBusyNs;
  private long eventCount;
  private int saturatedWindowCount;
  private int intervalMs;

  /** {@code busyClock} returns the CPU time of the event loop, in nanoseconds. */
  SaturationPacer(long nowNs, LongSupplier busyClock) {
    this.busyClock = busyClock;
    windowStartNs = nowNs;
  }

  /** Counts a batch, and returns the least time between two batches of a stream to a partition. */
  int recordBatch(long nowNs, int batchEventCount) {
    eventCount += batchEventCount;
    long elapsedNs = nowNs - windowStartNs;
    if (elapsedNs >= WINDOW_NS) {
      long busyNs = busyClock.getAsLong();
      boolean hasHighRate = eventCount * 1e9 / elapsedNs >= MIN_EVENTS_PER_SECOND;
      adjustInterval(hasHighRate ? (double) (busyNs - windowStartBusyNs) / elapsedNs : 0);
      windowStartNs = nowNs;
      windowStartBusyNs = busyNs;
      eventCount = 0;
    }
    return intervalMs;
  }

  private void adjustInterval(double utilization) {
    int step = utilization > SATURATED_UTILIZATION || intervalMs > 0 ? 1 : -1;
    saturatedWindowCount = Math.clamp(saturatedWindowCount + step, 0, MIN_SATURATED_WINDOW_COUNT);
    if (saturatedWindowCount == MIN_SATURATED_WINDOW_COUNT) {
      int baseMs = intervalMs > 0 ? intervalMs : 2 * MIN_INTERVAL_MS;
      int nextMs = (int) (baseMs * utilization / TARGET_UTILIZATION);
      intervalMs = nextMs < MIN_INTERVAL_MS ? 0 : Math.min(MAX_INTERVAL_MS, nextMs);
    }
  }
}
