package io.tieline.engine.partition.state;

import static io.tieline.engine.partition.state.SourceClock.MAX_LAG_MS;
import static io.tieline.engine.partition.state.SourceClock.NO_BASELINE;
import static io.tieline.engine.partition.state.SourceTable.DELAYED;
import static io.tieline.engine.partition.state.SourceTable.HAS_CLOCK_RECORD;
import static io.tieline.engine.partition.state.SourceTable.NOT_CURRENT;

import io.tieline.engine.partition.state.SourceClock.Rate;
import io.tieline.engine.sequence.EventEvidence;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;

/**
 * Keeps the {@link SourceClock} of each source, and so decides whether its newest event is current.
 *
 * <p>A regular source needs no memory here: its clock is running, and its row has the owner time,
 * timestamp and lag of its newest event. A negative lag in a row stands for a lag of 0 after a fall
 * of the baseline. Any other source has {@link SourceTable#HAS_CLOCK_RECORD} and a record.
 */
final class SourceClocks {
  private static final int RECORD_LENGTH = 6;

  private static final int BASELINE_MS = 0;
  private static final int REFERENCE_TIME_MS = 1;
  private static final int REFERENCE_TIMESTAMP_MS = 2;

  /**
   * The clock's rate in bits 0-1, {@link #SET_BACK}, and its fall above. A coarse clock has its
   * tick below its fall.
   */
  private static final int FLAGS_AND_FALL_MS = 3;

  private static final int PROVEN_ERROR_MS = 4;

  /**
   * No baseline has this value. A stored record with a proven error starts with it and that error.
   */
  private static final long PROVEN_ERROR_MARKER = NO_BASELINE + 1;

  private static final int AMBIGUOUS_EVENT_MS = 5;

  /** The value of {@link #AMBIGUOUS_EVENT_MS} without such an event. */
  static final long NO_EVENT = Long.MIN_VALUE;

  /** Like {@link #PROVEN_ERROR_MARKER}, which it follows, for {@link #AMBIGUOUS_EVENT_MS}. */
  private static final long AMBIGUOUS_EVENT_MARKER = NO_BASELINE + 2;

  private static final int RATE_MASK = 3;
  private static final int SET_BACK = 4;
  private static final int FALL_SHIFT = 3;
  private static final int TICK_BITS = Long.bitCount(SourceClock.MAX_TICK_MS);

  /** The range of lags that {@link #computeActivity} handles. */
  private static final long MIN_COMMON_LAG_MS = -250;

  private static final long MAX_COMMON_LAG_MS = SourceClock.RECOVERED_LAG_MS;

  /** How long after an outage a step back of the wall clock corrects its length. */
  private static final long MAX_CORRECTION_DELAY_MS = 60_000;

  private final SourceClock clock = new SourceClock();
  private final SourceTable sources;
  private long[] records = new long[0];

  /**
   * False while only entries of format version 1 have been applied. Those must create no record,
   * because a replica that restored a snapshot of that version has none.
   */
  private boolean tracking;

  /** The sum of all {@linkplain #shiftBaselines shifts}. */
  long totalShiftMs;

  /** The length of the last outage by the wall clock, less corrections, and its end. */
  private long outageMs;

  long outageEndMs;

  /** How far the wall clock has stepped forward since that end. */
  private long wallClockLeadMs;

  private long timeMs;
  private boolean backfill;

  SourceClocks(SourceTable sources) {
    this.sources = sources;
  }

  void startBatch(long timeMs, long wallClockMs, boolean backfill, int formatVersion) {
    clock.formatVersion = formatVersion;
    this.timeMs = timeMs;
    this.backfill = backfill;
    tracking = true;
    clock.setTime(timeMs, wallClockMs);
  }

  /**
   * Moves every baseline, because the owner time has jumped by {@code excessMs} more than the time
   * that has passed. Otherwise the jump would look like a delay of every source.
   */
  void shiftBaselines(SourceCursor source, long excessMs) {
    if (tracking) {
      totalShiftMs += excessMs;
      for (int handle = 0; handle < sources.getCount(); handle++) {
        shiftBaseline(handle, source, excessMs);
      }
    }
  }

  void recordOutage(long wallClockStepMs, long endMs) {
    outageMs = tracking ? Math.max(0, wallClockStepMs) : 0;
    outageEndMs = tracking ? endMs : 0;
    wallClockLeadMs = 0;
  }

  /**
   * The wall clock has stepped back by {@code stepMs}, which may be negative. If an outage has just
   * ended with only two voters, the median was the later of their clocks, and the owner time has
   * jumped too far.
   */
  void correctOutage(SourceCursor source, long stepMs, long nowMs) {
    long excessMs = Math.min(stepMs - wallClockLeadMs, outageMs);
    wallClockLeadMs = outageMs == 0 ? 0 : Math.max(0, wallClockLeadMs - stepMs);
    if (excessMs > 0 && nowMs - outageEndMs <= MAX_CORRECTION_DELAY_MS) {
      outageMs -= excessMs;
      shiftBaselines(source, excessMs);
    }
  }

  void shiftBaseline(int handle, SourceCursor source, long excessMs) {
    if (!sources.isRemoved(handle)) {
      loadClock(handle, source.moveTo(handle), source.getHeadTimestampMs());
      if (clock.baselineMs != NO_BASELINE) {
        clock.baselineMs += excessMs;
        clock.referenceTimeMs += excessMs;
      }
      sources.rows[handle * sources.stride + SourceTable.METADATA] |= storeRecord(handle);
    }
  }

  /**
   * Returns the lag of a newest event whose timestamp is {@code stepMs} after the previous one. The
   * source must have no record; {@code activity} is its {@link SourceTable#ACTIVITY}.
   */
  static long computeLagMs(long activity, long timeMs, long stepMs) {
    return (short) activity + timeMs - (activity >> SourceTable.LAG_BITS) - stepMs;
  }

  /** Returns whether such an event is current unless it is backfill or too old, and is common. */
  static boolean isCommonLag(long activity, long lagMs) {
    return lagMs >= MIN_COMMON_LAG_MS
        && lagMs <= MAX_COMMON_LAG_MS
        && (short) activity >= MIN_COMMON_LAG_MS;
  }

  /** Returns a source's {@link SourceTable#ACTIVITY} after an event with a common lag. */
  static long computeActivity(long activity, long timeMs, long lagMs) {
    long driftMs =
        lagMs <= SourceClock.MAX_JITTER_MS
            ? 0
            : SourceClock.computeUpwardDriftMs(
                lagMs, lagMs - (short) activity, timeMs - (activity >> SourceTable.LAG_BITS));
    return SourceTable.encodeActivity(timeMs, lagMs - driftMs);
  }

  /** Returns whether an event without a sequence is too old to be current. */
  static boolean isTooOld(long timestampMs, long wallClockMs) {
    return timestampMs < wallClockMs - SourceClock.MAX_AGE_MS;
  }

  /**
   * Records any newest event, after the sequence tracker has. Returns status flags. If they include
   * {@link SourceTable#NOT_CURRENT}, the caller adds them to the source's flags; otherwise they
   * replace those.
   *
   * @param previousTimestampMs {@link SourceCursor#getHeadTimestampMs} before this event
   */
  long recordEvent(
      int handle,
      SourceCursor source,
      long timestampMs,
      boolean hasSequence,
      long previousTimestampMs) {
    loadClock(handle, source, previousTimestampMs);
    if (backfill) {
      return NOT_CURRENT | storeRecord(handle);
    }
    clock.recordEvent(timestampMs, timestampMs - previousTimestampMs, hasSequence);
    clock.updateProvenError(timestampMs - previousTimestampMs, source.getActivityMs());
    if (clock.delayed) {
      return NOT_CURRENT | DELAYED | storeRecord(handle);
    }
    long lagMs = clock.getReferenceLagMs();
    // A row has a lag or a fall. A fall within the jitter is dropped once the offset has risen.
    if (clock.rate == Rate.RUNNING
        && clock.provenErrorMs == 0
        && lagMs <= MAX_LAG_MS
        && clock.fallMs <= (lagMs == 0 ? MAX_LAG_MS : SourceClock.MAX_JITTER_MS)
        && source.getHeadTimestampMs() == timestampMs) {
      source.setActivity(timeMs, lagMs == 0 ? -clock.fallMs : lagMs);
      return 0;
    }
    source.setActivity(timeMs, 0);
    return storeRecord(handle);
  }

  /** See {@link EventEvidence#estimateClockMs}. A draining backlog gives no estimate. */
  long estimateClockMs(int handle, SourceCursor source) {
    loadClock(handle, source, source.getHeadTimestampMs());
    return clock.baselineMs == NO_BASELINE || clock.fallMs > MAX_LAG_MS
        ? EventEvidence.UNKNOWN_CLOCK
        : timeMs - clock.baselineMs;
  }

  /** Loads the records of the handles that are not negative, if the first of them has one. */
  void loadRecords(long[] handles, int count) {
    if (handles[0] < 0 || !hasRecord((int) handles[0])) {
      return;
    }
    long sum = 0;
    for (int index = 0; index < count; index++) {
      int offset = (int) handles[index] * RECORD_LENGTH;
      if (offset >= 0 && offset < records.length) {
        sum += records[offset] + records[offset + RECORD_LENGTH - 1];
      }
    }
    sources.loader.loadedSum = sum;
  }

  /** See {@link SourceClock#setBack}. */
  boolean isSetBack(int handle) {
    return hasRecord(handle)
        && (records[handle * RECORD_LENGTH + FLAGS_AND_FALL_MS] & SET_BACK) != 0;
  }

  /** Records an event that may follow the cursor's known zero. */
  void recordAmbiguousEvent(int handle, SourceCursor source, long eventTimeMs) {
    loadClock(handle, source, source.getHeadTimestampMs());
    sources.rows[handle * sources.stride + SourceTable.METADATA] |= storeRecord(handle);
    records[handle * RECORD_LENGTH + AMBIGUOUS_EVENT_MS] = eventTimeMs;
  }

  /** Returns the owner time of the last {@link #recordAmbiguousEvent}, or {@link #NO_EVENT}. */
  long getAmbiguousEventMs(int handle) {
    return hasRecord(handle) ? records[handle * RECORD_LENGTH + AMBIGUOUS_EVENT_MS] : NO_EVENT;
  }

  /** See {@link SourceTable#computePossibleDelayMs}. */
  long computePossibleDelayMs(int handle, SourceCursor source, long wallClockOffsetMs) {
    loadClock(handle, source, source.getHeadTimestampMs());
    if (clock.baselineMs == NO_BASELINE) {
      return 0;
    }
    // A current event can lag behind the baseline. The lag of a coarse clock is part of its tick.
    long lagMs = clock.rate == Rate.COARSE || clock.delayed ? 0 : clock.getReferenceLagMs();
    long ageMs = clock.baselineMs + wallClockOffsetMs + (lagMs <= MAX_LAG_MS ? lagMs : 0);
    return ageMs > SourceClock.MAX_DELAY_MS ? 0 : ageMs - clock.provenErrorMs;
  }

  private boolean hasRecord(int handle) {
    return (sources.getMetadata(handle) & HAS_CLOCK_RECORD) != 0;
  }

  /** Sets {@link #clock} to the state of a source whose newest event had {@code timestampMs}. */
  private void loadClock(int handle, SourceCursor source, long timestampMs) {
    clock.delayed = (source.getMetadata() & DELAYED) != 0;
    if (hasRecord(handle)) {
      int offset = handle * RECORD_LENGTH;
      long flags = records[offset + FLAGS_AND_FALL_MS];
      clock.baselineMs = records[offset + BASELINE_MS];
      clock.referenceTimeMs = records[offset + REFERENCE_TIME_MS];
      clock.referenceTimestampMs = records[offset + REFERENCE_TIMESTAMP_MS];
      clock.provenErrorMs = records[offset + PROVEN_ERROR_MS];
      clock.rate = Rate.VALUES[(int) flags & RATE_MASK];
      clock.fallMs = flags >>> getFallShift();
      clock.tickMs =
          clock.rate == Rate.COARSE ? (flags >>> FALL_SHIFT) & SourceClock.MAX_TICK_MS : 0;
      clock.setBack = (flags & SET_BACK) != 0;
      return;
    }
    clock.baselineMs =
        source.isSilent() && timestampMs == 0
            ? NO_BASELINE
            : source.getActivityMs() - timestampMs - Math.max(0, source.getLagMs());
    clock.referenceTimeMs = source.getActivityMs();
    clock.referenceTimestampMs = timestampMs;
    clock.fallMs = Math.max(0, -source.getLagMs());
    clock.rate = Rate.RUNNING;
    clock.tickMs = 0;
    clock.setBack = false;
    clock.provenErrorMs = 0;
  }

  private int getFallShift() {
    return clock.rate == Rate.COARSE ? FALL_SHIFT + TICK_BITS : FALL_SHIFT;
  }

  /** Stores {@link #clock}. Returns the flag that the caller must set in the source's status. */
  private long storeRecord(int handle) {
    int offset = allocateRecord(handle);
    records[offset + AMBIGUOUS_EVENT_MS] = getAmbiguousEventMs(handle);
    records[offset + BASELINE_MS] = clock.baselineMs;
    records[offset + PROVEN_ERROR_MS] = clock.provenErrorMs;
    records[offset + REFERENCE_TIME_MS] = clock.referenceTimeMs;
    records[offset + REFERENCE_TIMESTAMP_MS] = clock.referenceTimestampMs;
    records[offset + FLAGS_AND_FALL_MS] =
        Math.min(clock.fallMs, Long.MAX_VALUE >> getFallShift()) << getFallShift()
            | clock.tickMs << FALL_SHIFT
            | (clock.setBack ? SET_BACK : 0)
            | clock.rate.ordinal();
    return HAS_CLOCK_RECORD;
  }

  /** Returns the offset of a source's record. */
  private int allocateRecord(int handle) {
    int offset = handle * RECORD_LENGTH;
    if (offset >= records.length) {
      records = Arrays.copyOf(records, sources.rows.length / sources.stride * RECORD_LENGTH);
    }
    return offset;
  }

  /** Returns a copy of the source's record; an empty array if it has none. */
  long[] exportRecord(int handle) {
    return hasRecord(handle)
        ? Arrays.copyOfRange(records, handle * RECORD_LENGTH, (handle + 1) * RECORD_LENGTH)
        : new long[0];
  }

  void importRecord(int handle, long[] record) {
    if (record.length > 0) {
      int offset = allocateRecord(handle);
      System.arraycopy(record, 0, records, offset, RECORD_LENGTH);
    }
  }

  /** Writes a record, unless it is empty, with its owner times relative to {@code originMs}. */
  static void writeRecord(WireWriter output, long[] record, long originMs) {
    if (record.length > 0) {
      if (record[PROVEN_ERROR_MS] > 0) {
        output.writeSignedVarLong(PROVEN_ERROR_MARKER).writeVarLong(record[PROVEN_ERROR_MS]);
      }
      if (record[AMBIGUOUS_EVENT_MS] != NO_EVENT) {
        output.writeSignedVarLong(AMBIGUOUS_EVENT_MARKER);
        output.writeSignedVarLong(record[AMBIGUOUS_EVENT_MS] - originMs);
      }
      long baselineMs = record[BASELINE_MS];
      output.writeSignedVarLong(baselineMs == NO_BASELINE ? NO_BASELINE : baselineMs - originMs);
      output.writeSignedVarLong(record[REFERENCE_TIME_MS] - originMs);
      output.writeSignedVarLong(record[REFERENCE_TIMESTAMP_MS]);

      output.writeVarLong(record[FLAGS_AND_FALL_MS]);
    }
  }

  static long[] readRecord(WireReader input, long originMs) {
    long baselineMs = input.readSignedVarLong();
    long provenErrorMs = 0;
    if (baselineMs == PROVEN_ERROR_MARKER) {
      provenErrorMs = input.readVarLong();
      baselineMs = input.readSignedVarLong();
    }
    long ambiguousEventMs = NO_EVENT;
    if (baselineMs == AMBIGUOUS_EVENT_MARKER) {
      ambiguousEventMs = input.readSignedVarLong() + originMs;
      baselineMs = input.readSignedVarLong();
    }
    return new long[] {
      baselineMs == NO_BASELINE ? NO_BASELINE : baselineMs + originMs,
      input.readSignedVarLong() + originMs,
      input.readSignedVarLong(),
      input.readVarLong(),
      provenErrorMs,
      ambiguousEventMs
    };
  }

  void writeSnapshot(WireWriter output) {
    output.writeBoolean(tracking).writeVarLong(totalShiftMs);
    output.writeVarLong(outageMs).writeVarLong(outageEndMs).writeVarLong(wallClockLeadMs);
    for (int handle = 0; records.length > 0 && handle < sources.getCount(); handle++) {
      if (hasRecord(handle)) {
        writeRecord(output, exportRecord(handle), 0);
      }
    }
  }

  /** Call this once the sources' rows are restored. */
  void restoreSnapshot(WireReader input, int formatVersion) {
    tracking = formatVersion > 1 && input.readBoolean();
    if (formatVersion > 1) {
      totalShiftMs = input.readVarLong();
      outageMs = input.readVarLong();
      outageEndMs = input.readVarLong();
      wallClockLeadMs = input.readVarLong();
    }
    for (int handle = 0; handle < sources.getCount(); handle++) {
      if (formatVersion == 1) {
        sources.rows[handle * sources.stride + SourceTable.ACTIVITY] <<= SourceTable.LAG_BITS;
      } else if (hasRecord(handle)) {
        importRecord(handle, readRecord(input, 0));
      }
    }
  }
}
