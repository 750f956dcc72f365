package io.tieline.engine.migration.tracker;

import java.util.Arrays;

/**
 * A fixed-width summary of each source's active history, by handle. With the source's row and ring,
 * it decides the events near the head. It is also the whole header of a source that has one history
 * and whose clock has never jumped.
 */
final class SummaryTable {
  /** The source has an event, and its state is not in format version 1. */
  static final int PRESENT = 1;

  /** See {@link History#timestampSequences}. */
  static final int TIMESTAMP_SEQUENCES = 2;

  /** The last range has exact ends, and the source has no recorded conflict. */
  static final int CONSISTENT = 4;

  /** The source's last page ends at the tail's start, and its steps have not become longer. */
  static final int APPENDABLE = 8;

  static final int FLAG_BITS = 4;

  /** The attributes are the flags, and above them {@link History#usualStepMs}. */
  static final int ATTRIBUTE_BITS = FLAG_BITS + Character.SIZE;

  /**
   * A counter's tail may have a <i>gap window</i>: a bitmap of this many sequences, in which the
   * missing ones are set, and above it the distance of its first sequence from the tail's start.
   */
  static final int WINDOW_BITS = 12;

  static final long WINDOW_MASK = (1L << WINDOW_BITS) - 1;
  static final long MAX_WINDOW_DISTANCE = -1L >>> (ATTRIBUTE_BITS + WINDOW_BITS);

  private static final long ATTRIBUTE_MASK = (1L << ATTRIBUTE_BITS) - 1;

  /** The attributes, and above them the gap window. */
  private static final int STATE = 0;

  private static final int TAIL_START = 1;
  private static final int RANGE_FIRST = 2;
  private static final int RANGE_MIN_MS = 3;
  private static final int STRIDE = 4;

  private long[] values = new long[0];
  private int sourceCount;
  private int fastSourceCount;

  int getCapacity() {
    return values.length / STRIDE;
  }

  void setCapacity(int handleCount) {
    values = Arrays.copyOf(values, Math.multiplyExact(handleCount, STRIDE));
  }

  /** Returns the number of sources that are {@link #PRESENT}. */
  int getSourceCount() {
    return sourceCount;
  }

  /** Returns the number of sources whose usual step passes {@link History#isFastStep}. */
  int getFastSourceCount() {
    return fastSourceCount;
  }

  /** {@code handle} may be above the capacity. */
  boolean hasFlag(int handle, int flag) {
    return handle < getCapacity() && (getAttributes(handle) & flag) != 0;
  }

  int getAttributes(int handle) {
    return (int) (values[handle * STRIDE + STATE] & ATTRIBUTE_MASK);
  }

  int getUsualStepMs(int handle) {
    return getAttributes(handle) >> FLAG_BITS;
  }

  long getTailStart(int handle) {
    return values[handle * STRIDE + TAIL_START];
  }

  /** Returns the first sequence of the last of the history's {@link TimestampBounds}. */
  long getRangeFirst(int handle) {
    return values[handle * STRIDE + RANGE_FIRST];
  }

  /** Returns the lowest timestamp of that range. */
  long getRangeMinMs(int handle) {
    return values[handle * STRIDE + RANGE_MIN_MS];
  }

  /** Returns 0 if the tail has no gap. Otherwise the window's first sequence is missing. */
  long getGapWindow(int handle) {
    return values[handle * STRIDE + STATE] >>> ATTRIBUTE_BITS;
  }

  void setGapWindow(int handle, long window) {
    values[handle * STRIDE + STATE] = window << ATTRIBUTE_BITS | getAttributes(handle);
  }

  void setTailStart(int handle, long sequence) {
    values[handle * STRIDE + TAIL_START] = sequence;
  }

  /** Sets everything but the gap window. */
  void setSummary(int handle, int attributes, long rangeFirst, long rangeMinMs, long tailStart) {
    countSource(handle, -1);
    values[handle * STRIDE + STATE] = getGapWindow(handle) << ATTRIBUTE_BITS | attributes;
    values[handle * STRIDE + RANGE_FIRST] = rangeFirst;
    values[handle * STRIDE + RANGE_MIN_MS] = rangeMinMs;
    setTailStart(handle, tailStart);
    countSource(handle, 1);
  }

  private void countSource(int handle, int increment) {
    sourceCount += hasFlag(handle, PRESENT) ? increment : 0;
    fastSourceCount += History.isFastStep(getUsualStepMs(handle)) ? increment : 0;
  }

  long countHeapBytes() {
    return (long) Long.BYTES * values.length;
  }
}
