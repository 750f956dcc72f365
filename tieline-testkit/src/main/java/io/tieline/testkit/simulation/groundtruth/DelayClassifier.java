package io.tieline.testkit.simulation.groundtruth;

import static io.tieline.testkit.simulation.groundtruth.Measurement.NEVER;
import static io.tieline.testkit.simulation.groundtruth.MeterTruth.MAX_CLOCK_ERROR_NS;
import static io.tieline.testkit.simulation.groundtruth.MeterTruth.TIMELY_NS;

import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Visits one meter's readings in order, and derives from their true delays which an owner may, and
 * which it must, take for current.
 */
final class DelayClassifier {
  private static final long SECOND_NS = 1_000_000_000L;

  /** An earlier probation can take 12 s to end, the next takes 30 s, and a reading follows each. */
  private static final long SETTLING_NS = 47 * SECOND_NS;

  /** The offset of a probation may vary by this much. */
  private static final long JITTER_NS = 2 * SECOND_NS;

  /**
   * If a probation began about {@link #JITTER_NS} above the final offset, a slightly faster reading
   * can restart it at any time of its 30 s.
   */
  private static final long RESTARTED_SETTLING_NS = 65 * SECOND_NS;

  /** A failover can add this much to an offset. */
  private static final long MAX_OWNER_TIME_ERROR_NS = SECOND_NS / 4;

  private final boolean hasRunningClock;

  /**
   * A reading whose delay has risen by more than 6 s or its own timeout is not current. This adds a
   * tolerance.
   */
  private final long maxDelayRiseNs;

  /** A restart of the site counts as a gap. */
  private final LongPredicate mayHaveRestartedSince;

  /** An offset that differs by less from the usual one, or from 0, needs no probation. */
  private final long toleranceNs;

  /** The same for a wrong clock whose meter was not live. */
  private final long toleranceAfterGapNs;

  /**
   * The usual offset of a wrong clock includes the delay of its first reading, or a delay that made
   * the clock seem corrected.
   */
  private boolean hasDelayedOffset;

  /** The lowest possible delay of the readings that may have started such a probation. */
  private long minProbationDelayNs = NEVER;

  private @Nullable Measurement previous;
  private boolean hasClockStepped;

  /** The highest delay that an owner may take for this meter's usual one; negative if unknown. */
  private long usualDelayNs = -1;

  private long settledNs = -1;

  DelayClassifier(
      boolean hasRunningClock, long silentAfterNs, LongPredicate mayHaveRestartedSince) {
    this.mayHaveRestartedSince = mayHaveRestartedSince;
    this.hasRunningClock = hasRunningClock;
    maxDelayRiseNs = Math.max(6 * SECOND_NS, silentAfterNs) + SECOND_NS;
    toleranceNs = silentAfterNs - TIMELY_NS;
    toleranceAfterGapNs = silentAfterNs / 2 - MAX_OWNER_TIME_ERROR_NS;
  }

  /** Sets {@code currentUntilNs}, {@code hasSteadyOffset} and {@code hasUsualOffset}. */
  void classifyReading(Measurement reading) {
    reading.currentUntilNs = -1;
    if (reading.followsClockStep) {
      hasClockStepped = true;
      usualDelayNs = -1;
      settledNs = NEVER;
    }
    boolean seemsOld = reading.getClockErrorNs() < -MAX_CLOCK_ERROR_NS;
    if (!reading.isSentAsCurrent
        || !reading.mayBeSavedAt(NEVER - 1)
        || (seemsOld && !reading.hasSequence() && !reading.hasMeasuredTime())) {
      return;
    }
    boolean hidesDelay =
        !hasRunningClock
            || usualDelayNs < 0
            || (previous != null && hasSimilarDelay(previous, reading));
    long limitNs = hidesDelay ? NEVER : reading.measuredNs + usualDelayNs + maxDelayRiseNs;
    long currentUntilNs = reading.hasMeasuredTime() ? reading.measuredNs + maxDelayRiseNs : limitNs;
    reading.currentUntilNs = reading.sentNs <= currentUntilNs ? currentUntilNs : -1;
    if (!reading.isWithheld || previous == null) {
      if (reading.isDurableBefore(limitNs)) {
        usualDelayNs = Math.max(usualDelayNs, reading.acknowledgedNs - reading.measuredNs);
      }
      advanceSettling(reading, hidesDelay);
      previous = reading;
    }
  }

  private void advanceSettling(Measurement reading, boolean hidesDelay) {
    if (mayNeedProbation(reading)) {
      settledNs = NEVER;
    }
    long delayNs = reading.mayBeLost ? NEVER : reading.acknowledgedNs - reading.measuredNs;
    if (settledNs == NEVER) {
      boolean mayRestartLate = minProbationDelayNs - delayNs <= JITTER_NS;
      settledNs = reading.measuredNs + (mayRestartLate ? RESTARTED_SETTLING_NS : SETTLING_NS);
    }
    boolean isSettled = reading.measuredNs > settledNs;
    reading.hasUsualOffset = isSettled && hasRunningClock;
    reading.hasSteadyOffset =
        isSettled
            || reading.hasMeasuredTime()
            || (!hasClockStepped && Math.abs(reading.getClockErrorNs()) < toleranceNs);
    hasDelayedOffset |=
        Math.abs(reading.getClockErrorNs()) >= toleranceNs
            && (previous == null
                ? delayNs > toleranceAfterGapNs
                : maySeemCorrected(reading, delayNs));
    boolean isDelayRelevant =
        (hidesDelay && delayNs > toleranceNs) || (!reading.hasUsualOffset && delayNs > TIMELY_NS);
    if (isDelayRelevant && (reading.hasResult() || reading.mayBeLost)) {
      settledNs = NEVER;
      if (delayNs >= JITTER_NS) {
        minProbationDelayNs = Math.min(minProbationDelayNs, reading.sentNs - reading.measuredNs);
      }
    }
  }

  /** Returns whether a delay beyond the tolerance can cancel the lead of a fast clock. */
  private boolean maySeemCorrected(Measurement reading, long maxDelayNs) {
    return reading.getClockErrorNs() > 0
        && maxDelayNs > Math.max(toleranceNs, reading.getClockErrorNs() - maxDelayRiseNs)
        && reading.sentNs - reading.measuredNs < reading.getClockErrorNs() + maxDelayRiseNs;
  }

  /**
   * An old first reading does. A gap that begins during a probation restarts it, and starts one for
   * a stopped clock or after a delayed offset.
   */
  private boolean mayNeedProbation(Measurement reading) {
    return previous == null
        ? reading.getClockErrorNs() < TIMELY_NS - MAX_CLOCK_ERROR_NS
        : (!hasRunningClock || hasDelayedOffset || previous.measuredNs <= settledNs)
            && (reading.measuredNs - previous.measuredNs > toleranceNs
                || reading.number > previous.number + 1
                || (!hasRunningClock && hasCounterFallen(previous, reading))
                || mayHaveRestartedSince.test(previous.sentNs));
  }

  private static boolean hasCounterFallen(Measurement earlier, Measurement reading) {
    return reading.hasSequence()
        && reading.generation == earlier.generation
        && reading.sequence <= earlier.sequence;
  }

  /** A constant delay cannot be distinguished from a clock that was set back. */
  private static boolean hasSimilarDelay(Measurement earlier, Measurement reading) {
    long intervalNs = reading.measuredNs - earlier.measuredNs;
    return (reading.sentNs - reading.measuredNs > 5 * SECOND_NS
            && Math.abs(reading.sentNs - earlier.sentNs - intervalNs) < intervalNs * 2 / 3)
        || (reading.acknowledgedNs != NEVER
            && Math.abs(reading.acknowledgedNs - earlier.acknowledgedNs - intervalNs)
                < intervalNs * 2 / 3);
  }
}
