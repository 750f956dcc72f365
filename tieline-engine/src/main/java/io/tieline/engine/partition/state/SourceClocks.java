package io.tieline.engine.partition.state;

import static io.tieline.engine.partition.state.SourceTable.DELAYED;
import static io.tieline.engine.partition.state.SourceTable.HAS_CLOCK_RECORD;
import static io.tieline.engine.partition.state.SourceTable.NOT_CURRENT;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;

/**
 * Decides from its timestamp whether the newest event of a source is current.
 *
 * <p>An event's <i>offset</i> is the owner time minus its timestamp. It is the sum of the event's
 * delay and the error of the source's clock, so only its changes carry information. The
 * <i>baseline</i> is the offset of a source's promptly delivered events, and an event's <i>lag</i>
 * is its offset minus the baseline.
 *
 * <p>A regular source needs no memory here: its row has the owner time, timestamp and lag of its
 * newest event, which give the baseline. Any other source has {@link SourceTable#HAS_CLOCK_RECORD}
 * and a record with its baseline and a reference event. That is its newest event if it was current,
 * and otherwise the first event since which the offset has been steady.
 */
final class SourceClocks {
  private static final int RECORD_LENGTH = 3;

  private static final int BASELINE_MS = 0;
  private static final int REFERENCE_TIME_MS = 1;
  private static final int REFERENCE_TIMESTAMP_MS = 2;
  private static final long NO_BASELINE = Long.MIN_VALUE;

  /** The limit on the age of a current event whose timestamp serves as its sequence. */
  private static final long MAX_AGE_MS = 60_000;

  /** The limit on the absolute lag of a current event. */
  private static final long MAX_LAG_MS = 6_000;

  /** The range of lags that {@link #recordCommonEvent} handles. */
  private static final long MIN_COMMON_LAG_MS = -250;

  private static final long MAX_COMMON_LAG_MS = MAX_LAG_MS / 2;

  /** An offset that has been steady for this long is the new baseline. */
  private static final long STEADY_DURATION_MS = 10_000;

  /** An offset is steady if it changes by at most the elapsed time divided by this. */
  private static final long STEADY_RATE_DIVISOR = 16;

  /** A lag up to this is jitter and does not raise the baseline. A slow clock stays at it. */
  private static final long MAX_JITTER_MS = 1_000;

  /** A clock that advances by at most the elapsed time divided by this counts as stopped. */
  private static final long STOPPED_RATE_DIVISOR = 512;

  /** Events that arrive closer together than this can be parts of one backlog. */
  private static final long MIN_REPORT_INTERVAL_MS = 100;

  /** The bounds of {@link #isStopped}'s limit on the step between two timestamps. */
  private static final long MIN_STOPPED_STEP_MS = 8;

  private static final long MAX_STOPPED_STEP_MS = 64;

  private static final long[] COARSE_TICKS_MS = {10_000, 60_000};

  private final SourceTable sources;
  private long[] records = new long[0];

  /**
   * False while only entries of format version 1 have been applied. Those must create no record,
   * because a replica that restored a snapshot of that version has none.
   */
  private boolean tracking;

  private long timeMs;
  private long wallClockMs;
  private boolean backfill;
  private long commonLagMs;

  SourceClocks(SourceTable sources) {
    this.sources = sources;
  }

  void startBatch(long timeMs, long wallClockMs, boolean backfill) {
    this.timeMs = timeMs;
    this.wallClockMs = wallClockMs;
    this.backfill = backfill;
    tracking = true;
  }

  /**
   * Moves every baseline, because the owner time has jumped by {@code excessMs} more than the time
   * that has passed. Otherwise the jump would look like a delay of every source.
   */
  void shiftBaselines(SourceCursor source, long excessMs) {
    for (int handle = 0; tracking && handle < sources.getCount(); handle++) {
      if (!hasRecord(handle) && !sources.isRemoved(handle)) {
        long timestampMs = source.moveTo(handle).getHeadTimestampMs();
        sources.rows[handle * sources.stride + SourceTable.METADATA] |=
            storeRecord(
                handle,
                computeBaselineMs(source, timestampMs),
                source.getActivityMs(),
                timestampMs);
      }
      if (hasRecord(handle) && records[handle * RECORD_LENGTH + BASELINE_MS] != NO_BASELINE) {
        records[handle * RECORD_LENGTH + BASELINE_MS] += excessMs;
        records[handle * RECORD_LENGTH + REFERENCE_TIME_MS] += excessMs;
      }
    }
  }

  /**
   * Returns whether a newest event that is not backfill is current and has a common lag. The source
   * must have no record.
   */
  boolean isCommonEvent(SourceCursor source, EventCursor event) {
    commonLagMs = source.computeLagMs(timeMs, event.getTimestampMs());
    return commonLagMs >= MIN_COMMON_LAG_MS && commonLagMs <= MAX_COMMON_LAG_MS && !isTooOld(event);
  }

  /** Records the event that has just passed {@link #isCommonEvent}. */
  void recordCommonEvent(SourceCursor source) {
    long driftMs =
        computeUpwardDriftMs(
            commonLagMs, commonLagMs - source.getLagMs(), timeMs - source.getActivityMs());
    source.setActivity(timeMs, commonLagMs - driftMs);
  }

  /**
   * Records any newest event, after the sequence tracker has. Returns status flags. If they include
   * {@link SourceTable#NOT_CURRENT}, the caller adds them to the source's flags; otherwise they
   * replace those.
   *
   * @param previousTimestampMs {@link SourceCursor#getHeadTimestampMs} before this event
   */
  long recordEvent(int handle, SourceCursor source, EventCursor event, long previousTimestampMs) {
    long timestampMs = event.getTimestampMs();
    long baselineMs = computeBaselineMs(source, previousTimestampMs);
    long referenceTimeMs = source.getActivityMs();
    long referenceTimestampMs = previousTimestampMs;
    if (hasRecord(handle)) {
      baselineMs = records[handle * RECORD_LENGTH + BASELINE_MS];
      referenceTimeMs = records[handle * RECORD_LENGTH + REFERENCE_TIME_MS];
      referenceTimestampMs = records[handle * RECORD_LENGTH + REFERENCE_TIMESTAMP_MS];
    }
    if (backfill) {
      return NOT_CURRENT | storeRecord(handle, baselineMs, referenceTimeMs, referenceTimestampMs);
    }
    long offsetMs = timeMs - timestampMs;
    long lagMs = offsetMs - baselineMs;
    long elapsedMs = timeMs - referenceTimeMs;
    long stepMs = timestampMs - referenceTimestampMs;
    boolean wasCurrent = (source.getMetadata() & DELAYED) == 0;
    long riseMs = elapsedMs - stepMs;
    if (wasCurrent
        && baselineMs != NO_BASELINE
        && stepMs > 0
        && riseMs > MAX_LAG_MS
        && lagMs - riseMs < -MAX_LAG_MS) {
      // The clock continues from its step forward, so this event's lag counts from there.
      baselineMs = offsetMs - riseMs;
      lagMs = riseMs;
    }
    boolean current = true;
    if (baselineMs == NO_BASELINE
        || (lagMs < 0 && Math.abs(wallClockMs - timestampMs) <= MAX_COMMON_LAG_MS)) {
      baselineMs = offsetMs;
    } else if (lagMs >= -MAX_LAG_MS && lagMs <= (wasCurrent ? MAX_LAG_MS : MAX_COMMON_LAG_MS)) {
      baselineMs +=
          lagMs < 0
              ? Math.max(lagMs, -elapsedMs / STEADY_RATE_DIVISOR)
              : computeUpwardDriftMs(lagMs, elapsedMs - stepMs, elapsedMs);
    } else if (wasCurrent && lagMs > 0) {
      // The baseline stays, because a coarse clock returns to it with its next step.
      // The reference precedes any backfill, over which even a very slow clock advances far.
      current =
          isStopped(timestampMs - previousTimestampMs, elapsedMs)
              || isWithinCoarseTick(timestampMs, stepMs, lagMs);
    } else if (wasCurrent) {
      // A clock that is set forward lowers the offset once, and a backlog with every event.
      long previousLagMs = lagMs + stepMs - elapsedMs;
      if (previousLagMs >= -MAX_LAG_MS) {
        current = elapsedMs >= MIN_REPORT_INTERVAL_MS || previousLagMs > MAX_LAG_MS;
      } else if (stepMs <= elapsedMs + elapsedMs / STEADY_RATE_DIVISOR) {
        baselineMs = offsetMs;
      } else {
        current = false;
      }
      current |= timestampMs >= wallClockMs;
    } else if (elapsedMs >= STEADY_DURATION_MS && isSteady(stepMs, elapsedMs)) {
      baselineMs = offsetMs;
    } else if (keepsReference(stepMs, elapsedMs)) {
      return NOT_CURRENT | storeRecord(handle, baselineMs, referenceTimeMs, referenceTimestampMs);
    } else {
      current = false;
    }
    if (!current || isTooOld(event)) {
      return NOT_CURRENT | DELAYED | storeRecord(handle, baselineMs, timeMs, timestampMs);
    }
    lagMs = offsetMs - baselineMs;
    boolean regular =
        lagMs >= -MAX_LAG_MS && lagMs <= MAX_LAG_MS && source.getHeadTimestampMs() == timestampMs;
    source.setActivity(timeMs, regular ? lagMs : 0);
    return regular ? 0 : storeRecord(handle, baselineMs, timeMs, timestampMs);
  }

  private boolean isTooOld(EventCursor event) {
    return event.getTimestampMs() < wallClockMs - MAX_AGE_MS && !event.hasSequence();
  }

  /** Returns the baseline of a source without a record. */
  private static long computeBaselineMs(SourceCursor source, long headTimestampMs) {
    return source.isSilent() && headTimestampMs == 0
        ? NO_BASELINE
        : source.getActivityMs() - headTimestampMs - source.getLagMs();
  }

  /**
   * Returns how far the baseline follows a current event whose offset has risen by {@code riseMs}.
   * It keeps up with half the steady rate, and does not move while the offset rises faster than
   * that rate, as in a growing backlog.
   */
  private static long computeUpwardDriftMs(long lagMs, long riseMs, long elapsedMs) {
    long maxDriftMs = elapsedMs / STEADY_RATE_DIVISOR - Math.max(0, riseMs);
    return Math.max(0, Math.min(lagMs - MAX_JITTER_MS, maxDriftMs));
  }

  /**
   * Returns whether a clock that advanced by {@code stepMs} between two events is stopped, or
   * counts something other than milliseconds. A delayed event advances by a whole reporting
   * interval.
   */
  private static boolean isStopped(long stepMs, long elapsedMs) {
    return stepMs >= 0
        && stepMs
            <= Math.min(
                MIN_STOPPED_STEP_MS + elapsedMs / STOPPED_RATE_DIVISOR, MAX_STOPPED_STEP_MS);
  }

  /** Returns whether a clock counts in long ticks, and can still be in the tick that it shows. */
  private static boolean isWithinCoarseTick(long timestampMs, long stepMs, long lagMs) {
    for (long tickMs : COARSE_TICKS_MS) {
      if (lagMs < tickMs + MAX_COMMON_LAG_MS && timestampMs % tickMs == 0 && stepMs % tickMs == 0) {
        return true;
      }
    }
    return false;
  }

  private static boolean isSteady(long stepMs, long elapsedMs) {
    return Math.abs(stepMs - elapsedMs) <= computeToleranceMs(elapsedMs)
        || isStopped(stepMs, elapsedMs);
  }

  /**
   * Returns whether a later event can still be steady relative to the reference event. A rise of
   * the offset can be one event's delay, but a fall shows that the reference itself was delayed. An
   * early fall gets half the tolerance, because jitter could otherwise add the rest and restart the
   * wait just before its end.
   */
  private static boolean keepsReference(long stepMs, long elapsedMs) {
    if (elapsedMs <= MAX_COMMON_LAG_MS && stepMs - elapsedMs > computeToleranceMs(elapsedMs) / 2) {
      return false;
    }
    return isSteady(stepMs, elapsedMs)
        || (stepMs < elapsedMs && elapsedMs - stepMs <= MAX_COMMON_LAG_MS);
  }

  private static long computeToleranceMs(long elapsedMs) {
    return Math.min(
        Math.max(elapsedMs, STEADY_DURATION_MS) / STEADY_RATE_DIVISOR, MAX_COMMON_LAG_MS);
  }

  private boolean hasRecord(int handle) {
    return (sources.getMetadata(handle) & HAS_CLOCK_RECORD) != 0;
  }

  /** Returns the flag that the caller must set in the source's status. */
  private long storeRecord(
      int handle, long baselineMs, long referenceTimeMs, long referenceTimestampMs) {
    int offset = handle * RECORD_LENGTH;
    if (offset >= records.length) {
      records = Arrays.copyOf(records, sources.rows.length / sources.stride * RECORD_LENGTH);
    }
    records[offset + BASELINE_MS] = baselineMs;
    records[offset + REFERENCE_TIME_MS] = referenceTimeMs;
    records[offset + REFERENCE_TIMESTAMP_MS] = referenceTimestampMs;
    return HAS_CLOCK_RECORD;
  }

  /** Returns a copy of the source's record; an empty array if it has none. */
  long[] exportRecord(int handle) {
    return hasRecord(handle)
        ? Arrays.copyOfRange(records, handle * RECORD_LENGTH, (handle + 1) * RECORD_LENGTH)
        : new long[0];
  }

  void importRecord(int handle, long[] record) {
    if (record.length > 0) {
      storeRecord(
          handle, record[BASELINE_MS], record[REFERENCE_TIME_MS], record[REFERENCE_TIMESTAMP_MS]);
    }
  }

  /** Writes a record, unless it is empty, with its owner times relative to {@code originMs}. */
  static void writeRecord(WireWriter output, long[] record, long originMs) {
    if (record.length > 0) {
      long baselineMs = record[BASELINE_MS];
      output.writeSignedVarLong(baselineMs == NO_BASELINE ? NO_BASELINE : baselineMs - originMs);
      output.writeSignedVarLong(record[REFERENCE_TIME_MS] - originMs);
      output.writeSignedVarLong(record[REFERENCE_TIMESTAMP_MS]);
    }
  }

  static long[] readRecord(WireReader input, long originMs) {
    long baselineMs = input.readSignedVarLong();
    return new long[] {
      baselineMs == NO_BASELINE ? NO_BASELINE : baselineMs + originMs,
      input.readSignedVarLong() + originMs,
      input.readSignedVarLong()
    };
  }

  void writeSnapshot(WireWriter output) {
    output.writeBoolean(tracking);
    for (int handle = 0; records.length > 0 && handle < sources.getCount(); handle++) {
      if (hasRecord(handle)) {
        writeRecord(output, exportRecord(handle), 0);
      }
    }
  }

  /** Call this once the sources' rows are restored. */
  void restoreSnapshot(WireReader input, int formatVersion) {
    tracking = formatVersion > 1 && input.readBoolean();
    for (int handle = 0; handle < sources.getCount(); handle++) {
      if (formatVersion == 1) {
        sources.rows[handle * sources.stride + SourceTable.ACTIVITY] <<= SourceTable.LAG_BITS;
      } else if (hasRecord(handle)) {
        importRecord(handle, readRecord(input, 0));
      }
    }
  }
}
