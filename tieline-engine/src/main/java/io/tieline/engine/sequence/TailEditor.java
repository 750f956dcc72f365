package io.tieline.engine.sequence;

import static io.tieline.engine.sequence.SummaryTable.WINDOW_BITS;
import static io.tieline.engine.sequence.SummaryTable.WINDOW_MASK;
import static io.tieline.engine.sequence.TailTable.CONTROL;
import static io.tieline.engine.sequence.TailTable.GENERATION;
import static io.tieline.engine.sequence.TailTable.HEAD_TIMESTAMP_MS;

import org.jspecify.annotations.Nullable;

/**
 * Decides the events near a source's head without decoding its history: the next one, one that
 * follows a few skipped readings, and recent late events and duplicates. It edits the tail in the
 * form that {@link TailTable} stores, and gives the outcomes that {@link HistoryEditor} would.
 */
final class TailEditor {
  private static final int OLDEST_INDEX = StepRings.STEP_COUNT - 1;

  /**
   * A run that can take a doubled step is judged again once in 2^20 ms, at a time that varies by
   * handle.
   */
  private static final int REVIEW_INTERVAL_SHIFT = 20;

  private static final int REVIEW_PHASE_MULTIPLIER = 0x9E3779B9;

  private final SummaryTable summaries;
  private final StepRings rings;
  private final PageList pages;
  private long wallClockMs;

  /** Negative if every event of the batch counts as delayed; otherwise 0. */
  private int batchDelayMargin;

  TailEditor(SummaryTable summaries, StepRings rings, PageList pages) {
    this.summaries = summaries;
    this.rings = rings;
    this.pages = pages;
  }

  /** With {@code batchDelayed}, every event counts as delayed, and so keeps its steps exact. */
  void startBatch(long batchWallClockMs, boolean batchDelayed) {
    wallClockMs = batchWallClockMs;
    batchDelayMargin = batchDelayed ? -1 : 0;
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
        && RingControl.acceptsStep(control, rings.getStep(handle, OLDEST_INDEX));
  }

  /**
   * Each condition is the sign of a margin. A branch for each would first be taken when a fleet's
   * rate or delay changes, and would deoptimize the caller's loop at the peak of the load.
   */
  private boolean canEnterRing(int handle, long control, long headMs, long timestampMs) {
    long stepMs = timestampMs - headMs;
    int minStepMs = RingControl.getMinRunStep(control);
    int maxStepMs = RingControl.getMaxRunStep(control);
    int phaseMs = handle * REVIEW_PHASE_MULTIPLIER;
    long stepMargin = (stepMs - 1) | (RingControl.getMaxRingStep(control) - stepMs);
    long domainMargin = History.MIN_TIME_SEQUENCE - 1 - (timestampMs ^ headMs);
    long delayMargin =
        (minStepMs - maxStepMs)
            & computeDelayMargin(control, timestampMs, RingControl.estimateUsualStep(control));
    long reviewMargin =
        (2L * minStepMs - maxStepMs - 1)
            & -(((timestampMs + phaseMs) ^ (headMs + phaseMs)) >>> REVIEW_INTERVAL_SHIFT);
    return (stepMargin | domainMargin | delayMargin | reviewMargin) >= 0;
  }

  private int computeDelayMargin(long control, long timestampMs, int stepMs) {
    return batchDelayMargin
        | RingControl.computeDelayMargin(
            timestampMs - wallClockMs, RingControl.getClockOffset(control), stepMs);
  }

  void recordNextEvent(long[] row, int offset, int handle, long timestampMs) {
    long control = row[offset + CONTROL];
    if (control >= 0) {
      row[offset + CONTROL] = control + 1;
    } else {
      int stepMs = (int) (timestampMs - row[offset + HEAD_TIMESTAMP_MS]);
      if (RingControl.isSample(control) && computeDelayMargin(control, timestampMs, stepMs) < 0) {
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
      return timestampMs == row[offset + HEAD_TIMESTAMP_MS] ? SequenceOutcome.DUPLICATE : null;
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
        || timestampMs > headMs) {
      return null;
    }
    return hasRing
        ? recordInRing(handle, row[offset + CONTROL], headMs, timestampMs)
        : recordInGapWindow(handle, sequence);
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

  private SequenceOutcome recordInGapWindow(int handle, long sequence) {
    long window = summaries.getGapWindow(handle);
    long distance = window >>> WINDOW_BITS;
    long bitIndex = sequence - summaries.getTailStart(handle) - distance;
    if (bitIndex < 0 || bitIndex >= WINDOW_BITS || (window >>> bitIndex & 1) == 0) {
      return SequenceOutcome.DUPLICATE;
    }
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
        return SequenceOutcome.DUPLICATE;
      }
      if (distanceMs < stepMs) {
        int usualStepMs =
            RingControl.isSample(control)
                ? History.FAST_STEP_LIMIT_MS
                : summaries.getUsualStepMs(handle);
        if (headMs - wallClockMs > EventOrder.MAX_HEAD_LEAD_MS
            || computeDelayMargin(control, timestampMs, usualStepMs) < 0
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
    if (RingControl.acceptsStep(control, stepMs)) {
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
