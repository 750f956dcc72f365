package io.tieline.engine.migration.tracker;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/**
 * Counts the successive intervals of a {@link PaceCounter} whose delays all lie within one
 * reporting interval, plus jitter. Batching causes no more, while the delay of a backlog drifts.
 */
final class DelayRange {
  /**
   * Beside one pause, three of this many intervals are successive. At twice its pace, the delay of
   * a backlog falls by 1.5 reporting intervals in those, and so leaves the range.
   */
  private static final int CURRENT_INTERVAL_COUNT = 6;

  /** Intervals of equal duration include no pause, so this many suffice. */
  private static final int CURRENT_PERIODIC_INTERVAL_COUNT = 3;

  private static final int PERIOD_TOLERANCE_PERCENT = 10;

  private int intervalCount;

  /** The duration of the first interval; 0 if another one differs from it. */
  private long periodMs;

  /** Delays relative to that of the sample before the first interval. */
  private long delayMs;

  private long minDelayMs;
  private long maxDelayMs;

  void clear() {
    intervalCount = 0;
    periodMs = 0;
    delayMs = 0;
    minDelayMs = 0;
    maxDelayMs = 0;
  }

  /**
   * Adds an interval of {@code elapsedMs} in which the timestamps advanced by {@code advanceMs}.
   * Returns whether the series is current.
   */
  boolean addInterval(
      long elapsedMs, long advanceMs, long reportingIntervalMs, int maxTolerancePercent) {
    periodMs = intervalCount++ == 0 ? elapsedMs : periodMs;
    if (Math.abs(elapsedMs - periodMs) > periodMs * PERIOD_TOLERANCE_PERCENT / 100) {
      periodMs = 0;
    }
    delayMs += elapsedMs - advanceMs;
    minDelayMs = Math.min(minDelayMs, delayMs);
    maxDelayMs = Math.max(maxDelayMs, delayMs);
    if (maxDelayMs - minDelayMs - reportingIntervalMs
        > reportingIntervalMs / 100 * LateSeries.JITTER_TOLERANCE_PERCENT) {
      clear();
    }
    return intervalCount >= CURRENT_INTERVAL_COUNT
        || (intervalCount >= CURRENT_PERIODIC_INTERVAL_COUNT
            && Math.abs(delayMs) < intervalCount * periodMs * maxTolerancePercent / 100);
  }

  void encode(WireWriter output) {
    output.writeByte(intervalCount);
    if (intervalCount > 0) {
      output.writeSignedVarLong(periodMs).writeSignedVarLong(delayMs);
      output.writeVarLong(-minDelayMs).writeVarLong(maxDelayMs);
    }
  }

  void decode(WireReader input) {
    clear();
    intervalCount = input.readByte();
    if (intervalCount > 0) {
      periodMs = input.readSignedVarLong();
      delayMs = input.readSignedVarLong();
      minDelayMs = -input.readVarLong();
      maxDelayMs = input.readVarLong();
    }
  }
}
