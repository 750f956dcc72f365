package io.tieline.engine.migration.tracker;

import io.tieline.engine.migration.tracker.DigestTable.Match;
import io.tieline.engine.migration.tracker.TimestampBounds.Range;
import java.util.concurrent.TimeUnit;

/**
 * Judges an event whose identity is saved. It is a {@code CONFLICT} only if it provably differs
 * from the saved event. If a new event can look like it, and no digest decides, it is {@code
 * EXPIRED}: neither acknowledged nor declared unsaved.
 */
final class ResendClassifier {
  /** Limits on a resend into a range that has no lower bound: per sequence, and in all. */
  private static final long MAX_INTERVAL_MS = TimeUnit.DAYS.toMillis(1);

  private static final long MAX_UNDECLARED_AGE_MS = TimeUnit.DAYS.toMillis(7);

  private final RecentEvents recent;
  private long wallClockMs;
  private boolean backfill;

  ResendClassifier(RecentEvents recent) {
    this.recent = recent;
  }

  void startBatch(long batchWallClockMs, boolean batchBackfill) {
    wallClockMs = batchWallClockMs;
    backfill = batchBackfill;
  }

  /**
   * Adds an event that is no duplicate to the conflicts of its {@code history}.
   *
   * @param followsConflict whether the event can be a current reading of a restarted counter
   */
  SequenceOutcome classifyEvent(
      History history, boolean active, long sequence, long timestampMs, boolean followsConflict) {
    Range range = history.bounds.getRange(history.bounds.findRange(sequence));
    boolean numbered = sequence != timestampMs;
    boolean admitted = range.admitsEvent(sequence, timestampMs);
    boolean mayBeRejected = history.conflicts.mayIncludeEvent(sequence, timestampMs);
    SequenceOutcome outcome;
    if (!recent.isEnabled()) {
      boolean mayBeUnsaved = followsConflict || (numbered && mayBeRejected);
      admitted &= !mayBeUnsaved || range.hasExactTimestamp(sequence);
      outcome = admitted ? SequenceOutcome.DUPLICATE : SequenceOutcome.CONFLICT;
    } else if (!admitted || recent.compareWithSaved() == Match.DIFFERENT) {
      recent.markDifferent();
      outcome = SequenceOutcome.CONFLICT;
    } else {
      boolean shown = active && sequence == history.getHeadSequence() && !recent.hasHiddenHead();
      int tolerancePercent =
          numbered ? LateSeries.JITTER_TOLERANCE_PERCENT : LateSeries.PACE_TOLERANCE_PERCENT;
      boolean resend =
          recent.compareWithSaved() == Match.SAME
              || (shown
                  ? recent.getEvidence().matchesRow()
                  : !followsConflict
                      && !mayBeRejected
                      && !recent.continuesDifferentEvents()
                      && isIdentifiedByTimestamp(history, range, sequence, timestampMs)
                      && !recent.recordLateArrival(LateSeries.NO_GAP, tolerancePercent));
      outcome = resend ? SequenceOutcome.DUPLICATE : SequenceOutcome.EXPIRED;
    }
    if (outcome == SequenceOutcome.DUPLICATE) {
      return outcome;
    }
    // On a running clock, other values alone are a corrected reading, and no restart.
    if (numbered
        && (!admitted
            || followsConflict
            || (outcome == SequenceOutcome.CONFLICT
                && hasAmbiguousTimestamp(range, sequence, timestampMs)))) {
      history.conflicts.addConflict(history, sequence, timestampMs);
    } else if (recent.isEnabled()) {
      history.conflicts.addRejection(sequence, timestampMs, recent.followsRejection());
    }
    return outcome;
  }

  /** Returns whether an event in an unknown step can be a resend, and so must be no conflict. */
  boolean mayBeSaved(History history, long sequence, long timestampMs) {
    Range range = history.bounds.getRange(history.bounds.findRange(sequence));
    return recent.isEnabled()
        && range.admitsEvent(sequence, timestampMs)
        && recent.compareWithSaved() != Match.DIFFERENT;
  }

  /** Returns whether a timestamp within the bounds of {@code range} is evidence of a resend. */
  private boolean isIdentifiedByTimestamp(
      History history, Range range, long sequence, long timestampMs) {
    if (hasAmbiguousTimestamp(range, sequence, timestampMs)) {
      return recent.continuesResend()
          || (backfill && sequence == timestampMs)
          || recent.excludesRestart(history.generation, history.bounds.getRange(0).first);
    }
    if (range.exactEnds || sequence == timestampMs) {
      return true;
    }
    // The upper bound may be a single wrong timestamp, which admits every current reading.
    boolean mayBeCurrent =
        timestampMs > history.getHeadTimestampMs()
            || (history.getHeadTimestampMs() - wallClockMs > EventOrder.MAX_CURRENT_OFFSET_MS
                && Math.abs(timestampMs - wallClockMs) <= EventOrder.MAX_CURRENT_OFFSET_MS);
    return !mayBeCurrent && (range.minMs > 0 || hasPlausibleAge(range, sequence, timestampMs));
  }

  /** Returns whether the clock has stopped, or counts from the device's start. */
  private static boolean hasAmbiguousTimestamp(Range range, long sequence, long timestampMs) {
    return timestampMs < History.MIN_TIME_SEQUENCE
        || (timestampMs == range.maxMs && sequence < range.last);
  }

  /** A range from format version 1 has the lower bound 0, which admits every clock reset. */
  private boolean hasPlausibleAge(Range range, long sequence, long timestampMs) {
    long ageMs = range.maxMs - timestampMs;
    return ageMs / MAX_INTERVAL_MS <= range.last - sequence
        && (backfill || ageMs <= MAX_UNDECLARED_AGE_MS);
  }
}
