package io.tieline.testkit.identity;

import io.tieline.testkit.identity.ReferenceHistory.Restart;
import org.jspecify.annotations.Nullable;

/** The specification of whether one saved reading is shown, and whether it is live. */
final class ReferenceDisplay {
  static final long LIVE_MS = 6_000;
  static final long MAX_SKEW_MS = 60_000;
  static final long NEVER_MS = -(1L << 62);

  private static final long PROBATION_MS = 30_000;
  private static final long STEP_PROBATION_MS = 6_000;
  private static final long JITTER_MS = 2_000;
  private static final long MAX_MISORDER = 100;

  /** An unset clock with such steps counts readings, not time. */
  private static final long MAX_COUNTING_STEP = 8;

  record Probation(
      long firstTimestampMs, long firstArrivalMs, long lastArrivalMs, boolean isAfterStep) {
    static final Probation NONE = new Probation(0, NEVER_MS, NEVER_MS, false);
  }

  /**
   * A meter's state between two readings.
   *
   * @param restartMs when a lower key was last shown
   * @param offsetMs the usual arrival time minus timestamp; {@link #NEVER_MS} if unknown
   * @param isProven whether the last current reading was timely
   */
  record State(
      @Nullable Delivery shown,
      long restartMs,
      long liveUntilMs,
      long offsetMs,
      boolean isOffsetConfirmed,
      boolean isProven,
      Probation probation) {
    static final State INITIAL =
        new State(null, NEVER_MS, NEVER_MS, NEVER_MS, false, false, Probation.NONE);

    State skipTime(long elapsedMs) {
      return new State(
          shown,
          Math.max(NEVER_MS, restartMs - elapsedMs),
          liveUntilMs - elapsedMs,
          offsetMs,
          isOffsetConfirmed,
          isProven,
          new Probation(
              probation.firstTimestampMs(),
              probation.firstArrivalMs() - elapsedMs,
              probation.lastArrivalMs() - elapsedMs,
              probation.isAfterStep()));
    }
  }

  private final State state;
  private final Delivery delivery;
  private final Reading reading;
  private final Reading shown;
  private final long biasMs;
  private final long nowMs;
  private final long shownMs;
  private final long stepMs;
  private final long offsetMs;
  private final long lagMs;
  private final boolean mayPrecedeRestart;
  private final boolean wasLive;
  private long usualOffsetMs;
  private Probation probation;

  private ReferenceDisplay(State state, Delivery delivery, long biasMs) {
    this.state = state;
    this.delivery = delivery;
    this.biasMs = biasMs;
    reading = delivery.reading();
    nowMs = delivery.arrivalMs();
    Delivery previous = state.shown();
    shown = previous == null ? reading : previous.reading();
    shownMs =
        previous == null
            ? NEVER_MS
            : previous.isAttested() ? previous.measuredMs() : previous.arrivalMs();
    stepMs = reading.timestampMs() - shown.timestampMs();
    offsetMs = nowMs - reading.timestampMs();
    usualOffsetMs = state.offsetMs();
    if (usualOffsetMs == NEVER_MS && !delivery.isBackfill()) {
      // An old first reading of a set clock needs probation.
      usualOffsetMs =
          isAtMost(offsetMs, MAX_SKEW_MS)
                  || reading.timestampMs() < ReferenceHistory.MIN_SET_CLOCK_MS
              ? offsetMs
              : 0;
    }
    lagMs = offsetMs - (usualOffsetMs == NEVER_MS ? 0 : usualOffsetMs);
    mayPrecedeRestart = isAtMost(nowMs, state.restartMs() + MAX_SKEW_MS);
    wasLive = isAtMost(nowMs, state.liveUntilMs());
    probation = state.probation();
  }

  /**
   * Returns the state after a saved reading.
   *
   * @param biasMs moves every limit on an arrival time, because an owner's clocks are rounded
   */
  static State applyReading(State state, Delivery delivery, Restart restart, long biasMs) {
    return new ReferenceDisplay(state, delivery, biasMs).decideShown(restart);
  }

  private State decideShown(Restart restart) {
    boolean isHigher = hasHigherKey();
    boolean mayRestart = restart != Restart.NONE || isFarBelow(reading, shown);
    boolean isEligible =
        isHigher || mayRestart || !isSameKind() || reading.generation() < shown.generation();
    boolean isSteady = isEligible && !delivery.isBackfill() && advanceProbation(isHigher);
    boolean isNewestByKey =
        isHigher || (mayRestart && isImmediateRestart(restart))
            ? !isLateByRestart()
            : restart != Restart.REPEATED && returnsFromTheFuture();
    if (compareMeasuredTimes(isSteady || isNewestByKey)) {
      return decideLive(isHigher, isSteady);
    }
    boolean contradictsShown = stepMs > 0 && !delivery.isBackfill() && !delivery.isAttested();
    return new State(
        state.shown(),
        state.restartMs(),
        contradictsShown ? NEVER_MS : state.liveUntilMs(),
        usualOffsetMs,
        state.isOffsetConfirmed(),
        state.isProven(),
        probation);
  }

  private boolean hasHigherKey() {
    if (reading.generation() != shown.generation()) {
      return reading.generation() > shown.generation();
    }
    boolean hasProvenRestart = state.restartMs() != NEVER_MS && state.isProven();
    if ((mayPrecedeRestart || hasProvenRestart) && stepMs < 0 && isFarBelow(shown, reading)) {
      return false;
    }
    return reading.hasSequence() && shown.hasSequence()
        ? reading.sequence() >= shown.sequence()
        : stepMs >= 0;
  }

  /** Around a restart, keys order nothing, and a timely, live reading yields to no earlier one. */
  private boolean isLateByRestart() {
    return state.restartMs() != NEVER_MS
        && reading.generation() == shown.generation()
        && wasLive
        && state.isProven()
        && stepMs < 0
        && stepMs > -30 * Trace.DAY_MS
        && isAtMost(reading.timestampMs(), state.restartMs() + MAX_SKEW_MS);
  }

  /** A timely reading supersedes one that is not live, and whose timestamp is far in the future. */
  private boolean returnsFromTheFuture() {
    return !delivery.isBackfill()
        && !delivery.isAttested()
        && !wasLive
        && reading.generation() == shown.generation()
        && !(reading.hasSequence() && shown.hasSequence())
        && isTimely()
        && !isAtMost(reading.timestampMs(), shownMs)
        && !isAtMost(shown.timestampMs(), nowMs + LIVE_MS);
  }

  private boolean isImmediateRestart(Restart restart) {
    return (restart == Restart.CERTAIN || (stepMs > 0 && isAtMost(Math.abs(lagMs), LIVE_MS)))
        && restart != Restart.REPEATED
        && !delivery.isBackfill()
        && reading.generation() == shown.generation();
  }

  /** Returns whether the reading is the newest; {@code isNewestByKey} decides in case of doubt. */
  private boolean compareMeasuredTimes(boolean isNewestByKey) {
    if (!delivery.isAttested()
        || isAtMost(Math.abs(delivery.measuredMs() - shownMs), Delivery.MEASURED_TOLERANCE_MS)) {
      return isNewestByKey;
    }
    Delivery previous = state.shown();
    return delivery.measuredMs() > shownMs
        || (isNewestByKey && (previous == null || !previous.isAttested()));
  }

  private State decideLive(boolean isHigher, boolean isSteady) {
    long restartMs = isHigher ? state.restartMs() : nowMs;
    long elapsedMs = Math.min(nowMs - shownMs, LIVE_MS);
    boolean isInOrder =
        isHigher && wasLive && stepMs >= 0 && isSameKind() && !(mayPrecedeRestart && lagMs < 0);
    boolean isCurrent =
        delivery.isAttested()
            ? isTimely()
            : (isSteady
                    || hasExpectedOffset(isHigher)
                    || (isInOrder && hasClockJumpedOrStopped(elapsedMs)))
                && (reading.hasSequence() || isAtMost(offsetMs, MAX_SKEW_MS));
    if (delivery.isBackfill() || !isCurrent) {
      return new State(
          delivery,
          restartMs,
          NEVER_MS,
          usualOffsetMs,
          state.isOffsetConfirmed(),
          state.isProven(),
          probation);
    }
    boolean isOffsetConfirmed = state.isOffsetConfirmed() || isSteady || isTimely();
    if (isOffsetConfirmed) {
      adoptOffset(isSteady, elapsedMs);
    }
    return new State(
        delivery,
        restartMs,
        nowMs + LIVE_MS,
        usualOffsetMs,
        isOffsetConfirmed,
        isTimely(),
        probation);
  }

  /** A slightly higher offset is jitter, so the usual offset follows it at only 3% of real time. */
  private void adoptOffset(boolean isSteady, long elapsedMs) {
    boolean isJitter = lagMs > 0 && isAtMost(lagMs, LIVE_MS) && !isSteady;
    usualOffsetMs = offsetMs - (isJitter ? Math.max(0, lagMs - Math.floorDiv(elapsedMs, 32)) : 0);
    probation = Probation.NONE;
  }

  /** Returns whether the offset is the usual one, or that of a clock which has been corrected. */
  private boolean hasExpectedOffset(boolean isHigher) {
    long maxLagMs = isTimely() || (isHigher && wasLive) ? LIVE_MS : LIVE_MS / 2;
    boolean countsMicroseconds = reading.timestampMs() >= 900_000_000_000_000L;
    return (isAtMost(Math.abs(lagMs), lagMs < 0 && state.isOffsetConfirmed() ? LIVE_MS : maxLagMs)
            && (isHigher || stepMs > 0))
        || (countsMicroseconds && isHigher && lagMs < 0)
        || (isTimely() && ((isHigher && wasLive) || lagMs < 0));
  }

  private boolean hasClockJumpedOrStopped(long elapsedMs) {
    return (lagMs < 0 && state.isOffsetConfirmed())
        || isAtMost(100 * stepMs, elapsedMs)
        || (reading.timestampMs() < ReferenceHistory.MIN_SET_CLOCK_MS
            && stepMs <= MAX_COUNTING_STEP);
  }

  private boolean isTimely() {
    return isAtMost(
        Math.abs(delivery.isAttested() ? nowMs - delivery.measuredMs() : offsetMs), LIVE_MS);
  }

  /** Returns whether the offset, or a stopped clock, has been steady for a whole probation. */
  private boolean advanceProbation(boolean mayBeStopped) {
    long elapsedMs = nowMs - probation.firstArrivalMs();
    long advanceMs = reading.timestampMs() - probation.firstTimestampMs();
    boolean isStopped = mayBeStopped && advanceMs >= 0 && isAtMost(100 * advanceMs, elapsedMs);
    if (isAtMost(2 * LIVE_MS, nowMs - probation.lastArrivalMs())
        || !isAtMost(advanceMs, elapsedMs + JITTER_MS)) {
      probation = new Probation(reading.timestampMs(), nowMs, nowMs, stepMs < 0 && wasLive);
    } else if (isAtMost(elapsedMs - JITTER_MS, advanceMs) || isStopped) {
      probation =
          new Probation(
              probation.firstTimestampMs(),
              probation.firstArrivalMs(),
              nowMs,
              probation.isAfterStep());
      return isAtMost(probation.isAfterStep() ? STEP_PROBATION_MS : PROBATION_MS, elapsedMs);
    } else if (mayBeStopped && stepMs < 0 && probation.isAfterStep()) {
      probation = new Probation(reading.timestampMs(), nowMs, nowMs, true);
    }
    return false;
  }

  private boolean isSameKind() {
    return reading.hasSequence() == shown.hasSequence();
  }

  private boolean isAtMost(long valueMs, long limitMs) {
    return valueMs <= limitMs + biasMs;
  }

  /**
   * Returns whether a counter that fell from {@code high} to {@code low} has probably restarted.
   */
  private static boolean isFarBelow(Reading low, Reading high) {
    return low.hasSequence()
        && high.hasSequence()
        && high.sequence() - low.sequence() > Math.max(MAX_MISORDER, low.sequence());
  }
}
