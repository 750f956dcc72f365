package io.tieline.engine.migration;

/**
 * What the events of one source have shown of its clock, and the rules by which an event is
 * current. {@link SourceClocks} loads and stores this state.
 *
 * <p>An event's <i>offset</i> is the owner time minus its timestamp. It is the sum of the event's
 * delay and the error of the source's clock, so only its changes carry information. The
 * <i>baseline</i> is the lowest recent offset, and an event's <i>lag</i> is its offset minus the
 * baseline.
 */
final class SourceClock {
  /** Whether the timestamps advance with the time. */
  enum Rate {
    UNKNOWN,
    RUNNING,

    /** The clock is stopped, is coarse, or counts something other than milliseconds. */
    STOPPED,

    /** The clock has stood still, and has since advanced only by multiples of its tick. */
    COARSE;

    static final Rate[] VALUES = values();
  }

  static final long NO_BASELINE = Long.MIN_VALUE;

  /** The limit on a rise of the offset, and on a fall that continues. */
  static final long MAX_LAG_MS = 6_000;

  /** A delayed source is current again at this lag. */
  static final long RECOVERED_LAG_MS = MAX_LAG_MS / 2;

  /** A lag up to this is jitter and does not raise the baseline. A slow clock stays at it. */
  static final long MAX_JITTER_MS = 1_000;

  /** The limit on the age of a current event whose timestamp serves as its sequence. */
  static final long MAX_AGE_MS = 60_000;

  /** A risen offset, which can be a backlog's, is the new baseline once it is steady this long. */
  private static final long LONG_STEADY_DURATION_MS = 10_000;

  /** The same duration for an offset that cannot be a delay over {@link #MAX_LAG_MS}. */
  private static final long SHORT_STEADY_DURATION_MS = 4_000;

  /** An offset is steady if it changes by at most the elapsed time divided by this. */
  private static final long STEADY_RATE_DIVISOR = 16;

  /** Events that arrive closer together than this can be parts of one backlog. */
  private static final long MIN_REPORT_INTERVAL_MS = 100;

  /** A clock that is this close to the wall clock counts milliseconds, not seconds or events. */
  private static final long MAX_MILLISECOND_CLOCK_ERROR_MS = 30 * 86_400_000L;

  /** Any other clock counts as stopped up to the elapsed time divided by this, within bounds. */
  private static final long STOPPED_RATE_DIVISOR = 512;

  private static final long MIN_STOPPED_STEP_MS = 8;
  private static final long MAX_STOPPED_STEP_MS = 64;

  /** A multiple of this is a tick of a stopped clock, rather than its restart. */
  private static final long TICK_UNIT_MS = 5_000;

  private static final long[] COARSE_TICKS_MS = {10_000, 60_000};

  /** The longest tick that a clock can learn. One of up to {@link #RECOVERED_LAG_MS} is jitter. */
  static final long MAX_TICK_MS = (1 << 20) - 1;

  long baselineMs;

  /** How far the baseline has recently fallen. It decays at the steady rate. */
  long fallMs;

  /**
   * The reference event: the newest one if it was current, and otherwise the first one since which
   * the offset has been steady. It is never backfill.
   */
  long referenceTimeMs;

  long referenceTimestampMs;
  Rate rate = Rate.UNKNOWN;

  /** With {@link Rate#COARSE}, the greatest common divisor of the steps; otherwise 0. */
  long tickMs;

  /** That of the batch's log entry. An entry of version 2 keeps its old outcomes. */
  int formatVersion;

  /** Whether a timestamp has decreased since the last current event. No delay causes that. */
  boolean setBack;

  /** Whether the newest event, apart from backfill, was not current. */
  boolean delayed;

  private long timeMs;
  private long wallClockMs;
  private long timestampMs;
  private boolean numbered;

  void setTime(long timeMs, long wallClockMs) {
    this.timeMs = timeMs;
    this.wallClockMs = wallClockMs;
  }

  /**
   * Records a newest event that is not backfill, and sets {@link #delayed}.
   *
   * @param stepMs {@code timestampMs} minus that of the previous newest event, even of backfill
   */
  void recordEvent(long timestampMs, long stepMs, boolean numbered) {
    this.timestampMs = timestampMs;
    this.numbered = numbered;
    boolean current = true;
    if (baselineMs == NO_BASELINE) {
      adoptOffset();
      rate = !numbered || isNearWallClock(MAX_AGE_MS) ? Rate.RUNNING : Rate.UNKNOWN;
    } else {
      if (isCorrected()) {
        adoptOffset();
      } else {
        current = delayed ? updateDelayedClock(stepMs) : updateCurrentClock(stepMs);
      }
      updateRate(stepMs);
    }
    if (current || !delayed || !(keepsReference() || ticksAfterStepBack(tickMs))) {
      referenceTimeMs = timeMs;
      referenceTimestampMs = timestampMs;
    }
    setBack &= !current;
    delayed = !current || (!numbered && timestampMs < wallClockMs - MAX_AGE_MS);
  }

  /** Returns whether a fast clock has stepped back to the wall clock, which no delay causes. */
  private boolean isCorrected() {
    return formatVersion > 2
        && (setBack || getAdvanceMs() < 0)
        && getLagMs() > MAX_LAG_MS
        && isNearWallClock(MAX_LAG_MS);
  }

  /** Returns whether the event after a current one is current. */
  private boolean updateCurrentClock(long stepMs) {
    long elapsedMs = getElapsedMs();
    long steadyChangeMs = elapsedMs / STEADY_RATE_DIVISOR;
    long referenceLagMs = getReferenceLagMs();
    detectStepBack();
    // A clock that is set forward lowers the offset once, and a backlog with every event.
    long maxFallMs = Math.max(MAX_LAG_MS, computeTickMs(stepMs) + RECOVERED_LAG_MS);
    if (fallMs > maxFallMs && getLagMs() >= -steadyChangeMs) {
      fallMs = 0;
    }
    boolean keepsFalling = fallMs > maxFallMs;
    lowerBaseline();
    fallMs = Math.max(0, fallMs - steadyChangeMs);
    if (fallMs > maxFallMs) {
      return timestampMs >= wallClockMs
          || (!keepsFalling
              && (elapsedMs >= MIN_REPORT_INTERVAL_MS || referenceLagMs > MAX_LAG_MS));
    }
    if (getLagMs() <= MAX_LAG_MS) {
      if (setBack) {
        // That part of the lag is no delay, so jitter must not take it over the limit later.
        baselineMs += Math.min(getLagMs(), -getAdvanceMs());
      }
      baselineMs += computeUpwardDriftMs(getLagMs(), elapsedMs - getAdvanceMs(), elapsedMs);
      return true;
    }
    // The baseline stays, because a coarse clock returns to it with its next tick. One short step
    // does not show that a running clock has stopped, because a backlog can start with it.
    boolean missedTick = rate == Rate.COARSE && elapsedMs > MAX_LAG_MS;
    return (rate != Rate.RUNNING && !missedTick && isStoppedStep(stepMs))
        || isShortCounterGap(stepMs)
        || isWithinCoarseTick(stepMs);
  }

  /** Returns whether the event after a delayed one is current. */
  private boolean updateDelayedClock(long stepMs) {
    detectStepBack();
    lowerBaseline();
    if (getLagMs() <= RECOVERED_LAG_MS && fallMs - getLagMs() <= MAX_LAG_MS) {
      return true;
    }
    if ((rate != Rate.RUNNING || stepMs == 0) && isWithinCoarseTick(stepMs)) {
      fallMs = 0;
      return true;
    }
    if (isSteady()
        || isStillStopped(stepMs)
        || (getElapsedMs() >= LONG_STEADY_DURATION_MS
            && ticksAfterStepBack(computeTickMs(stepMs)))) {
      fallMs = 0;
      if (getLagMs() > MAX_LAG_MS) {
        adoptOffset();
      }
      return true;
    }
    return false;
  }

  /** A step back either returns from timestamps that were too high, or sets the clock back. */
  private void detectStepBack() {
    if (getAdvanceMs() < 0) {
      long returnMs = Math.clamp(getLagMs(), 0, fallMs);
      setBack |= getAdvanceMs() < -fallMs;
      baselineMs += returnMs;
      fallMs -= returnMs;
    }
  }

  private void lowerBaseline() {
    long lagMs = getLagMs();
    if (lagMs < 0) {
      baselineMs += lagMs;
      fallMs = isNearWallClock(RECOVERED_LAG_MS) ? 0 : Math.max(0, fallMs - lagMs);
    }
  }

  private void adoptOffset() {
    baselineMs = timeMs - timestampMs;
    fallMs = 0;
  }

  /** Returns {@link #tickMs} after a step of {@code stepMs}. */
  private long computeTickMs(long stepMs) {
    if (formatVersion < 3 || !numbered || !hasStoodStill()) {
      return 0;
    }
    long divisorMs = tickMs;
    for (long remainderMs = Math.abs(stepMs); remainderMs != 0; ) {
      long nextRemainderMs = divisorMs % remainderMs;
      divisorMs = remainderMs;
      remainderMs = nextRemainderMs;
    }
    return divisorMs > RECOVERED_LAG_MS && divisorMs <= MAX_TICK_MS ? divisorMs : 0;
  }

  private boolean hasStoodStill() {
    return rate == Rate.STOPPED || rate == Rate.COARSE;
  }

  private void updateRate(long stepMs) {
    tickMs = computeTickMs(stepMs);
    rate = rate == Rate.COARSE ? Rate.RUNNING : rate;
    if (tickMs > 0) {
      rate = Rate.COARSE;
    } else if (isStoppedStep(stepMs)) {
      rate = getElapsedMs() >= MIN_REPORT_INTERVAL_MS ? Rate.STOPPED : rate;
    } else if (stepMs > getElapsedMs() / STEADY_RATE_DIVISOR
        && (rate != Rate.STOPPED || stepMs % TICK_UNIT_MS != 0)) {
      rate = Rate.RUNNING;
    }
  }

  /**
   * Returns how far the baseline follows a current event whose offset has risen by {@code riseMs}.
   * It keeps up with half the steady rate, and does not move while the offset rises faster than
   * that rate, as in a growing backlog.
   */
  static long computeUpwardDriftMs(long lagMs, long riseMs, long elapsedMs) {
    long maxDriftMs = elapsedMs / STEADY_RATE_DIVISOR - Math.max(0, riseMs);
    return Math.max(0, Math.min(lagMs - MAX_JITTER_MS, maxDriftMs));
  }

  /** Returns whether a clock with {@link Rate#STOPPED} can advance by {@code stepMs}. */
  private boolean isStoppedStep(long stepMs) {
    long maxStepMs =
        isNearWallClock(MAX_MILLISECOND_CLOCK_ERROR_MS)
            ? 0
            : Math.min(
                MIN_STOPPED_STEP_MS + getElapsedMs() / STOPPED_RATE_DIVISOR, MAX_STOPPED_STEP_MS);
    return numbered && stepMs >= 0 && stepMs <= maxStepMs;
  }

  /**
   * Returns whether a clock that counts events has skipped some, within {@link #MAX_LAG_MS} of a
   * current event. The lag of such a clock grows without any delay.
   */
  private boolean isShortCounterGap(long stepMs) {
    return rate == Rate.STOPPED
        && numbered
        && !isNearWallClock(MAX_MILLISECOND_CLOCK_ERROR_MS)
        && getElapsedMs() <= MAX_LAG_MS
        && stepMs > 0
        && stepMs <= Math.min(getElapsedMs() / STEADY_RATE_DIVISOR, MAX_STOPPED_STEP_MS);
  }

  /** Returns whether a clock counts in long ticks, and can still be in the tick that it shows. */
  private boolean isWithinCoarseTick(long stepMs) {
    for (long commonTickMs : COARSE_TICKS_MS) {
      if (timestampMs % commonTickMs == 0 && isWithinTick(stepMs, commonTickMs)) {
        return true;
      }
    }
    return tickMs > 0 && isWithinTick(stepMs, tickMs);
  }

  private boolean isWithinTick(long stepMs, long lengthMs) {
    return numbered
        && stepMs % lengthMs == 0
        && Math.max(getLagMs(), fallMs) < lengthMs + RECOVERED_LAG_MS;
  }

  private boolean isSteady() {
    long elapsedMs = getElapsedMs();
    boolean mayBeDelay = getLagMs() > MAX_LAG_MS && !setBack;
    return elapsedMs >= (mayBeDelay ? LONG_STEADY_DURATION_MS : SHORT_STEADY_DURATION_MS)
        && Math.abs(getAdvanceMs() - elapsedMs) <= computeToleranceMs(elapsedMs);
  }

  /**
   * Returns whether a coarse clock that was set back has since kept pace, to within one tick of
   * {@code lengthMs}. Its offset varies by that much, so it may never be steady.
   */
  private boolean ticksAfterStepBack(long lengthMs) {
    return setBack
        && lengthMs <= MAX_AGE_MS
        && Math.abs(getAdvanceMs() - getElapsedMs()) < lengthMs;
  }

  /** The backlog of a coarse clock also repeats timestamps, so a repeated one must last. */
  private boolean isStillStopped(long stepMs) {
    if (!hasStoodStill() || !isStoppedStep(getAdvanceMs())) {
      return false;
    }
    if (stepMs > 0) {
      return getElapsedMs() >= MIN_REPORT_INTERVAL_MS;
    }
    return getElapsedMs()
        >= (timestampMs % TICK_UNIT_MS == 0 ? LONG_STEADY_DURATION_MS : SHORT_STEADY_DURATION_MS);
  }

  /**
   * Returns whether a later event can still be steady relative to the reference event. A rise of
   * the offset can be one event's delay, but a fall shows that the reference itself was delayed. An
   * early fall gets half the tolerance, because jitter could otherwise add the rest and restart the
   * wait just before its end.
   */
  private boolean keepsReference() {
    long elapsedMs = getElapsedMs();
    long riseMs = elapsedMs - getAdvanceMs();
    long toleranceMs = computeToleranceMs(Math.max(elapsedMs, LONG_STEADY_DURATION_MS));
    return riseMs >= (elapsedMs <= RECOVERED_LAG_MS ? -toleranceMs / 2 : -toleranceMs)
        && (riseMs <= RECOVERED_LAG_MS || isStoppedStep(getAdvanceMs()));
  }

  private static long computeToleranceMs(long elapsedMs) {
    return Math.min(elapsedMs / STEADY_RATE_DIVISOR, RECOVERED_LAG_MS);
  }

  private boolean isNearWallClock(long maxErrorMs) {
    return Math.abs(wallClockMs - timestampMs) <= maxErrorMs;
  }

  private long getLagMs() {
    return timeMs - timestampMs - baselineMs;
  }

  long getReferenceLagMs() {
    return referenceTimeMs - referenceTimestampMs - baselineMs;
  }

  /** Returns the owner time since the reference event. */
  private long getElapsedMs() {
    return timeMs - referenceTimeMs;
  }

  /** Returns the change of the timestamp since the reference event. */
  private long getAdvanceMs() {
    return timestampMs - referenceTimestampMs;
  }
}
