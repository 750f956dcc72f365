package io.tieline.protocol.link;

/** Converts a duration that one monotonic clock measured into a bound on any other clock. */
public final class ClockDrift {
  /** Two clocks that each drift by 500 ppm differ by 1/1000; the margin is 1/512. */
  private static final int MARGIN_SHIFT = 9;

  private ClockDrift() {}

  public static long getUpperBound(long duration) {
    return duration + (Math.abs(duration) >> MARGIN_SHIFT);
  }

  public static long getLowerBound(long duration) {
    return duration - (Math.abs(duration) >> MARGIN_SHIFT);
  }
}
