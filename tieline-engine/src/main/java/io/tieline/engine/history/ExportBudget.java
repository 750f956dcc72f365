package io.tieline.engine.history;

import io.tieline.runtime.EventLoop;
import org.agrona.collections.Long2LongHashMap;

/**
 * Limits the bytes of the readings that one change takes from a partition inside its sources'
 * states. Every replica of a destination holds those in memory until they are sealed.
 *
 * <p>Half of the partition's bytes are divided evenly. The other half is a pool for the sources
 * that need more, in the order of their exports. Only one disk job at a time may use the object.
 */
final class ExportBudget {
  /** For all origins of a change together. */
  private static final int MAX_CHANGE_BYTES = 16 << 20;

  /** Each source gets this in addition, which is about the size of its state. */
  private static final int MIN_SOURCE_BYTES = 256;

  /** Keeps a source's state within a log entry. */
  private static final int MAX_SOURCE_BYTES = 512 << 10;

  /** Limits the rows that are read in attempts to use the pool, and then omitted. */
  private static final int MAX_DISCARDED_ROW_COUNT = 2_500_000;

  private final int shareBytes;
  private final Long2LongHashMap pooledBytesBySeries = new Long2LongHashMap(0);
  private long freeBytes;
  private long discardableRowCount;

  ExportBudget(EventLoop loop, int originCount, int sourceCount) {
    freeBytes =
        loop.varyConstant(MAX_CHANGE_BYTES, MAX_CHANGE_BYTES / 4, MAX_CHANGE_BYTES)
            / 2
            / Math.max(1, originCount);
    shareBytes =
        (int) Math.min(MAX_SOURCE_BYTES, MIN_SOURCE_BYTES + freeBytes / Math.max(1, sourceCount));
    discardableRowCount = loop.varyConstant(MAX_DISCARDED_ROW_COUNT, 1_000, 10_000);
  }

  /** If not, an export that omits what does not fit must limit each source to its share. */
  boolean mayDiscardRows() {
    return discardableRowCount > 0;
  }

  void addDiscardedRows(long rowCount) {
    discardableRowCount -= rowCount;
  }

  int getShareBytes() {
    return shareBytes;
  }

  /** Includes what an earlier export of {@code series} has reserved. */
  int getAvailableBytes(long series) {
    return (int)
        Math.min(MAX_SOURCE_BYTES, shareBytes + freeBytes + pooledBytesBySeries.get(series));
  }

  /** The destination keeps the first state that it gets, so a repetition frees no bytes. */
  void reserveBytes(long series, int byteCount) {
    long addedBytes = byteCount - shareBytes - pooledBytesBySeries.get(series);
    if (addedBytes > 0) {
      pooledBytesBySeries.put(series, (long) byteCount - shareBytes);
      freeBytes -= addedBytes;
    }
  }
}
