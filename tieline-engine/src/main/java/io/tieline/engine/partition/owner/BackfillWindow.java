package io.tieline.engine.partition.owner;

import java.util.ArrayDeque;

/**
 * Bounds an owner's unapplied backfill by the delay that it causes.
 *
 * <p>All partitions of a node share one thread, so a fixed number of bytes per partition lets a
 * backlog delay current events by a multiple of the partition count. The window halves per round
 * trip while backfill takes over 50 ms to commit and apply, and grows by a quarter otherwise. One
 * batch is always admitted, so a slow disk does not stop the backfill.
 */
final class BackfillWindow {
  private static final long TARGET_DELAY_NS = 50_000_000;

  /**
   * About 3,000 events, which take a few milliseconds. Commits that are still late then have
   * another cause, and further refusals would only add to the load. A new owner starts with this.
   */
  private static final int MIN_WINDOW_BYTES = 32 << 10;

  private static final int MAX_WINDOW_BYTES = 1 << 20;

  private record PendingBatch(long index, int byteCount, long proposalNs) {}

  private final ArrayDeque<PendingBatch> pendingBatches = new ArrayDeque<>();
  private int windowBytes = MIN_WINDOW_BYTES;
  private int pendingBytes;

  boolean isFull() {
    return pendingBytes >= windowBytes;
  }

  void addBatch(long index, int byteCount, long nowNs) {
    pendingBatches.add(new PendingBatch(index, byteCount, nowNs));
    pendingBytes += byteCount;
  }

  /** Call it for each applied entry. */
  void onApplied(long index, long nowNs) {
    PendingBatch batch = pendingBatches.peek();
    if (batch != null && batch.index() == index) {
      pendingBatches.remove();
      pendingBytes -= batch.byteCount();
      boolean late = nowNs - batch.proposalNs() > TARGET_DELAY_NS;
      int change = late ? -batch.byteCount() / 2 : batch.byteCount() / 4;
      windowBytes = Math.clamp(windowBytes + change, MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
    }
  }
}
