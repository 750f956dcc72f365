package io.tieline.engine.migration.tracker;

import io.tieline.api.Event;
import io.tieline.engine.identity.KeyRange;
import io.tieline.engine.identity.Timestamps;
import io.tieline.engine.identity.Verdict;
import io.tieline.engine.migration.tracker.DigestTable.Match;
import io.tieline.engine.migration.tracker.StepList.Membership;
import io.tieline.engine.migration.tracker.TimestampBounds.Range;
import io.tieline.engine.migration.v1.Version1Source;
import io.tieline.engine.migration.v1.Version1Source.Generation;
import io.tieline.engine.migration.v1.Version1Source.Run;
import io.tieline.engine.migration.v1.Version1Tracker;
import java.util.ArrayList;
import java.util.List;

/** Says which events a {@link SequenceTracker} has saved, without changing it. */
public final class SavedEvents {
  private final TailTable tails;
  private final SourceHeader source;
  private final PageList pages;
  private final RecentEvents recent;
  private final Version1Tracker version1;
  private final StepList steps = new StepList();

  /** The bounds around the sequence that was last found. */
  private Range range = new Range();

  private int maxUsualStepMs;

  SavedEvents(
      TailTable tails,
      SourceHeader source,
      PageList pages,
      RecentEvents recent,
      Version1Tracker version1) {
    this.tails = tails;
    this.source = source;
    this.pages = pages;
    this.recent = recent;
    this.version1 = version1;
  }

  /**
   * Returns ranges that cover the events of a source that has some. A range of Unix timestamps that
   * served as sequences has the highest sequence -1.
   */
  public List<KeyRange> listRanges(long[] row, int offset, int handle) {
    List<KeyRange> ranges = new ArrayList<>();
    if (!loadSource(row, offset, handle)) {
      Version1Source state = version1.decodeSource(row, offset, handle);
      for (Generation generation : state.generations()) {
        // The last run of each domain has its highest sequence.
        for (Run run : generation.runs()) {
          if (!History.isInTimeDomain(run.first()) || run.equals(generation.runs().getLast())) {
            ranges.add(
                createRange(
                    generation.number(), run.first(), run.last(), 0, state.maxTimestampMs()));
          }
        }
      }
    }
    for (int index = 0; index < source.getCount(); index++) {
      History history = source.getHistory(index);
      for (int rangeIndex = 0; rangeIndex < history.bounds.getCount(); rangeIndex++) {
        Range bounds = history.bounds.getRange(rangeIndex);
        ranges.add(
            createRange(history.generation, bounds.first, bounds.last, bounds.minMs, bounds.maxMs));
      }
    }
    return ranges;
  }

  private static KeyRange createRange(
      long generation, long first, long last, long minMs, long maxMs) {
    boolean unnumbered =
        History.isInTimeDomain(first) && last == maxMs && (first == minMs || minMs == 0);
    return new KeyRange(generation, unnumbered ? -1 : last, minMs, maxMs);
  }

  /**
   * Implements {@link io.tieline.engine.identity.FormerEvents#judgeEvent} for a source that has
   * events.
   */
  public Verdict judgeEvent(
      long[] row, int offset, int handle, Event event, long valueHash, boolean backfill) {
    long sequence = event.getSequence();
    long timestampMs = event.getTimestampMs();
    long digest = DigestTable.createDigest(event.getGeneration(), sequence, timestampMs, valueHash);
    Match match = recent.findSavedDigest(handle, digest);
    if (match == Match.SAME) {
      return Verdict.DUPLICATE;
    }
    Membership membership = findSequence(row, offset, handle, event.getGeneration(), sequence);
    if (membership == Membership.MISSING) {
      return Verdict.NEW;
    }
    if (match == Match.DIFFERENT || !range.admitsEvent(sequence, timestampMs)) {
      return judgeUnequalEvent(sequence, timestampMs);
    }
    if (membership == Membership.UNDECIDABLE) {
      return sequence == timestampMs && recent.coversKey(handle, digest, maxUsualStepMs)
          ? Verdict.NEW
          : Verdict.EXPIRED;
    }
    // Without a digest, a restart on an unset or stopped clock looks like a resend.
    boolean mayRecur = !Timestamps.isFromSetClock(timestampMs) || timestampMs == range.maxMs;
    return mayRecur && sequence < range.last && !backfill ? Verdict.EXPIRED : Verdict.DUPLICATE;
  }

  /** The saved values are unknown, so any event near the saved timestamp may be a copy. */
  private Verdict judgeUnequalEvent(long sequence, long timestampMs) {
    double share =
        range.last == range.first
            ? 1
            : (double) (sequence - range.first) / (range.last - range.first);
    long savedMs =
        range.exactEnds ? range.minMs + (long) (share * (range.maxMs - range.minMs)) : range.maxMs;
    if (timestampMs - savedMs > Timestamps.MAX_SKEW_MS) {
      return Verdict.POSSIBLE_RESTART;
    }
    boolean mayBeCopy =
        sequence != timestampMs
            && timestampMs != savedMs
            && savedMs - timestampMs <= Timestamps.MAX_SKEW_MS
            && Timestamps.isFromSetClock(timestampMs);
    return mayBeCopy ? Verdict.SEQUENCE_CONFLICT : Verdict.CERTAIN_RESTART;
  }

  /** Returns false for a source in format 1. */
  private boolean loadSource(long[] row, int offset, int handle) {
    source.loadHeader(handle);
    if (source.getCount() > 0) {
      TailTable.loadHead(row, offset, source.getActiveHistory());
    }
    return source.getCount() > 0;
  }

  /** Also sets {@link #range} and {@link #maxUsualStepMs}, unless the sequence is missing. */
  private Membership findSequence(
      long[] row, int offset, int handle, long generation, long sequence) {
    range = new Range();
    range.last = Long.MAX_VALUE;
    range.maxMs = SequenceTracker.getHeadTimestampMs(row, offset);
    maxUsualStepMs = 0;
    if (!loadSource(row, offset, handle)) {
      return findVersion1Sequence(version1.decodeSource(row, offset, handle), generation, sequence);
    }
    if (generation < source.lowestGeneration) {
      return Membership.UNDECIDABLE;
    }
    int index = source.findHistory(generation, sequence);
    if (index < 0 || sequence > source.getHistory(index).getHeadSequence()) {
      return Membership.MISSING;
    }
    History history = source.getHistory(index);
    range = history.bounds.getRange(history.bounds.findRange(sequence));
    maxUsualStepMs = history.getMaxUsualStepMs();
    if (sequence < history.tailStart && history.pageCount > 0) {
      pages.selectHistory(index);
      pages.readEntriesAround(sequence, steps);
    } else if (index == source.getActiveIndex()) {
      tails.loadTail(row, offset, handle, history, steps);
    } else {
      steps.reset(history.tailStart);
    }
    return steps.findSequence(sequence);
  }

  private Membership findVersion1Sequence(
      Version1Source state, long generationNumber, long sequence) {
    for (Generation generation : state.generations()) {
      for (Run run : generation.runs()) {
        if (generation.number() == generationNumber
            && run.first() <= sequence
            && sequence <= run.last()) {
          range.last = generation.runs().getLast().last();
          return run.expired() && sequence != run.first() && sequence != run.last()
              ? Membership.UNDECIDABLE
              : Membership.SAVED;
        }
      }
    }
    return generationNumber < state.lowestGeneration()
        ? Membership.UNDECIDABLE
        : Membership.MISSING;
  }
}
