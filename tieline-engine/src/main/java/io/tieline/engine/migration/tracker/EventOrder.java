package io.tieline.engine.migration.tracker;

import io.tieline.engine.migration.tracker.TimestampBounds.Range;
import java.math.BigInteger;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Judges a new event that does not follow the one that its source shows.
 *
 * <p>A late event is saved and never shown. So an event is late only if it can be older than the
 * shown one. If the timestamps or the owner's wall clock say that it is the source's current
 * reading, its sequence or generation is a contradiction. A constant error of the source's clock is
 * none.
 */
final class EventOrder {
  /** A timestamp this near the wall clock is taken to come from a correct clock, without delay. */
  static final long CLOCK_TOLERANCE_MS = 6_000;

  /** Below a head that is at most this far ahead, a missing timestamp is always a late event. */
  static final long MAX_HEAD_LEAD_MS = 2 * CLOCK_TOLERANCE_MS;

  /** A current reading of a source with a correct clock is at most this far from the wall clock. */
  static final long MAX_CURRENT_OFFSET_MS = 60_000;

  /** Beyond this, a single timestamp in the future is no drift of the source's clock. */
  private static final long MAX_DRIFT_MS = TimeUnit.MINUTES.toMillis(10);

  /** Beyond this, several timestamps in the future are no wrong time zone. */
  private static final long MAX_ZONE_ERROR_MS = TimeUnit.DAYS.toMillis(1);

  /** A current reading is overtaken by at most this many sequences. */
  static final long MAX_REORDER_DISTANCE = 1_000;

  /** A step that a source's sequence usually covers within this time is no jump. */
  private static final long MAX_ORDINARY_STEP_MS = TimeUnit.MINUTES.toMillis(30);

  /** A timestamp this near the source's own clock has too little delay to have been overtaken. */
  private static final long MAX_JITTER_MS = 1_000;

  private final RecentEvents recent;
  private long wallClockMs;
  private boolean backfill;

  EventOrder(RecentEvents recent) {
    this.recent = recent;
  }

  void startBatch(long batchWallClockMs, boolean batchBackfill) {
    wallClockMs = batchWallClockMs;
    backfill = batchBackfill;
  }

  /**
   * Returns whether a new event below the shown one is late whatever its timestamp. Backfill is no
   * current reading, and its clock may have been corrected since.
   */
  boolean isDeclaredLate() {
    return backfill && recent.isEnabled();
  }

  /**
   * Returns whether an event below the head of its {@code history} cannot be late.
   *
   * @param step the length of the step in which {@code sequence} is missing, or 0 if that is not
   *     known
   */
  boolean contradictsHistory(History history, long sequence, long timestampMs, long step) {
    long headLeadMs = history.getHeadTimestampMs() - wallClockMs;
    if (sequence == timestampMs && history.hasTimestampHead()) {
      // The clock was ahead and is correct again: the event falls into its jump, or between
      // readings that are complete. A jump is longer than the way back from the head.
      // Below several events there is no sign of a jump, so their clock may be constantly ahead.
      long first = history.bounds.getRange(0).first;
      return step > 0
          && (sequence > first || first == history.getHeadSequence())
          && headLeadMs > MAX_HEAD_LEAD_MS
          && isCurrent(timestampMs, CLOCK_TOLERANCE_MS)
          && (step >= Math.max(headLeadMs, history.getHeadSequence() - sequence + 1)
              || step <= history.getMaxUsualStepMs());
    }
    if (timestampMs == history.getHeadTimestampMs()
        && !backfill
        && Math.min(step, history.getHeadSequence() - sequence) > MAX_REORDER_DISTANCE) {
      // The clock has stopped or is coarse, so only the distance shows that the counter wrapped.
      return true;
    }
    if (step > 0
        && recent.continuesBacklog()
        && !recent.hasDisorderedBackfill()
        && !mayRestartCounter(history, sequence, timestampMs)
        && history.getHeadSequence() - sequence <= MAX_REORDER_DISTANCE) {
      // The backlog of a fast clock passes the timestamp of a head from after the correction.
      return false;
    }
    int index = history.bounds.findRange(sequence);
    Range upper = history.bounds.getRange(index);
    long maxSuccessorMs = sequence < upper.first && upper.exactEnds ? upper.minMs : upper.maxMs;
    boolean newest =
        timestampMs > maxSuccessorMs
            && (timestampMs > history.getHeadTimestampMs() || headLeadMs > CLOCK_TOLERANCE_MS);
    if (sequence >= upper.first) {
      return newest || hasUnsetClock(sequence, timestampMs, upper);
    }
    Range lower = history.bounds.getRange(Math.max(0, index - 1));
    if (index > 0 && lower.maxMs > upper.minMs) {
      // The clock stepped back inside this gap. The readings before that step have later timestamps
      // than the head, but those continue the lower range.
      if (newest && timestampMs > lower.maxMs && mayFollowMisplacedHead()) {
        return true;
      }
      return newest
          && upper.first - sequence > MAX_REORDER_DISTANCE
          && (timestampMs < lower.maxMs || isCurrent(timestampMs, MAX_CURRENT_OFFSET_MS));
    }
    // A counter that restarts on a clock that was set back need not have passed the head's time.
    boolean followsFirstEvent = index == 0 && !backfill && timestampMs > maxSuccessorMs;
    return newest
        || followsFirstEvent
        || precedesFutureRange(history, timestampMs, upper)
        || hasUnsetClock(sequence, timestampMs, lower);
  }

  /**
   * Returns whether an event is below the first saved sequence, although its timestamp is after the
   * first one and the head's, and the source's clock has reached it.
   */
  private boolean mayRestartCounter(History history, long sequence, long timestampMs) {
    Range lowest = history.bounds.getRange(0);
    long stepMs = timestampMs - history.getHeadTimestampMs();
    return sequence < lowest.first
        && timestampMs > lowest.maxMs
        && stepMs > 0
        && stepMs - MAX_JITTER_MS <= recent.estimateHeadAgeMs();
  }

  /**
   * Returns whether the event can be current on the clock from before an apparent step back. The
   * head is then no step, but an old event from before a counter reset.
   */
  private boolean mayFollowMisplacedHead() {
    return recent.isEnabled()
        && (recent.hasDisorderedBackfill() || recent.isOnSourceClock(MAX_JITTER_MS));
  }

  /**
   * Returns whether a missing event belongs in a short gap, and has a timestamp too far in the
   * future to show its order.
   */
  boolean isLateWithWrongTimestamp(History history, long sequence, long timestampMs, long step) {
    boolean overtaken =
        sequence > history.bounds.getRange(0).first
            && history.getHeadSequence() - sequence <= MAX_REORDER_DISTANCE;
    return (backfill || overtaken)
        && step > 0
        && step <= MAX_REORDER_DISTANCE
        && timestampMs - Math.max(wallClockMs, history.getHeadTimestampMs()) > MAX_ZONE_ERROR_MS;
  }

  /**
   * Returns whether an event without a sequence continues the counter that is {@code active},
   * although its own {@code history} has a later timestamp, from before the clock stepped back.
   */
  boolean continuesCounter(History active, History history, long sequence, long timestampMs) {
    long stepMs = timestampMs - active.getHeadTimestampMs();
    return sequence == timestampMs
        && history.generation == active.generation
        && history.timeDomain != active.timeDomain
        && stepMs > 0
        && stepMs <= MAX_CURRENT_OFFSET_MS;
  }

  /**
   * Returns whether an event of the {@code active} history's generation is older than the head,
   * although its sequence is far above it.
   */
  boolean contradictsHead(History active, long sequence, long timestampMs) {
    long headTimestampMs = active.getHeadTimestampMs();
    long step = sequence - active.getHeadSequence();
    if (timestampMs >= headTimestampMs || sequence == timestampMs || active.hasTimestampHead()) {
      return false;
    }
    if (!backfill && exceedsCounterRate(active, step)) {
      return true;
    }
    if (step <= MAX_REORDER_DISTANCE
        || step <= active.bounds.estimateSequencesPerMs() * MAX_ORDINARY_STEP_MS) {
      return false;
    }
    // The alternative is a clock that was set back during a long outage. Its current readings meet
    // the last two conditions for at most two minutes.
    return backfill
        || headTimestampMs - timestampMs <= MAX_CURRENT_OFFSET_MS
        || isCurrent(headTimestampMs, MAX_CURRENT_OFFSET_MS);
  }

  /**
   * Returns whether a counter cannot have advanced by {@code step} since its recent head, at twice
   * its usual rate and with one unscheduled event.
   */
  private boolean exceedsCounterRate(History active, long step) {
    long headAgeMs = recent.estimateHeadAgeMs();
    double sequencesPerMs = active.bounds.estimateSequencesPerMs();
    return headAgeMs >= 0
        && headAgeMs <= MAX_CURRENT_OFFSET_MS
        && sequencesPerMs > 0
        && step - 2 > 2 * headAgeMs * sequencesPerMs;
  }

  /**
   * Judges an event that is the highest of an inactive history: as {@code NEWEST} if that history
   * is to become the {@code active} one.
   *
   * @param history the event's history, or null if the event is its first
   */
  SequenceOutcome compareWithActive(
      History active, @Nullable History history, long generation, long sequence, long timestampMs) {
    if (generation > active.generation) {
      return SequenceOutcome.NEWEST;
    }
    Range lowest = active.bounds.getRange(0);
    boolean contradiction;
    if (generation < active.generation) {
      // If the new generation set the clock back, the former one's last readings have later
      // timestamps.
      boolean precedesClockStep =
          history != null
              && history.getHeadTimestampMs() > lowest.minMs
              && timestampMs - history.deactivatedMs <= CLOCK_TOLERANCE_MS;
      contradiction =
          !precedesClockStep
              && (timestampMs > active.getHeadTimestampMs()
                  || precedesFutureRange(active, timestampMs, lowest));
    } else if (followsOtherDomain(active, history, sequence, timestampMs)) {
      return SequenceOutcome.NEWEST;
    } else {
      contradiction =
          hasUnsetClock(sequence, timestampMs, lowest)
              || mayHaveCorrectClock(active, sequence, timestampMs);
    }
    return !isDeclaredLate() && (contradiction || precedesJumpToFuture(active, timestampMs))
        ? SequenceOutcome.CONFLICT
        : SequenceOutcome.LATE;
  }

  private boolean followsOtherDomain(
      History active, @Nullable History history, long sequence, long timestampMs) {
    long headTimestampMs = active.getHeadTimestampMs();
    if (recent.isEnabled()
        && timestampMs == headTimestampMs
        && sequence != timestampMs
        && !active.hasTimestampHead()) {
      // A counter on a stopped or coarse clock has crossed a boundary of the domains.
      return sequence > active.getHeadSequence();
    }
    if (sequence == timestampMs && precedesSlowHead(active, timestampMs)) {
      return false;
    }
    if (timestampMs >= headTimestampMs
        || (history != null && followsSingleFutureEvent(active, history, timestampMs))) {
      return true;
    }
    boolean numbered = sequence != timestampMs;
    if (numbered != active.hasTimestampHead()) {
      return sequence > active.getHeadSequence();
    }
    // The counter continues with a wrong clock, after a reading that a gateway stamped instead.
    return numbered
        && history != null
        && history.deactivatedMs != 0
        && !backfill
        && ((headTimestampMs - timestampMs > MAX_CURRENT_OFFSET_MS
                && !isDelayedCounter(history, sequence, timestampMs))
            || hasClockSteppedBack(history, sequence, timestampMs));
  }

  /** Returns whether an event above the head of an inactive counter precedes the shown event. */
  private boolean isDelayedCounter(History history, long sequence, long timestampMs) {
    long stepMs = timestampMs - history.getHeadTimestampMs();
    double sequencesPerMs = history.bounds.estimateSequencesPerMs();
    long countedMs =
        sequencesPerMs == 0
            ? 0
            : (long)
                Math.min(
                    (sequence - history.getHeadSequence()) / sequencesPerMs, (double) wallClockMs);
    // A step of whole seconds can be that of a coarse clock, which is up to one tick further.
    long maxTickMs =
        BigInteger.valueOf(stepMs).gcd(BigInteger.valueOf(MAX_CURRENT_OFFSET_MS)).longValue();
    long maxClockMs = history.getHeadTimestampMs() + Math.max(stepMs + maxTickMs, countedMs);
    return recent.hasOneClock()
        || (stepMs > 0
            && !recent.hasCurrentSeries()
            && recent.precedesHead(maxClockMs + MAX_JITTER_MS));
  }

  /**
   * Returns whether {@code timestampMs} is too late for the slow clock of the {@code active}
   * counter, so that a gateway stamped it, and is before the true time of the counter's head.
   */
  private boolean precedesSlowHead(History active, long timestampMs) {
    if (!recent.isEnabled() || active.bounds.getRange(0).first == active.getHeadSequence()) {
      return false;
    }
    long clockMs = recent.getEvidence().estimateClockMs();
    long headAgeMs = clockMs - active.getHeadTimestampMs();
    return clockMs != EventEvidence.UNKNOWN_CLOCK
        && headAgeMs >= 0
        && timestampMs - clockMs > CLOCK_TOLERANCE_MS
        && wallClockMs - timestampMs - headAgeMs > CLOCK_TOLERANCE_MS;
  }

  /**
   * Returns whether the {@code active} history is one event far in the future, which arrived before
   * {@code timestampMs}.
   */
  private boolean followsSingleFutureEvent(History active, History history, long timestampMs) {
    Range lowest = active.bounds.getRange(0);
    return lowest.first == active.getHeadSequence()
        && precedesFutureRange(active, timestampMs, lowest)
        && history.deactivatedMs != 0
        && timestampMs > history.deactivatedMs;
  }

  /**
   * Returns whether an event can be a current reading of a correct clock while the head's clock is
   * ahead. It can equally be a delayed reading of the head's clock, so its order is undecidable.
   */
  private boolean mayHaveCorrectClock(History active, long sequence, long timestampMs) {
    long headLeadMs = active.getHeadTimestampMs() - wallClockMs;
    // An event without a sequence may have the timestamp of a gateway, which has its own error.
    long toleranceMs =
        sequence == timestampMs || headLeadMs > 2 * MAX_CURRENT_OFFSET_MS
            ? MAX_CURRENT_OFFSET_MS
            : CLOCK_TOLERANCE_MS;
    return Math.min(headLeadMs, active.getHeadTimestampMs() - timestampMs) > CLOCK_TOLERANCE_MS
        && isCurrent(timestampMs, toleranceMs);
  }

  /** Returns whether a timestamp is too early for an event's distance above the counter's head. */
  private static boolean hasClockSteppedBack(History history, long sequence, long timestampMs) {
    long stepMs = timestampMs - history.getHeadTimestampMs();
    long skippedCount = sequence - history.getHeadSequence() - 1;
    return stepMs < 0
        || stepMs * history.bounds.estimateSequencesPerMs()
            < Math.min(1.5 * skippedCount, 1 + 0.5 * skippedCount);
  }

  /**
   * Returns whether a current event is older than {@code range} only because that is far in the
   * future. Once the clock of {@code history} is correct again, its head shows the event's order.
   */
  private boolean precedesFutureRange(History history, long timestampMs, Range range) {
    long headTimestampMs = history.getHeadTimestampMs();
    return isCurrent(timestampMs, MAX_CURRENT_OFFSET_MS)
        && isFarInFuture(range)
        && (timestampMs > headTimestampMs || headTimestampMs - wallClockMs > MAX_CURRENT_OFFSET_MS);
  }

  /**
   * Returns whether an event is later than all events of the {@code active} history but those since
   * its clock jumped far into the future.
   */
  private boolean precedesJumpToFuture(History active, long timestampMs) {
    int index = active.bounds.findRange(active.getHeadSequence());
    Range last = active.bounds.getRange(index);
    return index > 0
        && isFarInFuture(last)
        && timestampMs > active.bounds.getRange(index - 1).maxMs
        && last.minMs - timestampMs > MAX_DRIFT_MS;
  }

  private boolean isFarInFuture(Range range) {
    return range.minMs - wallClockMs
        > (range.first == range.last ? MAX_DRIFT_MS : MAX_ZONE_ERROR_MS);
  }

  /**
   * Returns whether an event in or next to {@code range} looks like a restart of both the counter
   * and the clock, which then starts at an epoch such as 1970 or 2000.
   */
  private boolean hasUnsetClock(long sequence, long timestampMs, Range range) {
    return !backfill
        && sequence != timestampMs
        && timestampMs < History.MIN_TIME_SEQUENCE
        && range.minMs - History.MIN_TIME_SEQUENCE > MAX_ZONE_ERROR_MS;
  }

  private boolean isCurrent(long timestampMs, long toleranceMs) {
    return !backfill && Math.abs(timestampMs - wallClockMs) <= toleranceMs;
  }
}
