package io.tieline.engine.identity;

import static io.tieline.api.ActorSchema.NULL;
import static io.tieline.engine.identity.IdentityRow.ACTIVITY_MS;
import static io.tieline.engine.identity.IdentityRow.ATTESTED;
import static io.tieline.engine.identity.IdentityRow.CONFIRMED_OFFSET;
import static io.tieline.engine.identity.IdentityRow.FIRST_TIMESTAMP_MS;
import static io.tieline.engine.identity.IdentityRow.FLAGS;
import static io.tieline.engine.identity.IdentityRow.FLAG_MASK;
import static io.tieline.engine.identity.IdentityRow.GENERATION;
import static io.tieline.engine.identity.IdentityRow.HAS_AMBIGUOUS_EVENT;
import static io.tieline.engine.identity.IdentityRow.HAS_COMPLETE_KEY;
import static io.tieline.engine.identity.IdentityRow.HAS_EARLIER_RUN;
import static io.tieline.engine.identity.IdentityRow.HAS_EVENT;
import static io.tieline.engine.identity.IdentityRow.HAS_MARKS;
import static io.tieline.engine.identity.IdentityRow.HAS_OFFSET;
import static io.tieline.engine.identity.IdentityRow.HAS_PARTIAL_TIME;
import static io.tieline.engine.identity.IdentityRow.HAS_PROBATION;
import static io.tieline.engine.identity.IdentityRow.HAS_RESTART;
import static io.tieline.engine.identity.IdentityRow.LAG_SHIFT;
import static io.tieline.engine.identity.IdentityRow.LIVE;
import static io.tieline.engine.identity.IdentityRow.MAX_LAG_MS;
import static io.tieline.engine.identity.IdentityRow.REPORT_MS;
import static io.tieline.engine.identity.IdentityRow.SEQUENCE;
import static io.tieline.engine.identity.IdentityRow.SHOWN_UNIX_MS;
import static io.tieline.engine.identity.IdentityRow.TIMELY;
import static io.tieline.engine.identity.IdentityRow.TIMESTAMP_MS;
import static io.tieline.engine.identity.IdentityRow.USUAL_OFFSET_MS;
import static io.tieline.engine.identity.Timestamps.MAX_SKEW_MS;
import static io.tieline.engine.identity.Timestamps.MEASUREMENT_TOLERANCE_MS;

import java.util.Arrays;
import java.util.function.IntSupplier;

/**
 * Applies saved events to {@link SourceIdentities}: decides whether each is shown and current, and
 * records how well its age is proven. It never changes a verdict.
 *
 * <p>An event's <i>offset</i> is its arrival time minus its timestamp, and its <i>delay</i> is its
 * offset minus the usual one of its source.
 *
 * <p>A partial event hides no complete one: an event that only partial ones have overtaken is
 * judged as if it had arrived before them.
 */
public final class Display {
  /** An event is overtaken by at most this many sequences, or by as many as precede it. */
  private static final long MAX_MISORDER = 100;

  /** The usual offset rises by at most the elapsed time divided by this. */
  private static final long DRIFT_DIVISOR = 32;

  /** An unset clock with steps up to this counts events or seconds, and so can show no delay. */
  private static final long MAX_COUNTER_STEP = 8;

  /** A clock from this value on counts microseconds or less, and so can show no delay. */
  private static final long MIN_MICROSECOND_TIMESTAMP = 900_000_000_000_000L;

  /** Offsets treat a later timestamp as this one, so that their differences cannot overflow. */
  private static final long MAX_TIMESTAMP_MS = 1L << 61;

  // The flags that applyOrderedEvent requires, among those that it tests.
  private static final long ORDERED_FLAGS = HAS_EVENT | HAS_OFFSET | CONFIRMED_OFFSET | LIVE;
  private static final long ORDERED_MASK =
      ORDERED_FLAGS | HAS_PROBATION | HAS_MARKS | HAS_COMPLETE_KEY;

  /** The silence timeout of the event's source. */
  long liveMs;

  private final long silentAfterMs;

  /** An event without a sequence is not current above this age. */
  private long maxAgeMs = MAX_SKEW_MS;

  private final SourceIdentities identities;
  private final Probation probation = new Probation();
  private final IntSupplier registerOrder;

  // The batch.
  long timeMs;
  boolean periodic;
  private long wallClockMs;
  private long arrivalMs;
  private boolean backfill;
  private boolean hasFormat5Rules;

  // The event.
  long timestampMs;

  /** The event's timestamp minus the shown one. */
  long stepMs;

  /** Whether the event's key is at least the shown one. */
  boolean higher;

  /** Whether the source was live before the event. */
  private boolean live;

  /** Whether the source was live, or its shown partial event is within the silence timeout. */
  boolean recent;

  /** The {@code measured_ms} or else the arrival of the event that this one is compared with. */
  private long shownUnixMs;

  private boolean shownAttested;

  /** Whether that event is a partial one with a recorded time. */
  private boolean shownPartial;

  private boolean partial;
  private boolean overtaken;
  private long[] rows;
  private int offset;
  private long flags;
  private long delayMs;

  /** Whether both the event and the shown one have a sequence, or neither has. */
  private boolean sameKind;

  /** Whether the event completes a probation. */
  private boolean steady;

  /**
   * Creates a display.
   *
   * @param registerOrder calls {@link io.tieline.api.SourceType#compareRegister} for the event that
   *     is being applied
   */
  public Display(SourceIdentities identities, long silentAfterMs, IntSupplier registerOrder) {
    this.registerOrder = registerOrder;
    this.identities = identities;
    rows = identities.rows;
    this.silentAfterMs = silentAfterMs;
    liveMs = silentAfterMs;
  }

  /** Sets the timeout of the next events' source; 0 for the cluster's. */
  public void setExtendedTimeoutMs(long timeoutMs) {
    liveMs = Math.max(silentAfterMs, timeoutMs);
    maxAgeMs = Math.max(MAX_SKEW_MS, timeoutMs);
  }

  /** Sets whether the next events are partial; see {@link Effect#PARTIAL}. */
  public void setPartial(boolean partial) {
    this.partial = partial;
  }

  /**
   * {@code periodic} is false for sources that report only changes, and {@code hasFormat5Rules} for
   * an entry of an earlier disk format.
   */
  public void startBatch(
      long timeMs, long wallClockMs, boolean backfill, boolean periodic, boolean hasFormat5Rules) {
    this.hasFormat5Rules = hasFormat5Rules;
    this.timeMs = timeMs;
    this.wallClockMs = wallClockMs;
    this.backfill = backfill;
    this.periodic = periodic;
    overtaken = false;
    arrivalMs = timeMs - identities.getClock().getShiftMs();
    rows = identities.rows;
  }

  /**
   * Applies a {@link Verdict#NEW} event that is neither backfill nor partial, to a source with the
   * cluster's timeout, if it is in order and current by a confirmed offset. The result is that of
   * {@link #applyEvent}, in straight code. Returns false, and changes nothing, for any other event.
   */
  public boolean applyOrderedEvent(
      int handle, long generation, long sequence, long eventTimestampMs, long measuredMs) {
    long[] values = rows;
    int start = handle * IdentityRow.LENGTH;
    long oldFlags = values[start + FLAGS];
    long oldUnixMs = values[start + SHOWN_UNIX_MS];
    long lateMs = arrivalMs - eventTimestampMs - values[start + USUAL_OFFSET_MS];
    boolean attested = measuredMs != NULL;
    long ageMs = wallClockMs - (attested ? measuredMs : eventTimestampMs);
    long lagMs = Math.abs(ageMs);
    if ((oldFlags & ORDERED_MASK) != ORDERED_FLAGS
        || generation != values[start + GENERATION]
        || sequence < values[start + SEQUENCE]
        || eventTimestampMs < values[start + TIMESTAMP_MS]
        || eventTimestampMs > MAX_TIMESTAMP_MS
        || timeMs > values[start + ACTIVITY_MS] + silentAfterMs
        || (attested
            ? ageMs < -MEASUREMENT_TOLERANCE_MS
                || lagMs > silentAfterMs
                || measuredMs - oldUnixMs < -MEASUREMENT_TOLERANCE_MS
            : Math.abs(lateMs) > silentAfterMs || (sequence == NULL && ageMs > MAX_SKEW_MS))) {
      return false;
    }
    long elapsedMs = Math.max(0, Math.min(wallClockMs - oldUnixMs, silentAfterMs));
    values[start + USUAL_OFFSET_MS] +=
        lateMs <= silentAfterMs ? Math.min(lateMs, elapsedMs / DRIFT_DIVISOR) : lateMs;
    values[start + FLAGS] =
        (oldFlags & FLAG_MASK & ~(HAS_AMBIGUOUS_EVENT | HAS_EARLIER_RUN | TIMELY | ATTESTED))
            | (lagMs <= silentAfterMs ? TIMELY : 0)
            | (attested ? ATTESTED : 0)
            | Math.min(lagMs, MAX_LAG_MS) << LAG_SHIFT;
    values[start + SEQUENCE] = sequence;
    values[start + TIMESTAMP_MS] = eventTimestampMs;
    values[start + SHOWN_UNIX_MS] = attested ? measuredMs : wallClockMs;
    values[start + ACTIVITY_MS] = timeMs;
    values[start + REPORT_MS] = 0;
    return true;
  }

  /** {@code sequence} and {@code measuredMs} may be absent. {@code verdict} must be a saved one. */
  public Effect applyEvent(
      int handle,
      long generation,
      long sequence,
      long eventTimestampMs,
      long measuredMs,
      Verdict verdict) {
    offset = handle * IdentityRow.LENGTH;
    timestampMs = eventTimestampMs;
    boolean first = (rows[offset + FLAGS] & HAS_EVENT) == 0;
    if (first) {
      rows[offset + FLAGS] |= HAS_EVENT;
      rows[offset + FIRST_TIMESTAMP_MS] = timestampMs;
      setShownKey(generation, sequence);
    }
    // No event of applyOrderedEvent follows a silence, so it can ignore the gap.
    boolean followsSilence = hasFormat5Rules && timeMs > rows[offset + ACTIVITY_MS] + liveMs;
    identities.updateGap(handle, generation, sequence, timestampMs, followsSilence, wallClockMs);
    flags = rows[offset + FLAGS];
    long attestedMs = Timestamps.isInFuture(measuredMs, wallClockMs) ? NULL : measuredMs;
    loadShownTime(handle, hasFlag(HAS_PARTIAL_TIME));
    // Without its time, a shown partial event precedes another only by their keys.
    overtaken =
        hasFlag(HAS_COMPLETE_KEY)
            && (!partial || (measuredMs != NULL && !shownPartial))
            && isOvertakenByPartial(handle, generation, sequence, attestedMs, verdict);
    Effect effect =
        overtaken
            ? decideOvertakenEffect(handle, generation, sequence, measuredMs, verdict)
            : decideEffect(handle, generation, sequence, measuredMs, verdict);
    boolean newest = effect.isShown() && !overtaken;
    if (newest) {
      if (partial && !hasFlag(HAS_COMPLETE_KEY)) {
        storeCompleteKey(handle, first ? Marks.NONE : rows[offset + GENERATION]);
      }
      setFlag(HAS_COMPLETE_KEY, partial);
      setFlag(HAS_PARTIAL_TIME, partial && hasFormat5Rules);
      if (hasFlag(HAS_PARTIAL_TIME)) {
        identities.partialTimes.setValue(handle, 0, attestedMs == NULL ? wallClockMs : attestedMs);
        identities.partialTimes.setValue(handle, 1, attestedMs == NULL ? 0 : 1);
      }
    }
    rows[offset + FLAGS] = flags;

    boolean impliesMarks =
        newest
            && !hasFlag(HAS_MARKS)
            && generation == rows[offset + GENERATION]
            && sequence >= rows[offset + SEQUENCE]
            && stepMs >= 0;
    if (impliesMarks) {
      setShownKey(generation, sequence);
    } else if (newest || !isWithinImpliedMarks(generation, sequence)) {
      identities.extendMarks(handle, generation, sequence, timestampMs);
      if (newest) {
        setShownKey(generation, sequence);
      }
      identities.compactMarks(handle);
    }
    return effect;
  }

  private void loadShownTime(int handle, boolean isPartial) {
    RecordTable times = identities.partialTimes;
    shownPartial = isPartial;
    shownUnixMs = isPartial ? times.getValue(handle, 0) : rows[offset + SHOWN_UNIX_MS];
    shownAttested = isPartial ? times.getValue(handle, 1) != 0 : hasFlag(ATTESTED);
  }

  /**
   * Returns the age of the last event of {@link #applyEvent}, which must be shown: by its {@code
   * measuredMs}, or else by its source's clock. Returns {@link Long#MAX_VALUE} if that clock is
   * further ahead than usual, and so dates nothing.
   */
  public long estimateAgeMs(long measuredMs) {
    long ageMs =
        measuredMs != NULL && !Timestamps.isInFuture(measuredMs, wallClockMs)
            ? wallClockMs - measuredMs
            : hasFlag(HAS_OFFSET) ? delayMs : wallClockMs - timestampMs;
    return ageMs < -liveMs ? Long.MAX_VALUE : Math.max(0, ageMs);
  }

  /** Such a late event needs no record, whose page would stay allocated. */
  private boolean isWithinImpliedMarks(long generation, long sequence) {
    return !hasFlag(HAS_MARKS)
        && generation == rows[offset + GENERATION]
        && sequence <= rows[offset + SEQUENCE]
        && timestampMs <= rows[offset + TIMESTAMP_MS];
  }

  /** Returns whether the last event of {@link #applyEvent} precedes only partial events. */
  public boolean isOvertaken() {
    return overtaken;
  }

  /** Returns whether the event is between the last complete event and the shown partial one. */
  private boolean isOvertakenByPartial(
      int handle, long generation, long sequence, long attestedMs, Verdict verdict) {
    RecordTable keys = identities.completeKeys;
    long completeGeneration = keys.getValue(handle, 0);
    long completeSequence = keys.getValue(handle, 1);
    long shownSequence = rows[offset + SEQUENCE];
    boolean precedesShown =
        generation != rows[offset + GENERATION]
            ? generation < rows[offset + GENERATION]
            : sequence == NULL || shownSequence == NULL
                ? timestampMs < rows[offset + TIMESTAMP_MS]
                : sequence < shownSequence;
    boolean followsComplete =
        generation != completeGeneration
            ? generation > completeGeneration
            : timestampMs >= keys.getValue(handle, 2)
                && (sequence == NULL || sequence > completeSequence);
    if (shownPartial && isMeasuredLater(attestedMs)) {
      return false;
    }
    // Unlike the keys, measured_ms orders the event across a restart since the complete one.
    boolean measuredAfterComplete =
        shownPartial
            && attestedMs != NULL
            && attestedMs - rows[offset + SHOWN_UNIX_MS] > MEASUREMENT_TOLERANCE_MS;
    if (shownPartial && isMeasuredEarlier(attestedMs)) {
      return followsComplete || measuredAfterComplete;
    }
    return verdict != Verdict.CERTAIN_RESTART
        && timestampMs <= rows[offset + TIMESTAMP_MS]
        && precedesShown
        && (measuredAfterComplete || (followsComplete && verdict != Verdict.REPEATED));
  }

  /** Judges the event against the last complete one, and leaves the shown key as it is. */
  private Effect decideOvertakenEffect(
      int handle, long generation, long sequence, long measuredMs, Verdict verdict) {
    if (partial) {
      return Effect.LATE;
    }
    loadShownTime(handle, false);
    long[] shownKey = Arrays.copyOfRange(rows, offset + GENERATION, offset + TIMESTAMP_MS + 1);
    RecordTable keys = identities.completeKeys;
    if (keys.getValue(handle, 0) == Marks.NONE) {
      setShownKey(generation, sequence);
    } else {
      System.arraycopy(
          keys.getPage(handle), keys.getOffset(handle), rows, offset + GENERATION, shownKey.length);
    }
    Effect effect = decideEffect(handle, generation, sequence, measuredMs, verdict);
    if (effect.isShown()) {
      setShownKey(generation, sequence);
      storeCompleteKey(handle, generation);
    }
    System.arraycopy(shownKey, 0, rows, offset + GENERATION, shownKey.length);
    return effect;
  }

  /** Stores the shown sequence and timestamp with {@code generation}. */
  private void storeCompleteKey(int handle, long generation) {
    identities.completeKeys.setValue(handle, 0, generation);
    identities.completeKeys.setValue(handle, 1, rows[offset + SEQUENCE]);
    identities.completeKeys.setValue(handle, 2, rows[offset + TIMESTAMP_MS]);
  }

  private Effect decideEffect(
      int handle, long generation, long sequence, long measuredMs, Verdict verdict) {
    stepMs = timestampMs - rows[offset + TIMESTAMP_MS];
    sameKind = (sequence == NULL) == (rows[offset + SEQUENCE] == NULL);
    higher = hasHigherKey(handle, generation, sequence);
    boolean measuredInFuture = Timestamps.isInFuture(measuredMs, wallClockMs);
    long attestedMs = measuredInFuture ? NULL : measuredMs;
    if (verdict == Verdict.OVERTAKEN && !higher && !isMeasuredLater(attestedMs)) {
      return Effect.LATE;
    }
    loadClock(handle);
    Effect effect = decideShown(generation, sequence, attestedMs, verdict);
    if (effect.isShown()) {
      if (partial) {
        effect = Effect.PARTIAL;
        if (hasFormat5Rules && rows[offset + ACTIVITY_MS] == 0 && !hasCompleteEvent(handle)) {
          // No current event will end the probation, which a late event could then pass.
          probation.clear();
        }
      } else {
        long lagMs = Math.abs(wallClockMs - (attestedMs == NULL ? timestampMs : attestedMs));
        effect = decideLive(sequence != NULL, attestedMs != NULL, lagMs <= liveMs);
        recordProof(attestedMs, measuredInFuture ? MAX_LAG_MS : lagMs);
      }
      if (!higher) {
        flags |= HAS_RESTART;
        identities.restarts.setValue(handle, 0, timeMs);
      }
    }
    if (effect == Effect.HELD || effect == Effect.CONTRADICTORY) {
      flags &= ~LIVE;
    }
    setFlag(HAS_PROBATION, probation.isStarted());
    if (probation.isStarted()) {
      probation.storeRecord(identities.probations, handle);
    }
    return effect;
  }

  private boolean hasCompleteEvent(int handle) {
    return !hasFlag(HAS_COMPLETE_KEY) || identities.completeKeys.getValue(handle, 0) != Marks.NONE;
  }

  private void loadClock(int handle) {
    long offsetMs = arrivalMs - Math.min(timestampMs, MAX_TIMESTAMP_MS);
    if (!hasFlag(HAS_OFFSET) && !backfill) {
      // An old first event is taken for a delayed one of a correct clock, until its probation ends.
      flags |= HAS_OFFSET;
      boolean delayed = isOld() && Timestamps.isFromSetClock(timestampMs);
      rows[offset + USUAL_OFFSET_MS] = delayed ? arrivalMs - wallClockMs : offsetMs;
    }
    delayMs = offsetMs - rows[offset + USUAL_OFFSET_MS];
    live = hasFlag(LIVE) && timeMs <= rows[offset + ACTIVITY_MS] + liveMs;
    recent = live || (shownPartial && wallClockMs <= shownUnixMs + liveMs);
    if (hasFlag(HAS_PROBATION)) {
      probation.loadRecord(identities.probations, handle);
    } else {
      probation.clear();
    }
  }

  private boolean hasHigherKey(int handle, long generation, long sequence) {
    long shownSequence = rows[offset + SEQUENCE];
    if (generation != rows[offset + GENERATION]) {
      return generation > rows[offset + GENERATION];
    }
    if (sequence == NULL || shownSequence == NULL) {
      return stepMs >= 0;
    }
    boolean precedesRestart =
        stepMs < 0
            && hasFlag(HAS_RESTART)
            && (hasFlag(TIMELY) || hasRecentRestart(handle))
            && isFarBelow(shownSequence, sequence);
    return sequence >= shownSequence && !precedesRestart;
  }

  /** Returns {@link Effect#HELD} for any event that is shown. */
  private Effect decideShown(long generation, long sequence, long attestedMs, Verdict verdict) {
    boolean sameGeneration = generation == rows[offset + GENERATION];
    boolean mayRestart = verdict != Verdict.NEW || isFarBelow(sequence, rows[offset + SEQUENCE]);
    boolean eligible = higher || mayRestart || !sameKind || !sameGeneration;
    if (hasFormat5Rules) {
      // Each interval of a slow source is a gap, so to fill one is no sign of a late event.
      eligible |= sequence == NULL && liveMs > silentAfterMs;
      eligible &= !(partial && higher && stepMs >= 0);
    }
    steady = eligible && !backfill && probation.addEvent(this);
    if (isMeasuredLater(attestedMs)) {
      return Effect.HELD;
    }
    if (isMeasuredEarlier(attestedMs)) {
      return Effect.LATE;
    }
    boolean weighsEvidence = hasFormat5Rules && sameGeneration && !steady;
    if (higher || steady || (mayRestart && sameGeneration && isRestart(verdict))) {
      return weighsEvidence && isExplainedByRestart() ? Effect.AMBIGUOUS : Effect.HELD;
    }
    if (weighsEvidence && attestedMs == NULL && followsClockStep(sequence, eligible, verdict)) {
      return Effect.HELD;
    }
    if (stepMs > 0) {
      return backfill || attestedMs != NULL ? Effect.AMBIGUOUS : Effect.CONTRADICTORY;
    }
    boolean justOvertaken = sequence == NULL && stepMs >= -liveMs;
    return eligible && !justOvertaken ? Effect.AMBIGUOUS : Effect.LATE;
  }

  /**
   * Returns whether a recorded restart explains why a late event has a higher or a used key. Keys
   * then order nothing, so a timely event yields to no earlier timestamp, and a register to no
   * lower one. A clock that has really stepped passes a probation.
   */
  private boolean isExplainedByRestart() {
    if (!hasFlag(HAS_RESTART)) {
      return false;
    }
    int handle = offset / IdentityRow.LENGTH;
    if (stepMs > MAX_SKEW_MS) {
      return !recent && !isTimely() && hasRecentRestart(handle) && registerOrder.getAsInt() < 0;
    }
    boolean shownTimely =
        shownPartial
            ? recent && Math.abs(shownUnixMs - rows[offset + TIMESTAMP_MS]) <= liveMs
            : live && hasFlag(TIMELY);
    // The former cycle has used the keys of events up to MAX_SKEW_MS after its end.
    long restartAgeMs = timeMs - identities.restarts.getValue(handle, 0);
    return shownTimely
        && stepMs < 0
        && stepMs > -Timestamps.MAX_RESEND_AGE_MS
        && wallClockMs - timestampMs >= restartAgeMs - MAX_SKEW_MS;
  }

  /**
   * Returns whether an event with a lower key needs no probation to replace one that has expired:
   * its clock has returned from the future to the correct time, or its register has risen.
   */
  private boolean followsClockStep(long sequence, boolean eligible, Verdict verdict) {
    if (backfill || recent || stepMs >= 0 || verdict == Verdict.REPEATED) {
      return false;
    }
    if (!isTimely()) {
      return eligible && registerOrder.getAsInt() > 0;
    }
    return (sequence == NULL || !sameKind)
        && timestampMs > shownUnixMs
        && rows[offset + TIMESTAMP_MS] > wallClockMs + liveMs;
  }

  private boolean isTimely() {
    return Math.abs(wallClockMs - timestampMs) <= liveMs;
  }

  private boolean isMeasuredLater(long attestedMs) {
    return attestedMs != NULL && attestedMs - shownUnixMs > MEASUREMENT_TOLERANCE_MS;
  }

  private boolean isMeasuredEarlier(long attestedMs) {
    return attestedMs != NULL
        && shownAttested
        && attestedMs - shownUnixMs < -MEASUREMENT_TOLERANCE_MS;
  }

  /** Returns whether a possible restart needs no probation. */
  private boolean isRestart(Verdict verdict) {
    return !backfill
        && verdict != Verdict.REPEATED
        && (verdict == Verdict.CERTAIN_RESTART || (stepMs > 0 && Math.abs(delayMs) <= liveMs));
  }

  /** {@code timely} is whether the event's clock lag is within the silence timeout. */
  private Effect decideLive(boolean numbered, boolean attested, boolean timely) {
    if (backfill) {
      return Effect.HELD;
    }
    if (attested ? !timely : !isCurrent(timely) || (!numbered && isOld())) {
      return Effect.HELD;
    }
    rows[offset + ACTIVITY_MS] = timeMs;
    rows[offset + REPORT_MS] = 0;
    flags =
        (flags & ~(HAS_AMBIGUOUS_EVENT | HAS_EARLIER_RUN))
            | LIVE
            | (steady || timely ? CONFIRMED_OFFSET : 0);
    setFlag(TIMELY, timely);
    if (hasFlag(CONFIRMED_OFFSET)) {
      boolean jitter = delayMs <= liveMs && !steady;
      rows[offset + USUAL_OFFSET_MS] +=
          jitter ? Math.min(delayMs, getElapsedMs() / DRIFT_DIVISOR) : delayMs;
      probation.clear();
    }
    return Effect.CURRENT;
  }

  /** Judges an event without {@code measured_ms} by the clock of its source. */
  private boolean isCurrent(boolean timely) {
    // After a pause or a restart, a change of a wrong clock can hide a part of the delay.
    long maxDelayMs = timely || (higher && live) ? liveMs : liveMs / 2;
    // Below an offset that is not confirmed, a backlog may still be draining.
    long minDelayMs = hasFlag(CONFIRMED_OFFSET) ? -liveMs : -maxDelayMs;
    if (steady || (delayMs >= minDelayMs && delayMs <= maxDelayMs && (higher || stepMs > 0))) {
      return true;
    }
    if (higher && delayMs < 0 && timestampMs >= MIN_MICROSECOND_TIMESTAMP) {
      return true;
    }
    boolean corrected = timely && ((higher && live) || delayMs < 0);
    boolean setForward = delayMs < 0 && hasFlag(CONFIRMED_OFFSET);
    return corrected || (isInOrder() && (setForward || isStoppedStep()));
  }

  private boolean isStoppedStep() {
    return Probation.isStopped(stepMs, getElapsedMs())
        || (stepMs <= MAX_COUNTER_STEP && !Timestamps.isFromSetClock(timestampMs));
  }

  /** Returns whether the event continues a live source, by its key and its timestamp. */
  private boolean isInOrder() {
    return higher
        && live
        && stepMs >= 0
        && sameKind
        && !(delayMs < 0 && hasRecentRestart(offset / IdentityRow.LENGTH));
  }

  private void recordProof(long attestedMs, long lagMs) {
    flags = (flags & FLAG_MASK) | Math.min(lagMs, MAX_LAG_MS) << LAG_SHIFT;
    setFlag(ATTESTED, attestedMs != NULL);
    rows[offset + SHOWN_UNIX_MS] = attestedMs == NULL ? wallClockMs : attestedMs;
  }

  private void setShownKey(long generation, long sequence) {
    rows[offset + GENERATION] = generation;
    rows[offset + SEQUENCE] = sequence;
    rows[offset + TIMESTAMP_MS] = timestampMs;
  }

  /**
   * Returns whether a counter that fell from {@code high} to {@code low} has probably restarted.
   */
  static boolean isFarBelow(long low, long high) {
    return low != NULL && high != NULL && high - low > Math.max(MAX_MISORDER, low);
  }

  private boolean hasRecentRestart(int handle) {
    return hasFlag(HAS_RESTART) && timeMs <= identities.restarts.getValue(handle, 0) + MAX_SKEW_MS;
  }

  private boolean isOld() {
    return wallClockMs - timestampMs > maxAgeMs;
  }

  /** Returns the time since the shown event, up to the silence timeout. */
  private long getElapsedMs() {
    return Math.max(0, Math.min(wallClockMs - rows[offset + SHOWN_UNIX_MS], liveMs));
  }

  private boolean hasFlag(long flag) {
    return (flags & flag) != 0;
  }

  private void setFlag(long flag, boolean value) {
    flags = value ? flags | flag : flags & ~flag;
  }
}
