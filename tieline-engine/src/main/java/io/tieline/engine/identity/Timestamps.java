package io.tieline.engine.identity;

/** What is assumed of the clocks of sources and gateways. */
public final class Timestamps {
  /** Two clocks that are set differ by at most this. */
  public static final long MAX_SKEW_MS = 60_000;

  /** An event that precedes the shown one by more is taken for one of a clock that was reset. */
  public static final long MAX_RESEND_AGE_MS = 30 * 86_400_000L;

  /** Two values of {@code measured_ms}, or one and the cluster time, have no order within this. */
  static final long MEASUREMENT_TOLERANCE_MS = 1_000;

  private static final long MIN_SET_CLOCK_MS = 900_000_000_000L;

  /** 2022-01-01. A real-time clock without a battery restarts at an earlier date, such as 2000. */
  private static final long MAX_DEFAULT_CLOCK_MS = 1_640_995_200_000L;

  /** The starts of 2000, 2010 and 2020, at which most such clocks restart. */
  private static final long[] DEFAULT_DATES_MS = {
    946_684_800_000L, 1_262_304_000_000L, 1_577_836_800_000L
  };

  private static final long DAY_MS = 86_400_000;

  private Timestamps() {}

  /**
   * Returns whether {@code timestampMs} counts from 0, or is within a year after a usual default
   * date in any time zone.
   */
  static boolean followsUsualBootTime(long timestampMs) {
    for (long dateMs : DEFAULT_DATES_MS) {
      if (timestampMs >= dateMs - DAY_MS && timestampMs < dateMs + 366 * DAY_MS) {
        return true;
      }
    }
    return !isFromSetClock(timestampMs);
  }

  /**
   * Returns whether {@code timestampMs} may count from 0 or from a default date after each boot. No
   * cluster has saved such a timestamp while it was current.
   */
  public static boolean mayCountFromBoot(long timestampMs) {
    return timestampMs < MAX_DEFAULT_CLOCK_MS;
  }

  /** Returns whether {@code measuredMs}, which may be absent, is too late to prove anything. */
  public static boolean isInFuture(long measuredMs, long wallClockMs) {
    return measuredMs > wallClockMs + MEASUREMENT_TOLERANCE_MS;
  }

  /** Returns false if {@code timestampMs} counts from the start of a device, and so can recur. */
  public static boolean isFromSetClock(long timestampMs) {
    return timestampMs >= MIN_SET_CLOCK_MS;
  }
}
