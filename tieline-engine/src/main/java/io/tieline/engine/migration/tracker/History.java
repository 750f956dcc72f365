package io.tieline.engine.migration.tracker;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/**
 * The decoded header of one generation and domain of one source; a reusable work area.
 *
 * <p>The <i>time domain</i> has the sequences that are plausible Unix times in milliseconds, and
 * the counter domain has all others. With a history for each, a source can alternate between
 * counters and timestamps. The domain depends only on the sequence, so an event has exactly one
 * history.
 */
final class History {
  /** The time domain starts at this value, in 2004, and ends at a multiple of it, in 2109. */
  static final long MIN_TIME_SEQUENCE = 1L << 40;

  static final long TIME_SEQUENCE_LIMIT = 4 * MIN_TIME_SEQUENCE;

  /** A source is <i>fast</i> if its usual step is below this. */
  static final int FAST_STEP_LIMIT_MS = 900;

  private static final int TIME_DOMAIN = 1;
  private static final int HAS_USUAL_STEP = 2;
  private static final int HAS_SLOWER_STEPS = 4;
  private static final int TIMESTAMP_SEQUENCES = 8;
  private static final int HAS_CONFLICTS = 16;
  private static final int FLAG_BITS = 5;

  final TimestampBounds bounds = new TimestampBounds();
  final ConflictRecord conflicts = new ConflictRecord();
  long generation;
  boolean timeDomain;
  int pageCount;

  /** Whether a timestamp has served as a sequence, so that a step may be a duration. */
  boolean timestampSequences;

  /** The saved sequence at which the pages end and the tail starts; the head, unless active. */
  long tailStart;

  /** The usual step between timestamps that serve as sequences, or 0 if it is not known. */
  int usualStepMs;

  /** The wall-clock time since which most steps were longer than the usual one, or 0. */
  long slowerSinceMs;

  /**
   * The source's recent clock offset, in {@link RingControl}'s encoding. It is stored in the row.
   */
  int clockOffset;

  /** Whether an event of the ring's current sample was delayed. It is stored in the row. */
  boolean delayedSample;

  /**
   * When another history replaced this one as the active one, or 0. Never below the head's
   * timestamp then.
   */
  long deactivatedMs;

  static boolean isInTimeDomain(long sequence) {
    return sequence >= MIN_TIME_SEQUENCE && sequence < TIME_SEQUENCE_LIMIT;
  }

  static boolean isFastStep(int usualStepMs) {
    return usualStepMs > 0 && usualStepMs < FAST_STEP_LIMIT_MS;
  }

  /** Makes this the history of one event. */
  void reset(long newGeneration, long sequence, long timestampMs) {
    generation = newGeneration;
    timeDomain = isInTimeDomain(sequence);
    pageCount = 0;
    timestampSequences = sequence == timestampMs;
    tailStart = sequence;
    usualStepMs = 0;
    clockOffset = 0;
    delayedSample = false;
    slowerSinceMs = 0;
    deactivatedMs = 0;
    conflicts.clear();
    bounds.reset(sequence, sequence, timestampMs, timestampMs);
  }

  /** Updates the header for a new event, whose sequence the caller adds to the steps. */
  void addEvent(long sequence, long timestampMs) {
    timestampSequences |= sequence == timestampMs;
    bounds.addEvent(sequence, timestampMs);
  }

  long getHeadSequence() {
    return bounds.getLastRange().last;
  }

  long getHeadTimestampMs() {
    return bounds.getLastRange().maxMs;
  }

  void setHead(long sequence, long timestampMs) {
    bounds.getLastRange().last = sequence;
    bounds.getLastRange().maxMs = timestampMs;
  }

  /** Returns whether the head's timestamp serves as its sequence. */
  boolean hasTimestampHead() {
    return getHeadSequence() == getHeadTimestampMs();
  }

  int getMinUsualStepMs() {
    return usualStepMs - usualStepMs / 4;
  }

  /** This is below twice {@link #getMinUsualStepMs}, so a usual step has no room for a reading. */
  int getMaxUsualStepMs() {
    return usualStepMs + usualStepMs / 4;
  }

  /**
   * Omits the generation and the head of the {@code active} history, which are in the source's row,
   * and what {@link SummaryTable} has of it.
   */
  void encode(boolean active, WireWriter output) {
    output.writeVarLong(
        pageCount << FLAG_BITS
            | (conflicts.isEmpty() ? 0 : HAS_CONFLICTS)
            | (timeDomain ? TIME_DOMAIN : 0)
            | (usualStepMs != 0 && !active ? HAS_USUAL_STEP : 0)
            | (timestampSequences ? TIMESTAMP_SEQUENCES : 0)
            | (slowerSinceMs != 0 ? HAS_SLOWER_STEPS : 0));
    bounds.encode(output);
    if (!conflicts.isEmpty()) {
      conflicts.encode(output);
    }
    if (usualStepMs != 0 && !active) {
      output.writeVarLong(usualStepMs);
    }
    if (slowerSinceMs != 0) {
      output.writeVarLong(slowerSinceMs);
    }
    if (!active) {
      output
          .writeVarLong(tailStart - bounds.getRange(0).first)
          .writeVarLong(generation)
          .writeVarLong(getHeadTimestampMs())
          .writeVarLong(deactivatedMs);
    }
  }

  void decode(boolean active, WireReader input) {
    int flags = input.readVarInt();
    pageCount = flags >> FLAG_BITS;
    timeDomain = (flags & TIME_DOMAIN) != 0;
    timestampSequences = (flags & TIMESTAMP_SEQUENCES) != 0;
    clockOffset = 0;
    delayedSample = false;
    bounds.decode(input);
    conflicts.clear();
    if ((flags & HAS_CONFLICTS) != 0) {
      conflicts.decode(input);
    }
    usualStepMs = (flags & HAS_USUAL_STEP) != 0 ? input.readVarInt() : 0;
    slowerSinceMs = (flags & HAS_SLOWER_STEPS) != 0 ? input.readVarLong() : 0;
    if (!active) {
      tailStart = bounds.getRange(0).first + input.readVarLong();
      generation = input.readVarLong();
      setHead(tailStart, input.readVarLong());
      deactivatedMs = input.readVarLong();
    }
  }
}
