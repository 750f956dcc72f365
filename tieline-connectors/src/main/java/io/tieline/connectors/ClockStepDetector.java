package io.tieline.connectors;

import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Detects, on its own thread, that the wall clock has lost time against the monotonic clock. */
final class ClockStepDetector implements AutoCloseable {
  private static final long INTERVAL_MS = 100;
  private static final long MIN_STEP_MS = 500;

  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("clock-step-detector").daemon().factory());
  private final Future<?> task;
  private long maxOffsetMs;
  private boolean stepped;

  /** {@code stepListener} runs after each step back, and must not block. */
  ClockStepDetector(LongSupplier wallClock, Runnable stepListener) {
    maxOffsetMs = wallClock.getAsLong() - getMonotonicMs();
    task =
        executor.scheduleWithFixedDelay(
            () -> compareClocks(wallClock, stepListener), 0, INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  /** Returns whether the wall clock has stepped back since the previous call. */
  synchronized boolean pollStep() {
    boolean result = stepped;
    stepped = false;
    return result;
  }

  private synchronized void compareClocks(LongSupplier wallClock, Runnable stepListener) {
    // Two monotonic readings bound the offset, so a pause of this thread is not a step.
    long startMs = getMonotonicMs();
    long unixMs = wallClock.getAsLong();
    long minOffsetMs = unixMs - getMonotonicMs();
    if (maxOffsetMs - (unixMs - startMs) >= MIN_STEP_MS) {
      maxOffsetMs = minOffsetMs;
      stepped = true;
      stepListener.run();
    }
    maxOffsetMs = Math.max(maxOffsetMs, minOffsetMs);
  }

  private static long getMonotonicMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  @Override
  public void close() {
    task.cancel(false);
    executor.shutdown();
  }
}
