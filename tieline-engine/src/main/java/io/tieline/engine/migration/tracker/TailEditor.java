package io.tieline.engine.migration.tracker;

import static io.tieline.engine.migration.tracker.SummaryTable.WINDOW_BITS;
import static io.tieline.engine.migration.tracker.SummaryTable.WINDOW_MASK;
import static io.tieline.engine.migration.tracker.TailTable.CONTROL;
import static io.tieline.engine.migration.tracker.TailTable.GENERATION;
import static io.tieline.engine.migration.tracker.TailTable.HEAD_TIMESTAMP_MS;

import org.jspecify.annotations.Nullable;

/**
 * Decides the events near a source's head without decoding its history: the next one, one that
 * follows a few skipped readings, and recent late events and duplicates. It edits the tail in the
 * form that {@link TailTable} stores, and gives the outcomes that {@link HistoryEditor} would.
 */
final class TailEditor {
  private static final int OLDEST_INDEX = StepRings.STEP_COUNT - 1;

  /** An inexact run is judged again at this interval, at a time that varies by handle. */
  private static final int REVIEW_INTERVAL_MS = 1 << 22;

  /** One short step in 2 to the power of this ends a series; see {@link #canLeaveRing}. */
  private static final int DEFERRAL_BITS = 3;

  private static final int HASH_MULTIPLIER = 0x9E3779B9;

  private final SummaryTable summaries;
  private final StepRings rings;
  private final PageList pages;
  private final RecentEvents recent;
  private long wallClockMs;
  private boolean allDelayed;

  TailEditor(SummaryTable summaries, StepRings rings, PageList pages, RecentEvents recent) {
    this.summaries = summaries;
    this.rings = rings;
    this.pages = pages;
    this.recent = recent;
  }

  /** With {@code batchDelayed}, every event counts as delayed, and so keeps its steps exact. */
  void startBatch(long batchWallClockMs, boolean batchDelayed) {
    wallClockMs = batchWallClockMs;
    allDelayed = batchDelayed;
  }

  boolean isNextEvent(
      long[] row, int offset, int handle, long generation, long sequence, long timestampMs) {
    long control = row[offset + CONTROL];
    long headMs = row[offset + HEAD_TIMESTAMP_MS];
    if (generation != row[offset + GENERATION]) {
      return false;
    }
    if (sequence == control) {
      // The boundaries of the domains are multiples of 2^32, and so is the control of a new source.
      long stepMs = timestampMs - headMs;
      return (int) sequence != 0 && stepMs >= 0 && stepMs <= TimestampBounds.MAX_STEP_MS;
    }
    return control < 0
        && sequence == timestampMs
        && canEnterRing(handle, control, headMs, timestampMs)
        && canLeaveRing(handle, control, headMs);
  }

  /**
   * Returns whether the ring's oldest step can join the run. A short step makes the ring be judged.
   * In a series of similar ones, which hides no gap, that happens at a pseudorandom one, so that a
   * fleet that shortens its interval is not judged in a single cycle.
   */
  private boolean canLeaveRing(int handle, long control, long headMs) {
    int stepMs = rings.getStep(handle, OLDEST_INDEX);
    int minStepMs = RingControl.getMinRunStep(control);
    return RingControl.acceptsStep(control, stepMs)
        || (Math.max(stepMs, rings.getStep(handle, OLDEST_INDEX - 1)) < minStepMs
            && !RingControl.hasExactRun(control)
            && 2 * stepMs < 3 * rings.findShortestOldStep(handle)
            && (((int) headMs + handle) * HASH_MULTIPLIER) >>> (Integer.SIZE - DEFERRAL_BITS) != 0);
  }

  private boolean canEnterRing(int handle, long control, long headMs, long timestampMs) {
    long stepMs = timestampMs - headMs;
    int maxStepMs = RingControl.getMaxRingStep(control);
    int sinceReviewMs = ((int) timestampMs + handle * HASH_MULTIPLIER) & (REVIEW_INTERVAL_MS - 1);
    return stepMs > 0
        && stepMs <= maxStepMs
        && (timestampMs ^ headMs) < History.MIN_TIME_SEQUENCE
        && ((stepMs <= sinceReviewMs && !isDelayed(control, timestampMs, maxStepMs))
            || RingControl.hasExactRun(control));
  }

  private boolean isDelayed(long control, long timestampMs, int maxRingStepMs) {
    return allDelayed
        || RingControl.isDelayed(
            timestampMs - wallClockMs, RingControl.getClockOffset(control), maxRingStepMs);
  }

  /** The usual step of a sample may be unknown, so {@code stepMs} serves instead. */
  private boolean isDelayedInSample(long control, long timestampMs, int stepMs) {
    return RingControl.isSample(control)
        && isDelayed(control, timestampMs, RingControl.computeMaxRingStep(stepMs));
  }

  void recordNextEvent(long[] row, int offset, int handle, long timestampMs) {
    long control = row[offset + CONTROL];
    if (control >= 0) {
      row[offset + CONTROL] = control + 1;
    } else {
      int stepMs = (int) (timestampMs - row[offset + HEAD_TIMESTAMP_MS]);
      if (isDelayedInSample(control, timestampMs, stepMs)) {
        row[offset + CONTROL] = control | RingControl.DELAYED_SAMPLE;
      }
      rings.pushStep(handle, stepMs);
    }
    row[offset + HEAD_TIMESTAMP_MS] = timestampMs;
  }

  /**
   * Classifies and records an event that failed {@link #isNextEvent}. Returns null, and changes
   * nothing, if the tail does not decide it.
   */
  @Nullable SequenceOutcome recordNearHead(
      long[] row, int offset, int handle, long generation, long sequence, long timestampMs) {
    long headSequence = TailTable.getHeadSequence(row, offset);
    if (generation != row[offset + GENERATION]) {
      return null;
    }
    if (sequence == headSequence) {
      return timestampMs == row[offset + HEAD_TIMESTAMP_MS] ? confirmDuplicate() : null;
    }
    boolean hasRing = row[offset + CONTROL] < 0;
    if (hasRing != (sequence == timestampMs)
        || !summaries.hasFlag(handle, SummaryTable.CONSISTENT)) {
      return null;
    }
    if (sequence > headSequence) {
      boolean recorded =
          hasRing
              ? appendTimestamp(row, offset, handle, timestampMs)
              : appendCounter(row, offset, handle, sequence, timestampMs);
      return recorded ? SequenceOutcome.NEWEST : null;
    }
    long headMs = row[offset + HEAD_TIMESTAMP_MS];
    if (sequence <= Math.max(summaries.getTailStart(handle), summaries.getRangeFirst(handle))
        || timestampMs < summaries.getRangeMinMs(handle)
        || timestampMs > headMs
        || recent.precedesFormerFirstEvent()) {
      return null;
    }
    return hasRing
        ? recordInRing(handle, row[offset + CONTROL], headMs, timestampMs)
        : recordInGapWindow(handle, sequence);
  }

  /** Returns null unless the event's digest proves that it is the saved one. */
  private @Nullable SequenceOutcome confirmDuplicate() {
    return !recent.isEnabled() || recent.compareWithSaved() == DigestTable.Match.SAME
        ? SequenceOutcome.DUPLICATE
        : null;
  }

  /** Returns false if the skipped sequences do not fit in the gap window. */
  private boolean appendCounter(
      long[] row, int offset, int handle, long sequence, long timestampMs) {
    long firstSkipped = row[offset + CONTROL];
    long stepMs = timestampMs - row[offset + HEAD_TIMESTAMP_MS];
    long tailStart = summaries.getTailStart(handle);
    long window = summaries.getGapWindow(handle);
    long distance = window == 0 ? firstSkipped - tailStart : window >>> WINDOW_BITS;
    long windowStart = tailStart + distance;
    if (stepMs < 0
        || stepMs >= Math.min(TimestampBounds.MAX_STEP_MS, GapRetention.LONG_GAP_MS)
        || sequence == firstSkipped
        || sequence - windowStart > WINDOW_BITS
        || distance > SummaryTable.MAX_WINDOW_DISTANCE
        || History.isInTimeDomain(sequence) != History.isInTimeDomain(firstSkipped - 1)) {
      return false;
    }
    long skippedBits = (1L << (sequence - windowStart)) - (1L << (firstSkipped - windowStart));
    summaries.setGapWindow(handle, distance << WINDOW_BITS | window | skippedBits);
    row[offset + CONTROL] = sequence + 1;
    row[offset + HEAD_TIMESTAMP_MS] = timestampMs;
    return true;
  }

  private @Nullable SequenceOutcome recordInGapWindow(int handle, long sequence) {
    long window = summaries.getGapWindow(handle);
    long distance = window >>> WINDOW_BITS;
    long bitIndex = sequence - summaries.getTailStart(handle) - distance;
    if (bitIndex < 0 || bitIndex >= WINDOW_BITS || (window >>> bitIndex & 1) == 0) {
      return confirmDuplicate();
    }
    // An event in a gap is never part of a current series, but it can start a backlog.
    recent.recordLateArrival(LateSeries.KNOWN_GAP);
    long bitmap = (window & WINDOW_MASK) - (1L << bitIndex);
    int shift = Long.numberOfTrailingZeros(bitmap);
    summaries.setGapWindow(
        handle, bitmap == 0 ? 0 : (distance + shift) << WINDOW_BITS | bitmap >>> shift);
    return SequenceOutcome.LATE;
  }

  private boolean appendTimestamp(long[] row, int offset, int handle, long timestampMs) {
    long control = row[offset + CONTROL];
    long headMs = row[offset + HEAD_TIMESTAMP_MS];
    if (!canEnterRing(handle, control, headMs, timestampMs)
        || !releaseOldestStep(handle, control, headMs)) {
      return false;
    }
    recordNextEvent(row, offset, handle, timestampMs);
    return true;
  }

  private @Nullable SequenceOutcome recordInRing(
      int handle, long control, long headMs, long timestampMs) {
    long distanceMs = headMs - timestampMs;
    for (int index = 0; index < OLDEST_INDEX; index++) {
      int stepMs = rings.getStep(handle, index);
      if (stepMs == StepRings.SENTINEL) {
        return null;
      }
      if (distanceMs == stepMs) {
        return confirmDuplicate();
      }
      if (distanceMs < stepMs) {
        if (headMs - wallClockMs > EventOrder.MAX_HEAD_LEAD_MS
            || isDelayed(control, timestampMs, RingControl.getMaxRingStep(control))
            || isDelayedInSample(control, timestampMs, stepMs)
            || (recent.isEnabled() && summaries.getUsualStepMs(handle) == 0)
            || recent.recordLateArrival(
                LateSeries.convertToGapMs(stepMs, summaries.getUsualStepMs(handle)))
            || !releaseOldestStep(handle, control, headMs)) {
          return null;
        }
        rings.splitStep(handle, index, distanceMs);
        return SequenceOutcome.LATE;
      }
      distanceMs -= stepMs;
    }
    return null;
  }

  /**
   * Moves the ring's oldest step to the last page if it is a gap. The caller must discard that step
   * if the result is true. It is false if the ring has to be judged again, or the page is full.
   */
  private boolean releaseOldestStep(int handle, long control, long headMs) {
    int stepMs = rings.getStep(handle, OLDEST_INDEX);
    if (canLeaveRing(handle, control, headMs)) {
      return true;
    }
    int maxStepMs = RingControl.getMaxRunStep(control);
    boolean exact = RingControl.hasExactRun(control);
    if (RingControl.isSample(control)
        || stepMs < maxStepMs
        || (exact && stepMs % maxStepMs != 0)
        || Math.min(rings.getStep(handle, 0), rings.getStep(handle, OLDEST_INDEX - 1)) > maxStepMs
        || !summaries.hasFlag(handle, SummaryTable.APPENDABLE)) {
      return false;
    }
    long gapEnd = headMs;
    for (int index = 0; index < OLDEST_INDEX; index++) {
      gapEnd -= rings.getStep(handle, index);
    }
    long runSpan = gapEnd - stepMs - summaries.getTailStart(handle);
    int stamp = GapRetention.createStamp(wallClockMs);
    if (!pages.appendGap(handle, runSpan, exact ? maxStepMs : 0, stepMs, stamp)) {
      return false;
    }
    summaries.setTailStart(handle, gapEnd);
    return true;
  }
}
