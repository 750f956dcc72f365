package io.tieline.engine.migration.tracker;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/**
 * Counts the successive intervals in which the timestamps of a {@link LateSeries} advanced like the
 * wall clock. It gets one event of each burst as a sample.
 */
final class PaceCounter {
  /** This many successive intervals at the pace of the timestamps are no coincidence. */
  private static final int CURRENT_INTERVAL_COUNT = 2;

  /** Events of a stopped clock that arrive more often than this are a backlog. */
  private static final long MIN_STOPPED_INTERVAL_MS = 700;

  /** The arrival time of the latest sample, or 0. */
  long wallClockMs;

  long sequence;
  long timestampMs;
  private int intervalCount;

  /** The duration of the latest interval; 0 unless batching can explain its error. */
  private long lastElapsedMs;

  /** The advance of the timestamps in that interval, minus its duration. */
  private long lastErrorMs;

  private final DelayRange delays = new DelayRange();

  void clear() {
    delays.clear();
    wallClockMs = 0;
    sequence = 0;
    timestampMs = 0;
    intervalCount = 0;
    lastElapsedMs = 0;
    lastErrorMs = 0;
  }

  /**
   * @param inGap whether the sample fills a gap, and so is late at any pace
   * @param intervalMs the source's reporting interval
   */
  void addSample(
      long newSequence,
      long newTimestampMs,
      long newWallClockMs,
      boolean inGap,
      long intervalMs,
      int maxTolerancePercent) {
    if (newSequence == sequence && wallClockMs != 0) {
      // A retry of the burst neither continues nor ends the series.
      return;
    }
    long elapsedMs = newWallClockMs - wallClockMs;
    long advanceMs = newTimestampMs - timestampMs;
    long errorMs = advanceMs - elapsedMs;
    boolean mayBeCurrent = wallClockMs != 0 && newSequence > sequence && !inGap;
    boolean paced =
        mayBeCurrent
            && (advanceMs == 0
                ? newSequence - sequence <= elapsedMs / MIN_STOPPED_INTERVAL_MS
                : Math.abs(errorMs)
                    <= computeToleranceMs(elapsedMs, intervalMs, maxTolerancePercent));
    boolean mayBeBatched =
        mayBeCurrent
            && maxTolerancePercent > LateSeries.JITTER_TOLERANCE_PERCENT
            && Math.abs(errorMs) < Math.min(elapsedMs, advanceMs);
    // A sample that waits for the next request lengthens one interval and shortens the next.
    boolean cancelsLastError =
        mayBeBatched
            && Long.signum(errorMs) * Long.signum(lastErrorMs) < 0
            && Math.abs(errorMs - lastErrorMs) < intervalMs
            && Math.abs(errorMs + lastErrorMs)
                <= computeToleranceMs(elapsedMs + lastElapsedMs, intervalMs, maxTolerancePercent);
    intervalCount = cancelsLastError ? CURRENT_INTERVAL_COUNT : paced ? intervalCount + 1 : 0;
    if (!mayBeCurrent || Math.min(elapsedMs, advanceMs) <= 0) {
      delays.clear();
    } else if (delays.addInterval(elapsedMs, advanceMs, intervalMs, maxTolerancePercent)) {
      intervalCount = CURRENT_INTERVAL_COUNT;
    }
    lastElapsedMs = mayBeBatched ? elapsedMs : 0;
    lastErrorMs = mayBeBatched ? errorMs : 0;
    wallClockMs = newWallClockMs;
    sequence = newSequence;
    timestampMs = newTimestampMs;
  }

  /**
   * Batching causes an error of a fraction of {@code intervalMs}, whatever {@code elapsedMs} is.
   */
  private static long computeToleranceMs(long elapsedMs, long intervalMs, int maxTolerancePercent) {
    return Math.min(
        Math.max(elapsedMs * LateSeries.JITTER_TOLERANCE_PERCENT / 100, intervalMs / 5 * 3),
        elapsedMs * maxTolerancePercent / 100);
  }

  boolean isCurrent() {
    return intervalCount >= CURRENT_INTERVAL_COUNT;
  }

  /** Writes the sample as its differences from the three base values. */
  void encode(WireWriter output, long baseWallClockMs, long baseSequence, long baseTimestampMs) {
    output.writeByte(wallClockMs == 0 ? 0 : intervalCount + 1);
    if (wallClockMs != 0) {
      output.writeSignedVarLong(wallClockMs - baseWallClockMs);
      output.writeSignedVarLong(sequence - baseSequence);
      output.writeSignedVarLong(timestampMs - baseTimestampMs);
      output.writeVarLong(lastElapsedMs).writeSignedVarLong(lastErrorMs);
      delays.encode(output);
    }
  }

  void decode(WireReader input, long baseWallClockMs, long baseSequence, long baseTimestampMs) {
    clear();
    int encodedCount = input.readByte();
    if (encodedCount != 0) {
      intervalCount = encodedCount - 1;
      wallClockMs = baseWallClockMs + input.readSignedVarLong();
      sequence = baseSequence + input.readSignedVarLong();
      timestampMs = baseTimestampMs + input.readSignedVarLong();
      lastElapsedMs = input.readVarLong();
      lastErrorMs = input.readSignedVarLong();
      delays.decode(input);
    }
  }
}
