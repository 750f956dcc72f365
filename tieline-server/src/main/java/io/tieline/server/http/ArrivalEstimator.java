package io.tieline.server.http;

import java.util.function.LongSupplier;

/**
 * Bounds how long a request has waited in its socket. After a pause of the HTTP thread, any request
 * may have arrived at the start of that pause, until the thread has had time to read all sockets.
 * Use it on the HTTP thread.
 */
final class ArrivalEstimator {
  static final long TICK_INTERVAL_MS = 250;

  private static final long MIN_PAUSE_NS = 1_000_000_000;
  private static final long READ_DURATION_NS = 1_000_000_000;

  private final LongSupplier clock;
  private long lastTickNs;
  private long pauseStartNs;
  private long readEndNs;

  ArrivalEstimator(LongSupplier clock) {
    this.clock = clock;
    lastTickNs = clock.getAsLong();
    readEndNs = lastTickNs;
  }

  /** Call this every {@link #TICK_INTERVAL_MS}. */
  void recordTick() {
    long nowNs = clock.getAsLong();
    if (nowNs - lastTickNs >= MIN_PAUSE_NS) {
      pauseStartNs = lastTickNs < readEndNs ? pauseStartNs : lastTickNs;
      readEndNs = nowNs + READ_DURATION_NS;
    }
    lastTickNs = nowNs;
  }

  /** Returns for how long a request that is being read may have been in its socket. */
  long estimateWaitNs() {
    recordTick();
    return lastTickNs < readEndNs ? lastTickNs - pauseStartNs : 0;
  }
}
