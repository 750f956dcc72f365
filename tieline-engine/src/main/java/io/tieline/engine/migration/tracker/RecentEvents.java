package io.tieline.engine.migration.tracker;

import io.tieline.engine.migration.tracker.DigestTable.Match;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What a history's sequences and timestamps do not say of each source's recent events: the digests
 * of the saved and of the rejected ones, and the {@link LateSeries}. It answers questions about the
 * one event between {@link #startEvent} and {@link #finishEvent}.
 */
final class RecentEvents {
  static final int MAX_SAVED_DIGEST_COUNT = 1023;

  private static final int MAX_REJECTED_DIGEST_COUNT = 63;
  private static final int MAX_SERIES_BYTES = 256;

  /** These bits of a rejected digest are inverted for backfill, or else for a used identity. */
  private static final long BACKFILL_BIT = 1;

  private static final long USED_IDENTITY_BIT = 2;

  /** Longer than an abandoned attempt of a rejected event can be in transit. */
  private static final int REJECTION_RETENTION_MINUTES = 10;

  /** A retry follows its first attempt within this time. */
  private static final int MAX_RETRY_DELAY_MINUTES = 5;

  /** A clock with a larger error was never set, and returns to the same values after a restart. */
  private static final long MAX_SET_CLOCK_ERROR_MS = TimeUnit.DAYS.toMillis(365);

  private static final long DAYLIGHT_SAVING_STEP_MS = TimeUnit.HOURS.toMillis(1);

  /** A flag of a source: its shown event is not backfill. */
  private static final int SHOWS_UNDECLARED_EVENT = 1;

  /** A flag of a source: its last change of the active history continued the same clock. */
  private static final int HAS_ONE_CLOCK = 2;

  /** A flag of a source, which spares the common event a look-up of its series. */
  private static final int HAS_SERIES = 4;

  private static final int FLAG_BITS = 3;
  private static final int MINUTE_MASK = (1 << 18) - 1;

  /** The attribute of a list has the source's flags, and above them its shown event's minute. */
  private final DigestTable savedDigests = new DigestTable(MAX_SAVED_DIGEST_COUNT);

  /** The attribute of a list is the Unix minute of its last change. */
  private final DigestTable rejectedDigests = new DigestTable(MAX_REJECTED_DIGEST_COUNT);

  /** Not part of {@link #writeSource}, because its limit applies across sources. */
  final RetryDigests retryDigests = new RetryDigests();

  private final RecordStore seriesRecords = new RecordStore();

  /**
   * For a source whose counter was followed by a timestamp: the wall clock then, minus the time
   * that the counter's clock had reached. The counter's clock is behind by at most that.
   */
  private final RecordStore counterOffsets = new RecordStore();

  private final LateSeries series = new LateSeries();
  private final WireWriter encoded = new WireWriter();
  private boolean enabled;
  private long wallClockMs;
  private boolean backfill;

  /** The attribute that a shown event of the batch gives to its source. */
  private int headAttribute;

  private int handle;
  private long sequence;
  private long timestampMs;
  private long digest;
  private boolean repeatableTimestamp;
  private long headTimestampMs;
  private @Nullable Match match;

  @SuppressWarnings("NullAway.Init") // Set by startEvent.
  private EventEvidence evidence;

  void setExpectedHandleCount(int handleCount) {
    savedDigests.setExpectedHandleCount(handleCount);
    rejectedDigests.setExpectedHandleCount(handleCount);
    seriesRecords.setExpectedHandleCount(handleCount);
    counterOffsets.setExpectedHandleCount(handleCount);
  }

  void startBatch(long batchWallClockMs, boolean batchBackfill, int formatVersion) {
    wallClockMs = batchWallClockMs;
    backfill = batchBackfill;
    enabled = formatVersion > 2;
    retryDigests.startBatch(batchWallClockMs);
    headAttribute =
        (getMinute() & MINUTE_MASK) << FLAG_BITS | (backfill ? 0 : SHOWS_UNDECLARED_EVENT);
  }

  /**
   * Returns false for a batch of format version 1 or 2, which must not use or change this state.
   */
  boolean isEnabled() {
    return enabled;
  }

  Match findSavedDigest(int sourceHandle, long eventDigest) {
    return retryDigests.containsDigest(sourceHandle, eventDigest)
        ? Match.SAME
        : savedDigests.findDigest(sourceHandle, eventDigest);
  }

  /** See {@link DigestTable#coversKey}. */
  boolean coversKey(int sourceHandle, long eventDigest, long maxDistance) {
    return savedDigests.hasList(sourceHandle)
        && savedDigests.coversKey(sourceHandle, eventDigest, maxDistance);
  }

  /** Returns whether the source's events must be checked with {@link #wasRejected}. */
  boolean hasRejections(int sourceHandle) {
    return rejectedDigests.hasList(sourceHandle);
  }

  /**
   * Has the effect of {@link #startEvent} and {@link #finishEvent} for the next event in order. It
   * must not be backfill, and its source must have no rejections.
   */
  void addNextEvent(int sourceHandle, long eventDigest, long eventTimestampMs, long headMs) {
    boolean repeatable = isRepeatable(eventTimestampMs, headMs);
    int flags = savedDigests.addDigest(sourceHandle, eventDigest, repeatable);
    retryDigests.addDigest(sourceHandle, eventDigest);
    if ((flags & ~HAS_ONE_CLOCK) != headAttribute) {
      savedDigests.setAttribute(sourceHandle, (flags & HAS_ONE_CLOCK) | headAttribute);
      seriesRecords.resizeRecord(sourceHandle, 0);
    }
  }

  private boolean isRepeatable(long eventTimestampMs, long headMs) {
    return eventTimestampMs == headMs || wallClockMs - eventTimestampMs > MAX_SET_CLOCK_ERROR_MS;
  }

  void startEvent(
      int sourceHandle,
      long generation,
      long eventSequence,
      long eventTimestampMs,
      long headMs,
      EventEvidence eventEvidence) {
    handle = sourceHandle;
    sequence = eventSequence;
    timestampMs = eventTimestampMs;
    evidence = eventEvidence;
    digest = DigestTable.createDigest(generation, sequence, timestampMs, evidence.hashValues());
    repeatableTimestamp = isRepeatable(timestampMs, headMs);
    headTimestampMs = headMs;
    match = null;
    if (seriesRecords.getLength(handle) == 0) {
      series.clear();
    } else {
      series.decode(openRecord(seriesRecords, handle));
    }
  }

  private static WireReader openRecord(RecordStore records, int sourceHandle) {
    return new WireReader(
        records.getArray(sourceHandle),
        records.getOffset(sourceHandle),
        records.getLength(sourceHandle));
  }

  EventEvidence getEvidence() {
    return evidence;
  }

  /** Compares the event's timestamp and values with those of the saved event of its identity. */
  Match compareWithSaved() {
    if (match == null) {
      match = savedDigests.findDigest(handle, digest);
      if (match == Match.UNKNOWN
          && rejectedDigests.findDigest(handle, digest ^ USED_IDENTITY_BIT) == Match.SAME) {
        match = Match.DIFFERENT;
      }
    }
    return match;
  }

  /** Returns whether a digest proves that an event in an unknown step is saved. */
  boolean provesResend() {
    return enabled
        && (compareWithSaved() == Match.SAME || retryDigests.containsDigest(handle, digest));
  }

  /**
   * Returns whether the digests prove that an event in an unknown step of {@code history} is not
   * saved. Once the next reading is due, the event can be that one after a step back of the clock.
   */
  boolean provesLateEvent(History history) {
    return sequence == timestampMs
        && enabled
        && (backfill || estimateHeadAgeMs() < history.getMinUsualStepMs())
        && compareWithSaved() == Match.UNKNOWN
        && !wasRejected()
        && savedDigests.coversKey(handle, digest, history.getMaxUsualStepMs());
  }

  /** Returns whether an attempt with the same content and backfill flag was a conflict. */
  boolean wasRejected() {
    return enabled && rejectedDigests.findDigest(handle, getAttemptDigest()) == Match.SAME;
  }

  /** Notes that the event's timestamp proves it to differ from the saved event of its identity. */
  void markDifferent() {
    match = Match.DIFFERENT;
  }

  private long getAttemptDigest() {
    return digest ^ (match == Match.DIFFERENT ? USED_IDENTITY_BIT : backfill ? BACKFILL_BIT : 0);
  }

  /**
   * Call this for an event that would be acknowledged and not shown, unless it is a proven resend.
   * Returns whether its {@link LateSeries} shows that it is a current reading.
   */
  boolean recordLateArrival(long gapMs) {
    return recordLateArrival(gapMs, LateSeries.PACE_TOLERANCE_PERCENT);
  }

  boolean recordLateArrival(long gapMs, int tolerancePercent) {
    return enabled
        && !backfill
        && (series.recordArrival(sequence, timestampMs, gapMs, tolerancePercent, wallClockMs)
            || (gapMs != LateSeries.KNOWN_GAP && followsDaylightSavingStep()));
  }

  /**
   * Returns whether the event is the one that is due now, on a local clock whose daylight saving
   * time has ended. A delay rarely has just that length, so this needs no series.
   */
  private boolean followsDaylightSavingStep() {
    long stepMs = timestampMs + DAYLIGHT_SAVING_STEP_MS - headTimestampMs;
    long headAgeMs = estimateHeadAgeMs();
    return sequence == timestampMs
        && headAgeMs <= EventOrder.MAX_CURRENT_OFFSET_MS
        && Math.min(stepMs, headAgeMs) > LateSeries.MAX_BURST_MS
        && stepMs - headAgeMs <= LateSeries.MAX_BURST_MS
        && headAgeMs - stepMs <= EventOrder.CLOCK_TOLERANCE_MS
        && !series.continuesAcknowledgedBurst(wallClockMs);
  }

  /**
   * Returns whether the event is below all events that its history had before its series. {@code
   * firstSequence} is the history's first one now.
   */
  boolean recordPrecedence(long firstSequence) {
    if (enabled && sequence < firstSequence) {
      series.formerFirstSequence = Math.max(series.formerFirstSequence, firstSequence);
    }
    return precedesFormerFirstEvent();
  }

  boolean precedesFormerFirstEvent() {
    return enabled && sequence < series.formerFirstSequence;
  }

  boolean hasCurrentSeries() {
    return enabled && series.isCurrent();
  }

  boolean continuesBacklog() {
    return enabled && series.continuesBacklog(sequence, timestampMs, wallClockMs);
  }

  boolean continuesDifferentEvents() {
    return series.continuesDifferentEvents(sequence, sequence != timestampMs, wallClockMs);
  }

  /** Returns whether the source's previous event was expired, or it had a recent conflict. */
  boolean followsRejection() {
    return hasRejections(handle) || series.endsWithExpiredEvent();
  }

  boolean continuesResend() {
    return series.continuesResend(sequence, sequence != timestampMs, wallClockMs);
  }

  /**
   * Returns whether the source has just shown an event, and the digests of a history's first events
   * are kept. A restarted counter then has had no time to pass those unnoticed.
   */
  boolean excludesRestart(long generation, long firstSequence) {
    int ageMinutes = (getMinute() - (savedDigests.getAttribute(handle) >> FLAG_BITS)) & MINUTE_MASK;
    long firstDigest = DigestTable.createDigest(generation, firstSequence, 0, 0);
    return ageMinutes <= MAX_RETRY_DELAY_MINUTES && savedDigests.hasPinnedKey(handle, firstDigest);
  }

  /** Returns whether the head is backfill that is older than the shown event. */
  boolean hasHiddenHead() {
    return series.shownTimestampMs != LateSeries.NO_TIMESTAMP;
  }

  /**
   * Returns whether backfill since the shown event has put sequences and timestamps out of order.
   */
  boolean hasDisorderedBackfill() {
    return hasHiddenHead() || series.hasLaterBackfill;
  }

  boolean hasOneClock() {
    return enabled && (savedDigests.getAttribute(handle) & HAS_ONE_CLOCK) != 0;
  }

  /** Returns whether the source's clock shows the event's timestamp now, within a tolerance. */
  boolean isOnSourceClock(long toleranceMs) {
    long clockMs = evidence.estimateClockMs();
    return clockMs != EventEvidence.UNKNOWN_CLOCK && Math.abs(timestampMs - clockMs) <= toleranceMs;
  }

  /** Returns the time since the head was measured; {@link Long#MAX_VALUE} if that is unknown. */
  long estimateHeadAgeMs() {
    long clockMs = enabled ? evidence.estimateClockMs() : EventEvidence.UNKNOWN_CLOCK;
    return clockMs == EventEvidence.UNKNOWN_CLOCK ? Long.MAX_VALUE : clockMs - headTimestampMs;
  }

  /**
   * Returns whether the clock of the source's inactive counter showed {@code counterClockMs} before
   * the head was measured.
   */
  boolean precedesHead(long counterClockMs) {
    return enabled
        && counterOffsets.getLength(handle) > 0
        && wallClockMs - counterClockMs - readCounterOffsetMs(handle)
            > Math.max(0, estimateHeadAgeMs());
  }

  private long readCounterOffsetMs(int sourceHandle) {
    return openRecord(counterOffsets, sourceHandle).readSignedVarLong();
  }

  private void writeCounterOffsetMs(int sourceHandle, long offsetMs) {
    encoded.reset().writeSignedVarLong(offsetMs);
    counterOffsets.writeRecord(sourceHandle, encoded.getArray(), 0, encoded.getLength());
  }

  /**
   * Like {@link #finishEvent}, for an event that became the head. Returns its outcome.
   *
   * @param formerRangeMinMs the lowest timestamp in the former head's range
   */
  SequenceOutcome finishHead(boolean newGeneration, long formerSequence, long formerRangeMinMs) {
    int flags = savedDigests.getAttribute(handle);
    long shownMs = hasHiddenHead() ? series.shownTimestampMs : headTimestampMs;
    if (newGeneration) {
      savedDigests.shortenList(handle);
      counterOffsets.resizeRecord(handle, 0);
    } else if (backfill
        && timestampMs < shownMs
        && (flags & SHOWS_UNDECLARED_EVENT) != 0
        && !startsBacklog(formerSequence, formerRangeMinMs)) {
      // The event may precede a counter reset that the history does not show.
      series.shownTimestampMs = shownMs;
      finishEvent(SequenceOutcome.LATE);
      return SequenceOutcome.LATE;
    }
    if (History.isInTimeDomain(sequence) != History.isInTimeDomain(formerSequence)) {
      boolean oneClock =
          evidence.isClockSetBack()
              ? Math.abs(timestampMs - headTimestampMs) <= EventOrder.MAX_CURRENT_OFFSET_MS
              : isOnSourceClock(EventOrder.MAX_CURRENT_OFFSET_MS);
      flags = oneClock ? HAS_ONE_CLOCK : 0;
      if (sequence == timestampMs && headTimestampMs > 0 && !newGeneration) {
        // In a longer silence, the counter's clock may have stood still.
        long headAgeMs = estimateHeadAgeMs();
        long advanceMs = headAgeMs <= EventOrder.CLOCK_TOLERANCE_MS ? Math.max(0, headAgeMs) : 0;
        writeCounterOffsetMs(handle, wallClockMs - headTimestampMs - advanceMs);
      } else {
        counterOffsets.resizeRecord(handle, 0);
      }
    }
    addSavedDigest(digest);
    savedDigests.setAttribute(handle, (flags & HAS_ONE_CLOCK) | headAttribute);
    seriesRecords.resizeRecord(handle, 0);
    if (getMinute() - rejectedDigests.getAttribute(handle) > REJECTION_RETENTION_MINUTES) {
      rejectedDigests.removeList(handle);
    }
    return SequenceOutcome.NEWEST;
  }

  /**
   * Returns whether the event directly follows a shown head. An event from before a counter reset
   * would precede the head's range, and arrive while the source reports.
   */
  private boolean startsBacklog(long headSequence, long rangeMinMs) {
    return !hasHiddenHead()
        && sequence == headSequence + 1
        && (timestampMs >= rangeMinMs || estimateHeadAgeMs() > EventOrder.CLOCK_TOLERANCE_MS);
  }

  /** Records the {@code outcome} of an event that is not shown. */
  void finishEvent(SequenceOutcome outcome) {
    if (outcome == SequenceOutcome.LATE) {
      addSavedDigest(digest | DigestTable.LATE_BIT);
      series.hasLaterBackfill |= backfill && timestampMs > headTimestampMs;
    } else if (outcome == SequenceOutcome.EXPIRED) {
      recordLateArrival(LateSeries.NO_GAP);
    } else if (outcome == SequenceOutcome.CONFLICT && !wasRejected()) {
      rejectedDigests.addDigest(handle, getAttemptDigest(), true);
      rejectedDigests.setAttribute(handle, getMinute());
    }
    if (outcome == SequenceOutcome.DUPLICATE || match == Match.DIFFERENT) {
      series.recordComparison(match == Match.DIFFERENT, sequence);
    }
    // An undeclared event after backfill is more likely current than a part of that backlog.
    if (!backfill || outcome != SequenceOutcome.LATE) {
      series.setLastEvent(outcome, sequence, wallClockMs);
    }
    savedDigests.setAttribute(handle, savedDigests.getAttribute(handle) | HAS_SERIES);
    series.encode(encoded.reset());
    seriesRecords.writeRecord(handle, encoded.getArray(), 0, encoded.getLength());
  }

  private void addSavedDigest(long listedDigest) {
    savedDigests.addDigest(handle, listedDigest, repeatableTimestamp || hasRejections(handle));
    retryDigests.addDigest(handle, digest);
  }

  private int getMinute() {
    return (int) TimeUnit.MILLISECONDS.toMinutes(wallClockMs);
  }

  boolean hasSource(int sourceHandle) {
    return savedDigests.hasList(sourceHandle)
        || rejectedDigests.hasList(sourceHandle)
        || seriesRecords.getLength(sourceHandle) > 0;
  }

  void removeSource(int sourceHandle) {
    savedDigests.removeList(sourceHandle);
    retryDigests.removeSource(sourceHandle);
    rejectedDigests.removeList(sourceHandle);
    counterOffsets.resizeRecord(sourceHandle, 0);
    seriesRecords.resizeRecord(sourceHandle, 0);
  }

  void writeSource(int sourceHandle, WireWriter output) {
    savedDigests.writeList(sourceHandle, output);
    rejectedDigests.writeList(sourceHandle, output);
    int length = seriesRecords.getLength(sourceHandle);
    boolean hasCounterOffset = counterOffsets.getLength(sourceHandle) > 0;
    output.writeVarLong(length + (hasCounterOffset ? MAX_SERIES_BYTES : 0));
    if (hasCounterOffset) {
      output.writeSignedVarLong(readCounterOffsetMs(sourceHandle));
    }
    if (length > 0) {
      output.writeRaw(
          seriesRecords.getArray(sourceHandle), seriesRecords.getOffset(sourceHandle), length);
    }
  }

  /** {@code sourceHandle} must have no state. */
  void readSource(int sourceHandle, WireReader input) {
    savedDigests.readList(sourceHandle, input);
    rejectedDigests.readList(sourceHandle, input);
    int length = input.readIndex(2L * MAX_SERIES_BYTES);
    if (length >= MAX_SERIES_BYTES) {
      length -= MAX_SERIES_BYTES;
      writeCounterOffsetMs(sourceHandle, input.readSignedVarLong());
    }
    seriesRecords.writeRecord(sourceHandle, input.getArray(), input.skipBytes(length), length);
  }

  long countMinHeapBytes() {
    return savedDigests.countMinHeapBytes() + rejectedDigests.countMinHeapBytes();
  }
}
