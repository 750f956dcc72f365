package io.tieline.engine.sequence;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/**
 * The events of one source that were acknowledged and not shown since its last shown one; a
 * reusable work area.
 *
 * <p>One such event can be late or a resend, or a current reading after its clock or counter has
 * stepped back. A series tells them apart: a backlog fills a gap, arrives faster than it was
 * measured, or arrives beside newer events, and current readings arrive at the pace of their
 * timestamps.
 */
final class LateSeries {
  static final long NO_TIMESTAMP = -1;

  /** Values of {@code gapMs}: no event is known to be missing at the sequence, or one is. */
  static final long NO_GAP = 0;

  static final long KNOWN_GAP = Long.MAX_VALUE;

  /** Events that arrive within this time are one burst, and say nothing about the pace. */
  static final long MAX_BURST_MS = 900;

  /** This many successive intervals at the pace of the timestamps are no coincidence. */
  private static final int CURRENT_INTERVAL_COUNT = 2;

  /** A gateway that posts at another interval than its meter's is off by up to a third. */
  static final int PACE_TOLERANCE_PERCENT = 40;

  /** A used counter with a fitting timestamp is most likely a resend, and needs a closer match. */
  static final int USED_COUNTER_TOLERANCE_PERCENT = 25;

  /** Events of a stopped clock that arrive more often than this are a backlog. */
  private static final long MIN_STOPPED_INTERVAL_MS = 700;

  /** The counter of a backlog or resend can skip readings that were lost or invalid. */
  private static final long MAX_SEQUENCE_STEP = 4;

  /** One event that differs from the saved one is a correction. This many are other data. */
  private static final int MAX_DIFFERENT_COUNT = 2;

  private static final SequenceOutcome[] OUTCOMES = SequenceOutcome.values();

  /** The timestamp of the shown event if that is not the head; otherwise {@link #NO_TIMESTAMP}. */
  long shownTimestampMs;

  /** The history's first sequence before the series went below it, or 0. */
  long formerFirstSequence;

  /** Whether backfill below the head has a later timestamp, which may follow a counter reset. */
  boolean hasLaterBackfill;

  /** The events since the last duplicate that provably differ from saved ones, up to a limit. */
  private int differentCount;

  /** The first event of the latest burst, and its arrival time, or 0. */
  private long burstWallClockMs;

  private long burstSequence;
  private long burstTimestampMs;
  private int pacedIntervalCount;

  /** The longest step without room for a reading, at the latest interval of the series. */
  private long maxGapMs;

  private SequenceOutcome lastOutcome = SequenceOutcome.NEWEST;
  private long lastSequence;
  private long lastWallClockMs;

  /** Returns the {@code gapMs} of a step between timestamps. */
  static long convertToGapMs(long stepMs, long usualStepMs) {
    return stepMs - usualStepMs > usualStepMs / 2 ? KNOWN_GAP : stepMs;
  }

  void clear() {
    shownTimestampMs = NO_TIMESTAMP;
    formerFirstSequence = 0;
    hasLaterBackfill = false;
    differentCount = 0;
    burstWallClockMs = 0;
    burstSequence = 0;
    burstTimestampMs = 0;
    pacedIntervalCount = 0;
    maxGapMs = 0;
    lastOutcome = SequenceOutcome.NEWEST;
    lastSequence = 0;
    lastWallClockMs = 0;
  }

  /**
   * Adds an event that may be current, and returns whether the series is the source's current one,
   * and the event can belong to it. A series stays current until the source shows an event.
   *
   * @param gapMs the duration of the step that the event splits. An event is no evidence if that
   *     has room for a missing reading.
   */
  boolean recordArrival(
      long sequence, long timestampMs, long gapMs, int tolerancePercent, long wallClockMs) {
    long elapsedMs = wallClockMs - burstWallClockMs;
    if (pacedIntervalCount < CURRENT_INTERVAL_COUNT && Math.abs(elapsedMs) > MAX_BURST_MS) {
      long advanceMs = timestampMs - burstTimestampMs;
      // The advance spans the whole previous burst, and so can exceed the gap of one reading.
      long intervalMs =
          sequence == timestampMs && lastSequence < sequence
              ? Math.min(advanceMs, sequence - lastSequence)
              : advanceMs;
      boolean paced =
          burstWallClockMs != 0
              && sequence > burstSequence
              && gapMs <= intervalMs + intervalMs / 2
              && (advanceMs == 0
                  ? sequence - burstSequence <= elapsedMs / MIN_STOPPED_INTERVAL_MS
                  : Math.abs(advanceMs - elapsedMs) <= elapsedMs * tolerancePercent / 100);
      maxGapMs = paced ? advanceMs + advanceMs / 2 : maxGapMs;
      // A retry of the burst neither continues nor ends the series.
      pacedIntervalCount =
          paced ? pacedIntervalCount + 1 : sequence == burstSequence ? pacedIntervalCount : 0;
      if (sequence != burstSequence || burstWallClockMs == 0) {
        burstWallClockMs = wallClockMs;
        burstSequence = sequence;
        burstTimestampMs = timestampMs;
      }
    }
    return isCurrent() && gapMs <= maxGapMs;
  }

  boolean isCurrent() {
    return pacedIntervalCount >= CURRENT_INTERVAL_COUNT;
  }

  /**
   * Records a duplicate, or else an event that is provably {@code different} from the saved one.
   */
  void recordComparison(boolean different, long sequence) {
    if (!different) {
      differentCount = 0;
    } else if (sequence != lastSequence) {
      differentCount = Math.min(differentCount + 1, MAX_DIFFERENT_COUNT);
    }
  }

  /** Returns whether an event follows rejected ones, of which several had other values. */
  boolean continuesDifferentEvents(long sequence, boolean numbered, long wallClockMs) {
    return differentCount == MAX_DIFFERENT_COUNT
        && followsLastEvent(sequence, numbered, wallClockMs);
  }

  void setLastEvent(SequenceOutcome outcome, long sequence, long wallClockMs) {
    lastOutcome = outcome;
    lastSequence = sequence;
    lastWallClockMs = wallClockMs;
  }

  /**
   * Returns whether an event directly follows a late one in its counter, and sooner than a current
   * one can.
   */
  boolean continuesBacklog(long sequence, long timestampMs, long wallClockMs) {
    boolean fast =
        isInBurst(wallClockMs)
            || 4 * (wallClockMs - burstWallClockMs) < timestampMs - burstTimestampMs;
    return lastOutcome == SequenceOutcome.LATE && isNear(sequence) && fast;
  }

  /** Returns whether an event follows a duplicate, in its counter or else in its burst. */
  boolean continuesResend(long sequence, boolean numbered, long wallClockMs) {
    return lastOutcome == SequenceOutcome.DUPLICATE
        && followsLastEvent(sequence, numbered, wallClockMs);
  }

  private boolean followsLastEvent(long sequence, boolean numbered, long wallClockMs) {
    return numbered ? isNear(sequence) : isInBurst(wallClockMs);
  }

  boolean continuesAcknowledgedBurst(long wallClockMs) {
    return (lastOutcome == SequenceOutcome.LATE || lastOutcome == SequenceOutcome.DUPLICATE)
        && isInBurst(wallClockMs);
  }

  private boolean isNear(long sequence) {
    return Math.abs(sequence - lastSequence) <= MAX_SEQUENCE_STEP;
  }

  private boolean isInBurst(long wallClockMs) {
    return Math.abs(wallClockMs - lastWallClockMs) <= MAX_BURST_MS;
  }

  void encode(WireWriter output) {
    output.writeVarLong(shownTimestampMs - NO_TIMESTAMP).writeVarLong(formerFirstSequence);
    output
        .writeByte(differentCount << 1 | (hasLaterBackfill ? 1 : 0))
        .writeVarLong(burstWallClockMs)
        .writeVarLong(burstSequence);
    output.writeVarLong(burstTimestampMs).writeByte(pacedIntervalCount).writeVarLong(maxGapMs);
    output
        .writeByte(lastOutcome.ordinal())
        .writeVarLong(lastSequence)
        .writeVarLong(lastWallClockMs);
  }

  void decode(WireReader input) {
    shownTimestampMs = input.readVarLong() + NO_TIMESTAMP;
    formerFirstSequence = input.readVarLong();
    int countAndFlag = input.readByte();
    differentCount = countAndFlag >> 1;
    hasLaterBackfill = (countAndFlag & 1) != 0;
    burstWallClockMs = input.readVarLong();
    burstSequence = input.readVarLong();
    burstTimestampMs = input.readVarLong();
    pacedIntervalCount = input.readByte();
    maxGapMs = input.readVarLong();
    lastOutcome = input.readEnum(OUTCOMES);
    lastSequence = input.readVarLong();
    lastWallClockMs = input.readVarLong();
  }
}
