package io.tieline.engine.identity;

import static io.tieline.api.ActorSchema.NULL;

import io.tieline.engine.history.FastClocks;
import io.tieline.engine.history.KeyBounds;
import io.tieline.engine.history.ReadingLookup.Fact;
import io.tieline.engine.identity.UndecidedEvents.Cursor;

/**
 * Decides whether the events of a completed look-up are saved. Their arrival times never matter.
 *
 * @param retainedFromMs the wall-clock time before which retention may have deleted events
 */
public record VerdictRules(
    UndecidedEvents events,
    SourceIdentities identities,
    FormerEvents formerEvents,
    boolean allowsRestarts,
    long wallClockMs,
    long retainedFromMs,
    long silentAfterMs) {
  /** Returns {@link Verdict#UNDECIDED} if the verdict depends on history that has yet to arrive. */
  public Verdict judgeEvent(Cursor event) {
    if (hasFact(event, Fact.EQUAL)) {
      return Verdict.DUPLICATE;
    }
    Verdict former =
        formerEvents.judgeEvent(
            event.getHandle(), event, events.getFieldCount(), events.isBackfill());
    if (former == Verdict.DUPLICATE) {
      return former;
    }
    if (hasFact(event, Fact.UNAVAILABLE)) {
      return Verdict.UNDECIDED;
    }
    if (hasFact(event, Fact.RECOVERABLE) && !followsDeletedEvents(event)) {
      return mayFollowReboot(event) ? Verdict.REBOOT_IN_LOST_RANGE : Verdict.IN_LOST_RANGE;
    }
    if (event.getVerdictIfNew() != Verdict.NEW) {
      return event.getVerdictIfNew();
    }
    if (isConflict(event, former)) {
      return Verdict.SEQUENCE_CONFLICT;
    }
    if ((former == Verdict.EXPIRED && !isJustMeasured(event)) || mayBeDeleted(event)) {
      return hasFact(event, Fact.LOST) ? Verdict.STORED_ONLY : Verdict.EXPIRED;
    }
    return classifyRestart(event, former);
  }

  private boolean isConflict(Cursor event, Verdict former) {
    if (former == Verdict.SEQUENCE_CONFLICT) {
      return true;
    }
    // Another gateway may have given its own timestamp to a copy.
    return allowsRestarts
        ? hasFact(event, Fact.NEAR_COPY) && Timestamps.isFromSetClock(event.getTimestampMs())
        : hasFact(event, Fact.SAME_KEY) || (former.isSaved() && former != Verdict.NEW);
  }

  /** Returns whether the event may be current, although its key and timestamp are old. */
  private boolean mayFollowReboot(Cursor event) {
    return allowsRestarts
        && !events.isBackfill()
        && mayCountFromBoot(event)
        && !isMeasuredBeforeRetention(event);
  }

  /** Any other old date is more likely that of a resent archive, which must not count twice. */
  private boolean mayCountFromBoot(Cursor event) {
    return Timestamps.followsUsualBootTime(event.getTimestampMs())
        || (Timestamps.mayCountFromBoot(event.getTimestampMs())
            && Timestamps.followsUsualBootTime(identities.getFirstTimestampMs(event.getHandle())));
  }

  private boolean mayBeDeleted(Cursor event) {
    if (mayFollowReboot(event)) {
      return false;
    }
    return (hasFact(event, Fact.DELETED) && !followsDeletedEvents(event))
        || (!isJustMeasured(event)
            && !isCurrent(event)
            && identities.isInLostRange(
                event.getHandle(),
                event.getGeneration(),
                event.getOptionalSequence(),
                event.getTimestampMs()));
  }

  /**
   * Returns whether the event is later than every deleted or lost event of its source. A range only
   * bounds its events, and one wrong timestamp can stretch it across the present, so this overrules
   * every range.
   */
  private boolean followsDeletedEvents(Cursor event) {
    KeyBounds bounds = identities.getKeyBounds(event.getHandle());
    return (event.getGeneration() >= bounds.generation()
            && event.getTimestampMs() > bounds.timestampMs())
        || isMeasuredAfter(event, retainedFromMs + Timestamps.MAX_SKEW_MS)
        || (hasRetainedTimestamp(event) && !events.getLookup().hasFastClock(event.getSeries()))
        || isCurrent(event);
  }

  /** Only a source in {@link FastClocks} can have a deleted event with such a timestamp. */
  private boolean hasRetainedTimestamp(Cursor event) {
    return event.getTimestampMs() > retainedFromMs + FastClocks.MAX_LEAD_MS;
  }

  /**
   * A deleted event passes this only if it is resent, not as backfill, just when the cluster's time
   * reaches its wrong timestamp.
   */
  private boolean isCurrent(Cursor event) {
    return !events.isBackfill()
        && hasRetainedTimestamp(event)
        && Math.abs(event.getTimestampMs() - wallClockMs) <= Timestamps.MAX_SKEW_MS
        && !isMeasuredBeforeRetention(event);
  }

  private boolean isMeasuredBeforeRetention(Cursor event) {
    return event.getMeasuredMs() != NULL
        && event.getMeasuredMs() <= retainedFromMs + Timestamps.MEASUREMENT_TOLERANCE_MS;
  }

  /** An upgrade or a loss of history takes longer than the age of such an event. */
  private boolean isJustMeasured(Cursor event) {
    return isMeasuredAfter(event, wallClockMs - Timestamps.MEASUREMENT_TOLERANCE_MS);
  }

  private boolean isMeasuredAfter(Cursor event, long unixMs) {
    return event.getMeasuredMs() > unixMs
        && !Timestamps.isInFuture(event.getMeasuredMs(), wallClockMs);
  }

  private Verdict classifyRestart(Cursor event, Verdict former) {
    if (hasFact(event, Fact.SAME_KEY_NOT_FAR_EARLIER) || former == Verdict.CERTAIN_RESTART) {
      return Verdict.CERTAIN_RESTART;
    }
    if (hasFact(event, Fact.SAME_KEY_AND_VALUES)) {
      return Verdict.REPEATED;
    }
    boolean usedKey = hasFact(event, Fact.SAME_KEY) || former != Verdict.NEW;
    return usedKey || (!event.hasSequence() && !fillsGap(event))
        ? Verdict.POSSIBLE_RESTART
        : Verdict.NEW;
  }

  private boolean fillsGap(Cursor event) {
    long nextTimestampMs = events.getLookup().getNextTimestampMs(event.getProbe());
    long distanceMs =
        nextTimestampMs == NULL ? Long.MAX_VALUE : nextTimestampMs - event.getTimestampMs();
    return fillsGap(
        identities, event.getHandle(), event.getTimestampMs(), distanceMs, silentAfterMs);
  }

  /** {@code distanceMs} is the time from {@code timestampMs} to the source's next saved event. */
  static boolean fillsGap(
      SourceIdentities identities,
      int handle,
      long timestampMs,
      long distanceMs,
      long silentAfterMs) {
    return identities.getFirstTimestampMs(handle) < timestampMs
        && distanceMs > Math.min(silentAfterMs, Timestamps.MAX_SKEW_MS);
  }

  private boolean hasFact(Cursor event, Fact fact) {
    return events.getLookup().hasFact(event.getProbe(), fact);
  }
}
