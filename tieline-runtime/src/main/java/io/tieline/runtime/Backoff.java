package io.tieline.runtime;

/**
 * A period that doubles each time it is started, and is reset once it has not been needed for a
 * while.
 */
public final class Backoff {
  /** The period is reset after this many times its length without a start. */
  private static final int RESET_FACTOR = 16;

  private final long minPeriodNs;
  private final long maxPeriodNs;
  private long periodNs;
  private long endNs = Long.MIN_VALUE;

  public Backoff(long minPeriodNs, long maxPeriodNs) {
    this.minPeriodNs = minPeriodNs;
    this.maxPeriodNs = maxPeriodNs;
  }

  /** Starts the next period, unless one is running. */
  public void startPeriod(long nowNs) {
    if (!isActive(nowNs)) {
      periodNs =
          nowNs > endNs + RESET_FACTOR * periodNs
              ? minPeriodNs
              : Math.min(maxPeriodNs, 2 * periodNs);
      endNs = nowNs + periodNs;
    }
  }

  /** Makes the running period last at least until {@code timeNs}, without lengthening the next. */
  public void extendPeriod(long timeNs) {
    endNs = Math.max(endNs, timeNs);
  }

  public boolean isActive(long timeNs) {
    return timeNs < endNs;
  }
}
