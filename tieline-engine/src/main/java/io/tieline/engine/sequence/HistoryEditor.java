package io.tieline.engine.sequence;

import io.tieline.engine.sequence.StepList.Membership;
import io.tieline.engine.sequence.TimestampBounds.Range;

/**
 * Classifies and records the events that are not the common one, on one loaded source at a time.
 */
final class HistoryEditor {
  /** Where a clock does not advance, a gap of this many sequences is long: a minute at 2 s each. */
  private static final long LONG_GAP_SEQUENCE_COUNT = 30;

  private final TailTable tails;
  private final SourceHeader source;
  private final PageList pages;
  private final EventOrder order = new EventOrder();

  /** The tail of the active history. */
  private final StepList tail = new StepList();

  private final StepList otherSteps = new StepList();
  private long wallClockMs;
  private boolean backfill;
  private int stamp;

  HistoryEditor(TailTable tails, SourceHeader source, PageList pages) {
    this.tails = tails;
    this.source = source;
    this.pages = pages;
  }

  void startBatch(long batchWallClockMs, boolean backfill) {
    wallClockMs = batchWallClockMs;
    this.backfill = backfill;
    stamp = GapRetention.createStamp(batchWallClockMs);
    order.startBatch(batchWallClockMs, backfill);
  }

  /** Changes the source's histories only if the outcome is {@code NEWEST} or {@code LATE}. */
  SequenceOutcome recordEvent(
      long[] row, int offset, int handle, long generation, long sequence, long timestampMs) {
    source.loadHeader(handle);
    SequenceOutcome outcome;
    boolean inPages = false;
    if (source.getCount() == 0) {
      source.addHistory(generation, sequence, timestampMs);
      tail.reset(sequence);
      outcome = SequenceOutcome.NEWEST;
    } else {
      TailTable.loadHead(row, offset, source.getActiveHistory());
      inPages = isInPages(source.findHistory(generation, sequence), sequence);
      if (!inPages) {
        tails.loadTail(row, offset, handle, source.getActiveHistory(), tail);
      }
      outcome = recordInSource(generation, sequence, timestampMs);
    }
    if (outcome != SequenceOutcome.NEWEST && outcome != SequenceOutcome.LATE) {
      return outcome;
    }
    if (!inPages) {
      History active = source.getActiveHistory();
      tails.storeTail(
          row,
          offset,
          handle,
          active,
          tail,
          sequence >= tail.getFirst() ? timestampMs : active.getHeadTimestampMs());
      moveToPages(source.getActiveIndex(), tail);
    }
    source.storeHeader();
    return outcome;
  }

  /** {@code index} is that of the history of {@code sequence}, or -1. */
  private boolean isInPages(int index, long sequence) {
    return index >= 0
        && sequence < source.getHistory(index).tailStart
        && source.getHistory(index).pageCount > 0;
  }

  private SequenceOutcome recordInSource(long generation, long sequence, long timestampMs) {
    if (generation < source.lowestGeneration) {
      return SequenceOutcome.EXPIRED;
    }
    int index = source.findHistory(generation, sequence);
    if (index >= 0 && sequence <= source.getHistory(index).getHeadSequence()) {
      History history = source.getHistory(index);
      boolean numbered = sequence != timestampMs;
      SequenceOutcome outcome =
          recordBelowHead(
              index,
              sequence,
              timestampMs,
              numbered && history.conflicts.continuesRestart(history, sequence, timestampMs));
      if (numbered && outcome == SequenceOutcome.CONFLICT) {
        history.conflicts.addConflict(history, sequence, timestampMs);
        source.storeHeader();
      } else if (numbered && outcome == SequenceOutcome.LATE) {
        history.conflicts.addLateEvent(sequence, timestampMs);
      }
      return outcome;
    }
    History active = source.getActiveHistory();
    if (generation == active.generation && order.contradictsHead(active, sequence, timestampMs)) {
      return SequenceOutcome.CONFLICT;
    }
    if (index == source.getActiveIndex()) {
      appendHead(active, tail, sequence, timestampMs);
      return SequenceOutcome.NEWEST;
    }
    return recordInactiveHead(index, generation, sequence, timestampMs);
  }

  /**
   * With {@code followsConflict}, the event can be a current reading of a restarted counter even if
   * its timestamp is within the bounds of the saved events.
   */
  private SequenceOutcome recordBelowHead(
      int index, long sequence, long timestampMs, boolean followsConflict) {
    History history = source.getHistory(index);
    pages.selectHistory(index);
    boolean inPages = isInPages(index, sequence);
    boolean inTail = !inPages && index == source.getActiveIndex();
    StepList steps = inTail ? tail : otherSteps;
    if (inPages) {
      pages.readEntriesAround(sequence, steps);
    } else if (!inTail) {
      steps.reset(history.tailStart);
    }
    Membership membership = steps.findSequence(sequence);
    if (membership == Membership.SAVED) {
      Range range = history.bounds.getRange(history.bounds.findRange(sequence));
      boolean mayBeUnsaved =
          followsConflict
              || (sequence != timestampMs
                  && history.conflicts.mayIncludeEvent(sequence, timestampMs));
      if (range.admitsEvent(sequence, timestampMs)
          && (!mayBeUnsaved || range.hasExactTimestamp(sequence))) {
        return SequenceOutcome.DUPLICATE;
      }
      return SequenceOutcome.CONFLICT;
    }
    boolean missing = membership == Membership.MISSING;
    long step = missing ? steps.getFoundStep() : 0;
    boolean contradiction =
        order.contradictsHistory(history, sequence, timestampMs, step)
            || (missing
                && order.continuesCounter(
                    source.getActiveHistory(), history, sequence, timestampMs));
    if (followsConflict
        ? contradiction || !backfill
        : contradiction && !order.isLateWithWrongTimestamp(history, sequence, timestampMs, step)) {
      return SequenceOutcome.CONFLICT;
    }
    if (!missing) {
      return SequenceOutcome.EXPIRED;
    }
    steps.insertSequence(sequence, sequence == timestampMs ? StepList.EXACT : StepList.LONG_GAP);
    history.addEvent(sequence, timestampMs);
    if (inPages) {
      pages.replaceFoundEntries(steps, stamp);
    } else if (!inTail) {
      pages.appendSteps(steps, stamp);
    }
    return SequenceOutcome.LATE;
  }

  /** {@code foundIndex} is that of the event's history, or -1 if the event is its first. */
  private SequenceOutcome recordInactiveHead(
      int foundIndex, long generation, long sequence, long timestampMs) {
    History active = source.getActiveHistory();
    History found = foundIndex < 0 ? null : source.getHistory(foundIndex);
    SequenceOutcome outcome =
        order.compareWithActive(active, found, generation, sequence, timestampMs);
    if (outcome == SequenceOutcome.CONFLICT) {
      return outcome;
    }
    int index = foundIndex < 0 ? source.addHistory(generation, sequence, timestampMs) : foundIndex;
    if (found != null) {
      otherSteps.reset(found.tailStart);
      appendHead(found, otherSteps, sequence, timestampMs);
      moveToPages(index, otherSteps);
    }
    if (outcome == SequenceOutcome.NEWEST) {
      moveToPages(source.getActiveIndex(), tail);
      active.deactivatedMs = Math.max(wallClockMs, active.getHeadTimestampMs());
      source.setActiveIndex(index);
      tail.reset(sequence);
    }
    dropOldGenerations();
    return outcome;
  }

  private static void appendHead(History history, StepList steps, long sequence, long timestampMs) {
    long step = sequence - history.getHeadSequence();
    long stepMs = timestampMs - history.getHeadTimestampMs();
    boolean longGap =
        stepMs >= GapRetention.LONG_GAP_MS || (stepMs <= 0 && step >= LONG_GAP_SEQUENCE_COUNT);
    // A step between timestamps is its own duration.
    steps.appendSteps(
        longGap && sequence != timestampMs ? StepList.LONG_GAP : StepList.EXACT, step, 1);
    history.addEvent(sequence, timestampMs);
  }

  /** Appends {@code steps} to the pages of a history, whose tail then starts at their end. */
  private void moveToPages(int index, StepList steps) {
    pages.selectHistory(index);
    pages.appendSteps(steps, stamp);
    source.getHistory(index).tailStart = steps.getLast();
  }

  private void dropOldGenerations() {
    source.limitGenerations();
    for (int index = source.getCount() - 1; index >= 0; index--) {
      if (source.getHistory(index).generation < source.lowestGeneration) {
        pages.selectHistory(index);
        pages.removePages(0, pages.getCount());
        source.removeHistory(index);
      }
    }
  }
}
