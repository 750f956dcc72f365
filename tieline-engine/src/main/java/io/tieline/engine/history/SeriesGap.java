package io.tieline.engine.history;

import io.tieline.store.Rows;

/**
 * The keys above one probe that no stored reading of its series has. That holds only for readings
 * from {@link #getMinTimestampMs} to {@link #getMaxTimestampMs}. It belongs to its {@link
 * ReadingLookup}.
 */
public final class SeriesGap {
  /** The span of the timestamps of a gap that {@linkplain #isBounded is bounded}. */
  public static final long MAX_BOUNDED_SPAN_MS = 30 * 86_400_000L;

  /** A search gives up after this many segments. */
  private static final int MAX_SEGMENT_COUNT = 48;

  private final long generation;
  private final boolean numbered;
  private final long probeKey;
  private final long minTimestampMs;
  private final boolean bounded;
  private long endKey = Long.MAX_VALUE;
  private int segmentCount;

  SeriesGap(Rows probes, int probe, boolean bounded) {
    this.bounded = bounded;
    generation = probes.get(probe, ReadingColumns.GENERATION);
    minTimestampMs = probes.get(probe, ReadingColumns.TIMESTAMP);
    numbered = probes.get(probe, ReadingColumns.SEQUENCE) != Rows.ABSENT;
    probeKey = numbered ? probes.get(probe, ReadingColumns.SEQUENCE) : minTimestampMs;
  }

  void addStoredKey(long timestampMs, long sequence) {
    long key = numbered ? sequence : timestampMs;
    endKey = key > probeKey ? Math.min(endKey, key) : endKey;
  }

  void addDeletedRange(DeletedRange range) {
    if (range.maxTimestampMs() >= ReadingLookup.subtractSkew(minTimestampMs)
        && range.minTimestampMs() <= ReadingLookup.addSkew(getMaxTimestampMs())) {
      discardKeys();
    }
  }

  /** Counts a segment that may bound the gap, and returns whether to read it. */
  boolean tryStartSegment() {
    if (++segmentCount > MAX_SEGMENT_COUNT) {
      discardKeys();
    }
    return !isEmpty();
  }

  /** Call this if any reading that may bound the gap cannot be read. */
  void discardKeys() {
    endKey = probeKey;
  }

  boolean isEmpty() {
    return endKey <= getStartKey();
  }

  public long getGeneration() {
    return generation;
  }

  /** Returns whether the keys are sequences, and not timestamps. */
  public boolean isNumbered() {
    return numbered;
  }

  public long getStartKey() {
    return probeKey + 1;
  }

  /** Returns the first key after the gap. */
  public long getEndKey() {
    return endKey;
  }

  public long getMinTimestampMs() {
    return minTimestampMs;
  }

  /**
   * Returns whether it has a highest timestamp. That spares the search for an unset clock all the
   * readings from before its reset.
   */
  public boolean isBounded() {
    return bounded;
  }

  long getMaxTimestampMs() {
    return bounded ? minTimestampMs + MAX_BOUNDED_SPAN_MS : Long.MAX_VALUE;
  }
}
