package io.tieline.engine.ingest;

/**
 * Chooses how long clients fill a batch for this node. A batch costs as much as dozens of events,
 * so thousands of small gateways that each send every few milliseconds would saturate it. Below
 * {@link #TARGET_BATCHES_PER_SECOND} nothing waits.
 */
final class BatchPacer {
  static final int TARGET_BATCHES_PER_SECOND = 20_000;

  /** Keeps a feed's proof well within the staleness timeout. */
  static final int MAX_INTERVAL_MS = 200;

  private static final int MIN_INTERVAL_MS = 5;
  private static final long WINDOW_NS = 2L * MAX_INTERVAL_MS * 1_000_000;

  private long windowStartNs;
  private long batchCount;
  private int intervalMs;

  BatchPacer(long nowNs) {
    windowStartNs = nowNs;
  }

  /** Counts a batch, and returns the least time between two batches of a stream to a partition. */
  int recordBatch(long nowNs) {
    batchCount++;
    if (nowNs - windowStartNs >= WINDOW_NS) {
      double load = batchCount * 1e9 / (nowNs - windowStartNs) / TARGET_BATCHES_PER_SECOND;
      int nextMs = (int) (Math.max(MIN_INTERVAL_MS, intervalMs) * load);
      intervalMs = nextMs < MIN_INTERVAL_MS ? 0 : Math.min(MAX_INTERVAL_MS, nextMs);
      windowStartNs = nowNs;
      batchCount = 0;
    }
    return intervalMs;
  }
}
