package io.tieline.engine.migration;

import static io.tieline.engine.migration.SourceClock.MAX_LAG_MS;
import static io.tieline.engine.migration.SourceClock.NO_BASELINE;

import io.tieline.engine.migration.SourceClock.Rate;
import io.tieline.engine.migration.tracker.EventEvidence;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;

/**
 * Keeps the {@link SourceClock} of each source, on which the tracker's results depend.
 *
 * <p>A regular source has only the owner time and lag of its newest event. A negative lag stands
 * for a lag of 0 after a fall of the baseline. Any other source has {@link #HAS_RECORD}.
 */
final class SourceClocks {
  // Bits 40 to 47 of a source's metadata in formats 2 and 3.
  static final int HAS_RECORD = 0x20;
  private static final int DELAYED = 0x40;

  // A row.
  private static final int FLAGS = 0;
  private static final int ACTIVITY_MS = 1;
  private static final int LAG_MS = 2;
  private static final int BASELINE_MS = 3;
  private static final int REFERENCE_TIME_MS = 4;
  private static final int REFERENCE_TIMESTAMP_MS = 5;

  /** The rate in bits 0-1, {@link #SET_BACK}, a coarse clock's tick, and above them the fall. */
  private static final int RATE_AND_FALL_MS = 6;

  private static final int ROW_LENGTH = 7;

  private static final int RATE_MASK = 3;
  private static final int SET_BACK = 4;
  private static final int FALL_SHIFT = 3;
  private static final int TICK_BITS = Long.bitCount(SourceClock.MAX_TICK_MS);

  /** A stored record may start with markers up to this, each before a value for the rules. */
  private static final long MAX_MARKER = NO_BASELINE + 2;

  private static final long MIN_COMMON_LAG_MS = -250;

  private final SourceClock clock = new SourceClock();
  private long[] rows = new long[0];
  private long timeMs;

  void ensureCapacity(int sourceCount) {
    if (sourceCount > rows.length / ROW_LENGTH) {
      rows = Arrays.copyOf(rows, Math.multiplyExact(sourceCount, ROW_LENGTH));
    }
  }

  void clearSource(int handle) {
    if (handle < rows.length / ROW_LENGTH) {
      setSource(handle, 0, 0, 0);
    }
  }

  void startBatch(long batchTimeMs, long wallClockMs, int formatVersion) {
    timeMs = batchTimeMs;
    clock.formatVersion = formatVersion;
    clock.setTime(timeMs, wallClockMs);
  }

  /** {@code flags} are bits 40 to 47 of the source's metadata. */
  void setSource(int handle, int flags, long activityMs, long lagMs) {
    rows[handle * ROW_LENGTH + FLAGS] = flags & (HAS_RECORD | DELAYED);
    rows[handle * ROW_LENGTH + ACTIVITY_MS] = activityMs;
    rows[handle * ROW_LENGTH + LAG_MS] = lagMs;
  }

  long getActivityMs(int handle) {
    return rows[handle * ROW_LENGTH + ACTIVITY_MS];
  }

  long getBaselineMs(int handle, long headTimestampMs) {
    loadClock(handle, headTimestampMs);
    return clock.baselineMs;
  }

  void shiftBaseline(int handle, long headTimestampMs, long shiftMs) {
    loadClock(handle, headTimestampMs);
    if (clock.baselineMs != NO_BASELINE) {
      clock.baselineMs += shiftMs;
      clock.referenceTimeMs += shiftMs;
      storeRecord(handle);
    }
  }

  /** Returns whether an event {@code stepMs} after the head can take {@link #recordCommonEvent}. */
  boolean isCommonEvent(int handle, long stepMs) {
    long lagMs = computeLagMs(handle, stepMs);
    return rows[handle * ROW_LENGTH + FLAGS] == 0
        && Math.min(lagMs, rows[handle * ROW_LENGTH + LAG_MS]) >= MIN_COMMON_LAG_MS
        && lagMs <= SourceClock.RECOVERED_LAG_MS;
  }

  void recordCommonEvent(int handle, long stepMs) {
    long lagMs = computeLagMs(handle, stepMs);
    long elapsedMs = timeMs - getActivityMs(handle);
    long driftMs = SourceClock.computeUpwardDriftMs(lagMs, elapsedMs - stepMs, elapsedMs);
    setSource(handle, 0, timeMs, lagMs - driftMs);
  }

  private long computeLagMs(int handle, long stepMs) {
    return rows[handle * ROW_LENGTH + LAG_MS] + timeMs - getActivityMs(handle) - stepMs;
  }

  /** Records backfill that has replaced the head with {@code previousTimestampMs}. */
  void recordBackfill(int handle, long previousTimestampMs) {
    loadClock(handle, previousTimestampMs);
    storeRecord(handle);
  }

  /** Records a newest event that is not backfill, and returns whether it is current. */
  boolean recordEvent(
      int handle,
      long timestampMs,
      boolean numbered,
      long previousTimestampMs,
      long headTimestampMs) {
    loadClock(handle, previousTimestampMs);
    clock.recordEvent(timestampMs, timestampMs - previousTimestampMs, numbered);
    if (clock.delayed) {
      rows[handle * ROW_LENGTH + FLAGS] |= DELAYED;
      storeRecord(handle);
      return false;
    }
    long lagMs = clock.getReferenceLagMs();
    if (clock.rate == Rate.RUNNING
        && lagMs <= MAX_LAG_MS
        && clock.fallMs <= (lagMs == 0 ? MAX_LAG_MS : SourceClock.MAX_JITTER_MS)
        && headTimestampMs == timestampMs) {
      setSource(handle, 0, timeMs, lagMs == 0 ? -clock.fallMs : lagMs);
    } else {
      setSource(handle, 0, timeMs, 0);
      storeRecord(handle);
    }
    return true;
  }

  /** See {@link EventEvidence#estimateClockMs}. A draining backlog gives no estimate. */
  long estimateClockMs(int handle, long headTimestampMs) {
    loadClock(handle, headTimestampMs);
    return clock.baselineMs == NO_BASELINE || clock.fallMs > MAX_LAG_MS
        ? EventEvidence.UNKNOWN_CLOCK
        : timeMs - clock.baselineMs;
  }

  /** See {@link SourceClock#setBack}. */
  boolean isSetBack(int handle) {
    return hasRecord(handle) && (rows[handle * ROW_LENGTH + RATE_AND_FALL_MS] & SET_BACK) != 0;
  }

  boolean hasRecord(int handle) {
    return (rows[handle * ROW_LENGTH + FLAGS] & HAS_RECORD) != 0;
  }

  /** Sets {@link #clock} to the state of a source whose newest event had {@code timestampMs}. */
  private void loadClock(int handle, long timestampMs) {
    int offset = handle * ROW_LENGTH;
    clock.delayed = (rows[offset + FLAGS] & DELAYED) != 0;
    if (hasRecord(handle)) {
      long flags = rows[offset + RATE_AND_FALL_MS];
      clock.baselineMs = rows[offset + BASELINE_MS];
      clock.referenceTimeMs = rows[offset + REFERENCE_TIME_MS];
      clock.referenceTimestampMs = rows[offset + REFERENCE_TIMESTAMP_MS];
      clock.rate = Rate.VALUES[(int) flags & RATE_MASK];
      clock.fallMs = flags >>> getFallShift();
      clock.tickMs =
          clock.rate == Rate.COARSE ? (flags >>> FALL_SHIFT) & SourceClock.MAX_TICK_MS : 0;
      clock.setBack = (flags & SET_BACK) != 0;
      return;
    }
    long activityMs = getActivityMs(handle);
    clock.baselineMs =
        activityMs == 0 && timestampMs == 0
            ? NO_BASELINE
            : activityMs - timestampMs - Math.max(0, rows[offset + LAG_MS]);
    clock.referenceTimeMs = activityMs;
    clock.referenceTimestampMs = timestampMs;
    clock.fallMs = Math.max(0, -rows[offset + LAG_MS]);
    clock.rate = Rate.RUNNING;
    clock.tickMs = 0;
    clock.setBack = false;
  }

  private int getFallShift() {
    return clock.rate == Rate.COARSE ? FALL_SHIFT + TICK_BITS : FALL_SHIFT;
  }

  private void storeRecord(int handle) {
    int offset = handle * ROW_LENGTH;
    rows[offset + FLAGS] |= HAS_RECORD;
    rows[offset + BASELINE_MS] = clock.baselineMs;
    rows[offset + REFERENCE_TIME_MS] = clock.referenceTimeMs;
    rows[offset + REFERENCE_TIMESTAMP_MS] = clock.referenceTimestampMs;
    rows[offset + RATE_AND_FALL_MS] =
        Math.min(clock.fallMs, Long.MAX_VALUE >> getFallShift()) << getFallShift()
            | clock.tickMs << FALL_SHIFT
            | (clock.setBack ? SET_BACK : 0)
            | clock.rate.ordinal();
  }

  /** Reads a record of format 2 or 3, whose owner times are relative to {@code originMs}. */
  void readRecord(int handle, long originMs, WireReader input) {
    long baselineMs = input.readSignedVarLong();
    while (baselineMs > NO_BASELINE && baselineMs <= MAX_MARKER) {
      input.readSignedVarLong();
      baselineMs = input.readSignedVarLong();
    }
    int offset = handle * ROW_LENGTH;
    rows[offset + BASELINE_MS] = baselineMs == NO_BASELINE ? NO_BASELINE : baselineMs + originMs;
    rows[offset + REFERENCE_TIME_MS] = input.readSignedVarLong() + originMs;
    rows[offset + REFERENCE_TIMESTAMP_MS] = input.readSignedVarLong();
    rows[offset + RATE_AND_FALL_MS] = input.readVarLong();
  }

  void writeSource(int handle, WireWriter output) {
    for (int index = 0; index < (hasRecord(handle) ? ROW_LENGTH : BASELINE_MS); index++) {
      output.writeSignedVarLong(rows[handle * ROW_LENGTH + index]);
    }
  }

  void readSource(int handle, WireReader input) {
    for (int index = 0; index < (hasRecord(handle) ? ROW_LENGTH : BASELINE_MS); index++) {
      rows[handle * ROW_LENGTH + index] = input.readSignedVarLong();
    }
  }
}
