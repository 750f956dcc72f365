package io.tieline.testkit.bench.scenario;

import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Measures the time from its creation until a condition holds, to about a millisecond. */
final class Stopwatch {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final long startNs = System.nanoTime();

  long getStartNs() {
    return startNs;
  }

  /** Returns the elapsed milliseconds when {@code condition} holds; infinity after the timeout. */
  double measureUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - startNs > TIMEOUT.toNanos()) {
        return Double.POSITIVE_INFINITY;
      }
      Thread.sleep(1);
    }
    return (System.nanoTime() - startNs) / 1e6;
  }

  /**
   * Returns {@code failure} as an error if {@code elapsedMs} is infinite, and otherwise nothing.
   */
  static List<String> describeTimeout(double elapsedMs, String failure) {
    return Double.isInfinite(elapsedMs)
        ? List.of(failure + " within " + TIMEOUT.toSeconds() + " s")
        : List.of();
  }
}
