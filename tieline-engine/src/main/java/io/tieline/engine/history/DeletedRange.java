package io.tieline.engine.history;

import io.tieline.store.Rows;

/**
 * Bounds on the generations, sequences and timestamps of deleted readings of one source. All are
 * included. A reading without a sequence has {@link #NO_SEQUENCE}.
 *
 * @param stepMs the usual time between its readings, if they have no sequences; 0 if unknown, and
 *     {@link #LOST_STEP} if the range only bounds the readings of a lost segment
 */
record DeletedRange(
    long minGeneration,
    long maxGeneration,
    long minSequence,
    long maxSequence,
    long minTimestampMs,
    long maxTimestampMs,
    long stepMs) {
  static final long NO_SEQUENCE = -1;
  static final long LOST_STEP = -1;

  static DeletedRange createForReading(Rows readings, int row) {
    long generation = readings.get(row, ReadingColumns.GENERATION);
    long sequence = Math.max(NO_SEQUENCE, readings.get(row, ReadingColumns.SEQUENCE));
    long timestampMs = readings.get(row, ReadingColumns.TIMESTAMP);
    return new DeletedRange(
        generation, generation, sequence, sequence, timestampMs, timestampMs, 0);
  }

  /** Reads a row of a segment of the kind {@link Segment.Kind#DELETED_RANGES}. */
  static DeletedRange decodeRow(Rows rows, int row) {
    return new DeletedRange(
        rows.get(row, 2),
        rows.get(row, 3),
        rows.get(row, 4),
        rows.get(row, 5),
        rows.get(row, 6),
        rows.get(row, Rows.TIMESTAMP),
        rows.get(row, 7));
  }

  /** Orders by the kind of key, and then by the first generation, timestamp and sequence. */
  int compareByStart(DeletedRange other) {
    int order = Boolean.compare(hasSequences(), other.hasSequences());
    order = order != 0 ? order : Long.compare(minGeneration, other.minGeneration);
    order = order != 0 ? order : Long.compare(minTimestampMs, other.minTimestampMs);
    return order != 0 ? order : Long.compare(minSequence, other.minSequence);
  }

  /** Orders as a segment orders the rows of {@link #encodeRow}. */
  int compareAsRow(DeletedRange other) {
    if (maxTimestampMs != other.maxTimestampMs) {
      return Long.compare(maxTimestampMs, other.maxTimestampMs);
    }
    Rows rows = new Rows();
    encodeRow(0, rows);
    other.encodeRow(0, rows);
    return rows.compareRow(0, rows, 1);
  }

  void encodeRow(long series, Rows output) {
    output.addRow(
        series,
        0,
        maxTimestampMs,
        minGeneration,
        maxGeneration,
        minSequence,
        maxSequence,
        minTimestampMs,
        stepMs);
  }

  boolean hasSequences() {
    return maxSequence != NO_SEQUENCE;
  }

  boolean isLost() {
    return stepMs == LOST_STEP;
  }

  boolean containsReading(Rows readings, int row) {
    return mergeWith(createForReading(readings, row), stepMs).equals(this);
  }

  DeletedRange mergeWith(DeletedRange other, long newStepMs) {
    return new DeletedRange(
        Math.min(minGeneration, other.minGeneration),
        Math.max(maxGeneration, other.maxGeneration),
        Math.min(minSequence, other.minSequence),
        Math.max(maxSequence, other.maxSequence),
        Math.min(minTimestampMs, other.minTimestampMs),
        Math.max(maxTimestampMs, other.maxTimestampMs),
        isLost() || other.isLost() ? LOST_STEP : newStepMs);
  }

  /**
   * Returns the time between this range and {@code next}; infinite between two generations or kinds
   * of key.
   */
  double computeGapMs(DeletedRange next) {
    return hasSequences() == next.hasSequences() && maxGeneration == next.minGeneration
        ? (double) next.minTimestampMs - maxTimestampMs
        : Double.POSITIVE_INFINITY;
  }

  /** Returns whether no reading is missing between this range and {@code next}. */
  boolean isContinuedBy(DeletedRange next, long usualStepMs) {
    double gapMs = computeGapMs(next);
    return hasSequences()
        ? Double.isFinite(gapMs) && next.minSequence - 1 == maxSequence
        : gapMs <= 1.5 * usualStepMs;
  }
}
