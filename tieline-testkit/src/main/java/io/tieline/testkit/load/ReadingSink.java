package io.tieline.testkit.load;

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

  /** Returns whether every reading had its result within {@code timeout}. */
  boolean flush(Duration timeout) throws InterruptedException;

  @Override
  void close();
}
