package io.tieline.testkit.bench.storm;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * The time of a run, in milliseconds from the start of its window. It is negative in the warm-up.
 *
 * @param firstCycle the cycle in which the load starts
 */
record StormClock(long windowStartNs, long windowStartUnixMs, int firstCycle) {
  /** {@code loadStartNs} is a time of {@link System#nanoTime}. */
  static StormClock create(long loadStartNs, Duration warmUp) {
    int cycleCount = (int) Math.max(2, Math.ceilDiv(warmUp.toMillis(), StormSchedule.CYCLE_MS));
    long startNs = loadStartNs + 1_000_000L * cycleCount * StormSchedule.CYCLE_MS;
    return new StormClock(
        startNs,
        System.currentTimeMillis() + (startNs - System.nanoTime()) / 1_000_000,
        -cycleCount);
  }

  long getNowMs() {
    return Math.floorDiv(System.nanoTime() - windowStartNs, 1_000_000);
  }

  long getLoadStartMs() {
    return (long) firstCycle * StormSchedule.CYCLE_MS;
  }

  long getRemainingNs(long timeMs) {
    return windowStartNs + timeMs * 1_000_000 - System.nanoTime();
  }

  void sleepUntil(long timeMs) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(getRemainingNs(timeMs));
  }
}
