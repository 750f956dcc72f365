package io.tieline.store;

/**
 * Immutable rows that are not sealed yet, in any order and in their producer's encoding. Any thread
 * may read them. A position holds one row or none.
 */
public interface RowBatch {
  /** The series of a position that holds no row. Every other series is at least 0. */
  long NO_SERIES = -1;

  int getPositionCount();

  /** Returns the series of each position. */
  long[] listSeries();

  /** Returns the timestamp of each position. */
  long[] listTimestamps();

  /** Returns the sequence of each position. */
  long[] listSequences();

  /** Appends the rows at the positions from {@code start} up to {@code end}. */
  void readRows(int start, int end, Rows output);
}
