package io.tieline.devtools.load;

import java.time.Duration;

/**
 * A gateway's feed into the cluster. It reports each reading's result to the gateway's {@link
 * ResultCounters}.
 */
interface ReadingSink extends AutoCloseable {
  /**
   * Sends a reading of the gateway's meter number {@code meter}. Blocks while the cluster is
   * behind.
   */
  void writeReading(int meter, long sequence, long timestampMs, long[] fields, long tag)
      throws InterruptedException;

  /** Returns how many readings {@link #writeBackfill} takes now without blocking. */
  default int getBackfillCapacity() {
    return Integer.MAX_VALUE;
  }

  /** Like {@link #writeReading}, for an old reading that must not delay current ones. */
  default void writeBackfill(int meter, long sequence, long timestampMs, long[] fields, long tag)
      throws InterruptedException {
    writeReading(meter, sequence, timestampMs, fields, tag);
  }

  /** Returns whether every reading had its result within {@code timeout}. */
  boolean flush(Duration timeout) throws InterruptedException;

  @Override
  void close();
}
