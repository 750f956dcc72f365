package io.tieline.devtools.process;

import java.time.Duration;

/** Waits for the state of another process. */
public final class Polling {
  private static final long MAX_INTERVAL_MS = 50;

  /** A condition that may fail. */
  @FunctionalInterface
  public interface Condition<E extends Exception> {
    boolean isMet() throws E, InterruptedException;
  }

  private Polling() {}

  /** Returns whether {@code condition} was met within {@code timeout}. */
  public static <E extends Exception> boolean waitUntil(Condition<E> condition, Duration timeout)
      throws E, InterruptedException {
    long startNs = System.nanoTime();
    for (long intervalMs = 1;
        !condition.isMet();
        intervalMs = Math.min(intervalMs + 1, MAX_INTERVAL_MS)) {
      if (System.nanoTime() - startNs > timeout.toNanos()) {
        return false;
      }
      Thread.sleep(intervalMs);
    }
    return true;
  }
}
