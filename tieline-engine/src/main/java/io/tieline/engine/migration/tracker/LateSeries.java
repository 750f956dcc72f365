package io.tieline.engine.migration.tracker;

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

  /** A gateway that posts at another interval than its meter's is off by up to a third. */
  static final int PACE_TOLERANCE_PERCENT = 40;

  /** The tolerance without batching. A used counter is most likely a resend, and gets no more. */
  static final int JITTER_TOLERANCE_PERCENT = 25;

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

  /** The first events of the bursts have a constant delay if a gateway posts periodically. */
  private final PaceCounter firstEvents = new PaceCounter();

  /** The last ones have it at any posting times, but are known only when the next burst starts. */
  private final PaceCounter lastEvents = new PaceCounter();

  /** The latest event of the latest burst. */
  private long burstEndSequence;

  private long burstEndTimestampMs;

  /** The step before the latest burst; in a current series, the shorter of the last two. */
  private long intervalMs;

  private SequenceOutcome lastOutcome = SequenceOutcome.NEWEST;
  private long lastSequence;
  private long lastWallClockMs;

  /** Returns the {@code gapMs} of a step between timestamps. */
  static long convertToGapMs(long stepMs, long usualStepMs) {
    return hasRoomForEvent(stepMs, usualStepMs) ? KNOWN_GAP : stepMs;
  }

  void clear() {
    shownTimestampMs = NO_TIMESTAMP;
    formerFirstSequence = 0;
    hasLaterBackfill = false;
    differentCount = 0;
    firstEvents.clear();
    lastEvents.clear();
    burstEndSequence = 0;
    burstEndTimestampMs = 0;
    intervalMs = 0;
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
    if (!isCurrent() && Math.abs(wallClockMs - firstEvents.wallClockMs) > MAX_BURST_MS) {
      long stepMs = estimateIntervalMs(sequence, timestampMs);
      boolean inGap = hasRoomForEvent(gapMs, stepMs);
      intervalMs = Math.min(intervalMs, stepMs);
      lastEvents.addSample(
          burstEndSequence,
          burstEndTimestampMs,
          firstEvents.wallClockMs,
          inGap,
          intervalMs,
          tolerancePercent);
      firstEvents.addSample(
          sequence, timestampMs, wallClockMs, inGap, intervalMs, tolerancePercent);
      intervalMs = isCurrent() ? intervalMs : stepMs;
    }
    burstEndSequence = sequence;
    burstEndTimestampMs = timestampMs;
    return isCurrent() && !hasRoomForEvent(gapMs, intervalMs);
  }

  private static boolean hasRoomForEvent(long gapMs, long intervalMs) {
    return gapMs - intervalMs > intervalMs / 2;
  }

  /** Returns the step from the nearest earlier event of the series, which may be a duplicate. */
  private long estimateIntervalMs(long sequence, long timestampMs) {
    long previousMs = Math.min(firstEvents.timestampMs, timestampMs);
    if (burstEndTimestampMs < timestampMs) {
      previousMs = Math.max(previousMs, burstEndTimestampMs);
    }
    if (sequence == timestampMs && lastSequence < sequence) {
      previousMs = Math.max(previousMs, lastSequence);
    }
    return timestampMs - previousMs;
  }

  boolean isCurrent() {
    return firstEvents.isCurrent() || lastEvents.isCurrent();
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
            || 4 * (wallClockMs - firstEvents.wallClockMs) < timestampMs - firstEvents.timestampMs;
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

  boolean endsWithExpiredEvent() {
    return lastOutcome == SequenceOutcome.EXPIRED;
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
    output.writeByte(differentCount << 1 | (hasLaterBackfill ? 1 : 0));
    output.writeVarLong(intervalMs);
    output
        .writeByte(lastOutcome.ordinal())
        .writeVarLong(lastSequence)
        .writeVarLong(lastWallClockMs);
    output.writeSignedVarLong(burstEndSequence - lastSequence);
    output.writeSignedVarLong(burstEndTimestampMs - burstEndSequence);
    firstEvents.encode(output, lastWallClockMs, burstEndSequence, burstEndTimestampMs);
    lastEvents.encode(output, lastWallClockMs, burstEndSequence, burstEndTimestampMs);
  }

  void decode(WireReader input) {
    shownTimestampMs = input.readVarLong() + NO_TIMESTAMP;
    formerFirstSequence = input.readVarLong();
    int countAndFlag = input.readByte();
    differentCount = countAndFlag >> 1;
    hasLaterBackfill = (countAndFlag & 1) != 0;
    intervalMs = input.readVarLong();
    lastOutcome = input.readEnum(OUTCOMES);
    lastSequence = input.readVarLong();
    lastWallClockMs = input.readVarLong();
    burstEndSequence = lastSequence + input.readSignedVarLong();
    burstEndTimestampMs = burstEndSequence + input.readSignedVarLong();
    firstEvents.decode(input, lastWallClockMs, burstEndSequence, burstEndTimestampMs);
    lastEvents.decode(input, lastWallClockMs, burstEndSequence, burstEndTimestampMs);
  }
}
