package io.tieline.engine.sequence;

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
   * An event is delayed if its clock offset differs from the recent one by more than this many
   * steps. That holds throughout a backlog or a file, which may come in any order, and twice, and
   * so keeps exact steps. It does not hold for a constant latency or a wrong clock.
   */
  private static final int MAX_DELAY_FACTOR = 6;

  /**
   * The same limit for a fast source, which has an inexact run only in a large fleet. Exact steps
   * would turn a short overload by that fleet into a lasting one.
   */
  static final int MAX_FAST_DELAY_MS = 60_000;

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

  /** Returns the usual step of an inexact run; for a fast source, the result can be lower. */
  static int estimateUsualStep(long control) {
    return getMinRunStep(control) * 4 / 3;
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

  /** Returns a negative value if an event is delayed. It has no branch. */
  static int computeDelayMargin(long leadMs, int recentOffset, int stepMs) {
    int fastMask = (stepMs - History.FAST_STEP_LIMIT_MS) >> (Integer.SIZE - 1);
    int toleranceMs = (fastMask & MAX_FAST_DELAY_MS) | (~fastMask & (MAX_DELAY_FACTOR * stepMs));
    int tolerance = toleranceMs >> CLOCK_OFFSET_UNIT_SHIFT;
    return 2 * tolerance
        - ((computeClockOffset(leadMs) - recentOffset + tolerance) & CLOCK_OFFSET_MASK);
  }
}
