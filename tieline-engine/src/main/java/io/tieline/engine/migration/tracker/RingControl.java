package io.tieline.engine.migration.tracker;

/**
 * The control value in the row of a source with a ring, which is negative.
 *
 * <p>From bit 0 it has the shortest and the longest step that the run takes, the longest step that
 * the ring takes, and the clock offset: a recent timestamp minus its wall-clock time, in units of
 * 1,024 ms, modulo 2^14. The run is exact if its two limits are equal. If they are 0, the ring is a
 * <i>sample</i>, which has no run and is judged when it is full.
 */
final class RingControl {
  /** The flag for {@link History#delayedSample}. */
  static final long DELAYED_SAMPLE = Long.MIN_VALUE >>> 1;

  private static final int MAX_RUN_STEP_SHIFT = Character.SIZE;
  private static final int MAX_RING_STEP_SHIFT = 2 * Character.SIZE;
  private static final int CLOCK_OFFSET_SHIFT = 3 * Character.SIZE;
  private static final int CLOCK_OFFSET_MASK = Short.MAX_VALUE >> 1;
  private static final int CLOCK_OFFSET_UNIT_SHIFT = 10;

  /**
   * A longer step than this many usual ones is an outage. It moves the ring to the pages unchanged,
   * since the writer may resend the events before it much later.
   */
  private static final int MAX_RING_STEP_FACTOR = 4;

  /** In the offset's units; it covers the rounding of the offsets and of the step. */
  private static final int DELAY_MARGIN = 2;

  private RingControl() {}

  static long createControl(long minRunStep, long maxRunStep, long maxRingStep, long clockOffset) {
    return Long.MIN_VALUE
        | clockOffset << CLOCK_OFFSET_SHIFT
        | maxRingStep << MAX_RING_STEP_SHIFT
        | maxRunStep << MAX_RUN_STEP_SHIFT
        | minRunStep;
  }

  static int getMinRunStep(long control) {
    return (char) control;
  }

  static int getMaxRunStep(long control) {
    return (char) (control >>> MAX_RUN_STEP_SHIFT);
  }

  /**
   * A fast source has an inexact run only in a large fleet, and gets the highest limit: exact steps
   * would turn a short overload by that fleet into a lasting one.
   */
  static int computeMaxRingStep(int usualStepMs) {
    return usualStepMs < History.FAST_STEP_LIMIT_MS
        ? StepRings.MAX_STEP
        : Math.min(MAX_RING_STEP_FACTOR * usualStepMs, StepRings.MAX_STEP);
  }

  static int getMaxRingStep(long control) {
    return (char) (control >>> MAX_RING_STEP_SHIFT);
  }

  static int getClockOffset(long control) {
    return (int) (control >>> CLOCK_OFFSET_SHIFT) & CLOCK_OFFSET_MASK;
  }

  static boolean isSample(long control) {
    return (int) control == 0;
  }

  static boolean hasExactRun(long control) {
    return getMinRunStep(control) == getMaxRunStep(control);
  }

  /** Returns whether the ring's {@code oldestStep} can leave it without becoming a gap. */
  static boolean acceptsStep(long control, int oldestStep) {
    return (oldestStep >= getMinRunStep(control) && oldestStep <= getMaxRunStep(control))
        || oldestStep == 0;
  }

  /** {@code leadMs} is a timestamp minus the wall-clock time. */
  static int computeClockOffset(long leadMs) {
    return (int) (leadMs >> CLOCK_OFFSET_UNIT_SHIFT) & CLOCK_OFFSET_MASK;
  }

  /**
   * Returns whether an event's clock offset differs from the recent one by more than the ring's
   * longest step. That holds throughout a backlog or a file, which may come in any order, and
   * twice, and so keeps exact steps. It does not hold for a constant latency or a wrong clock.
   */
  static boolean isDelayed(long leadMs, int recentOffset, int maxRingStepMs) {
    int tolerance = (maxRingStepMs >> CLOCK_OFFSET_UNIT_SHIFT) + DELAY_MARGIN;
    return ((computeClockOffset(leadMs) - recentOffset + tolerance) & CLOCK_OFFSET_MASK)
        > 2 * tolerance;
  }
}
