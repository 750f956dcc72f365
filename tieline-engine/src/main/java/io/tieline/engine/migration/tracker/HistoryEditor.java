package io.tieline.engine.migration.tracker;

import io.tieline.engine.migration.tracker.StepList.Membership;

/**
 * Classifies and records the events that are not the common one, on one loaded source at a time.
 */
final class HistoryEditor {
  /** Where a clock does not advance, a gap of this many sequences is long: a minute at 2 s each. */
  private static final long LONG_GAP_SEQUENCE_COUNT = 30;

  private final TailTable tails;
  private final SourceHeader source;
  private final PageList pages;
  private final RecentEvents recent;
  private final EventOrder order;
  private final ResendClassifier resends;

  /** The tail of the active history. */
  private final StepList tail = new StepList();

  private final StepList otherSteps = new StepList();
  private long wallClockMs;
  private boolean backfill;
  private int stamp;

  HistoryEditor(TailTable tails, SourceHeader source, PageList pages, RecentEvents recent) {
    this.tails = tails;
    this.source = source;
    this.pages = pages;
    this.recent = recent;
    order = new EventOrder(recent);
    resends = new ResendClassifier(recent);
  }

  void startBatch(long batchWallClockMs, boolean backfill) {
    wallClockMs = batchWallClockMs;
    this.backfill = backfill;
    stamp = GapRetention.createStamp(batchWallClockMs);
    order.startBatch(batchWallClockMs, backfill);
    resends.startBatch(batchWallClockMs, backfill);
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
      return recordBelowHead(index, sequence, timestampMs);
    }
    History active = source.getActiveHistory();
    if (recent.wasRejected()
        || (generation == active.generation
            && order.contradictsHead(active, sequence, timestampMs))) {
      return SequenceOutcome.CONFLICT;
    }
    if (index == source.getActiveIndex()) {
      appendHead(active, tail, sequence, timestampMs);
      return SequenceOutcome.NEWEST;
    }
    return recordInactiveHead(index, generation, sequence, timestampMs);
  }

  private SequenceOutcome recordBelowHead(int index, long sequence, long timestampMs) {
    History history = source.getHistory(index);
    boolean numbered = sequence != timestampMs;
    boolean followsConflict =
        numbered && history.conflicts.continuesRestart(history, sequence, timestampMs);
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
      SequenceOutcome outcome =
          resends.classifyEvent(
              history, index == source.getActiveIndex(), sequence, timestampMs, followsConflict);
      if (outcome != SequenceOutcome.DUPLICATE && (numbered || recent.isEnabled())) {
        source.storeHeader();
      }
      return outcome;
    }
    boolean missing = membership == Membership.MISSING;
    if (!missing && recent.provesResend()) {
      return SequenceOutcome.DUPLICATE;
    }
    long step = missing ? steps.getFoundStep() : 0;
    if (isContradiction(history, sequence, timestampMs, step, followsConflict)) {
      if (numbered) {
        history.conflicts.addConflict(history, sequence, timestampMs);
        source.storeHeader();
      }
      return missing || !resends.mayBeSaved(history, sequence, timestampMs)
          ? SequenceOutcome.CONFLICT
          : SequenceOutcome.EXPIRED;
    }
    if (!missing) {
      if (!recent.provesLateEvent(history)) {
        return SequenceOutcome.EXPIRED;
      }
      // The step stays unknown, so only the event's digest says that it is saved.
      history.addEvent(sequence, timestampMs);
      return SequenceOutcome.LATE;
    }
    if (recent.wasRejected()
        || recent.recordLateArrival(computeGapMs(history, sequence, timestampMs, steps))) {
      return SequenceOutcome.CONFLICT;
    }
    if (numbered) {
      history.conflicts.addLateEvent(sequence, timestampMs);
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

  /**
   * Returns whether an event below the head, which is not known to be saved, cannot be late.
   *
   * @param step the length of the step in which {@code sequence} is missing, or 0 if that is not
   *     known
   * @param followsConflict whether the event can be a current reading of a restarted counter even
   *     if its timestamp is within the bounds of the saved events
   */
  private boolean isContradiction(
      History history, long sequence, long timestampMs, long step, boolean followsConflict) {
    if (step > 0 && order.isDeclaredLate()) {
      return false;
    }
    boolean contradiction =
        order.contradictsHistory(history, sequence, timestampMs, step)
            || (step > 0
                && order.continuesCounter(
                    source.getActiveHistory(), history, sequence, timestampMs));
    return followsConflict
        ? contradiction || !backfill
        : contradiction && !order.isLateWithWrongTimestamp(history, sequence, timestampMs, step);
  }

  /**
   * Returns the argument of {@link LateSeries#recordArrival} for an event missing in {@code steps}.
   */
  private long computeGapMs(History history, long sequence, long timestampMs, StepList steps) {
    if (precedesActiveHistory(history.generation, sequence, timestampMs)) {
      return LateSeries.KNOWN_GAP;
    }
    if (recent.recordPrecedence(history.bounds.getRange(0).first)) {
      return source.followsFormerGeneration(timestampMs) ? LateSeries.KNOWN_GAP : LateSeries.NO_GAP;
    }
    if (sequence == timestampMs) {
      long usualStepMs = history.usualStepMs > 0 ? history.usualStepMs : steps.getNextStep();
      return LateSeries.convertToGapMs(steps.getFoundStep(), usualStepMs);
    }
    return timestampMs > history.getHeadTimestampMs() ? LateSeries.NO_GAP : LateSeries.KNOWN_GAP;
  }

  private boolean precedesActiveHistory(long generation, long sequence, long timestampMs) {
    return generation < source.getActiveHistory().generation
        || source.isInGapBetweenDomains(sequence, timestampMs);
  }

  /** {@code foundIndex} is that of the event's history, or -1 if the event is its first. */
  private SequenceOutcome recordInactiveHead(
      int foundIndex, long generation, long sequence, long timestampMs) {
    History active = source.getActiveHistory();
    History found = foundIndex < 0 ? null : source.getHistory(foundIndex);
    SequenceOutcome outcome =
        order.compareWithActive(active, found, generation, sequence, timestampMs);
    long gapMs =
        precedesActiveHistory(generation, sequence, timestampMs)
            ? LateSeries.KNOWN_GAP
            : LateSeries.NO_GAP;
    if (outcome == SequenceOutcome.CONFLICT
        || (outcome == SequenceOutcome.LATE && recent.recordLateArrival(gapMs))) {
      return SequenceOutcome.CONFLICT;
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
