package io.tieline.connectors;

import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.utils.Time;

/** A clock for kafka-clients that starts at the wall clock's value and ignores its steps. */
final class MonotonicTime implements Time {
  private final long startUnixMs = System.currentTimeMillis();
  private final long startNs = System.nanoTime();

  @Override
  public long milliseconds() {
    return startUnixMs + TimeUnit.NANOSECONDS.toMillis(nanoseconds() - startNs);
  }

  @Override
  public long nanoseconds() {
    return System.nanoTime();
  }

  @Override
  public void sleep(long durationMs) {
    SYSTEM.sleep(durationMs);
  }
}
