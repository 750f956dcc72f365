package io.tieline.engine.migration.tracker;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;

/**
 * Bounds on the timestamps of a history's events, by range of sequences. The ranges ascend and are
 * disjoint. Every saved event is within the bounds of its range, so an event outside them is no
 * retry.
 *
 * <p>A jump of the source's clock starts a range, so that one wrong timestamp does not widen the
 * bounds of other events. The last range always ends with the head: the event with the highest
 * sequence.
 */
final class TimestampBounds {
  /** A longer or negative step between timestamps starts a range. */
  static final long MAX_STEP_MS = 60_000;

  private static final int COUNT_BITS = 2;
  private static final int MAX_RANGE_COUNT = 1 << COUNT_BITS;

  /** The sequences from {@code first} to {@code last}, and the bounds on their timestamps. */
  static final class Range {
    long first;
    long last;
    long minMs;
    long maxMs;

    /**
     * Whether {@code first} has the timestamp {@code minMs}, and {@code last} has {@code maxMs}.
     */
    boolean exactEnds;

    /** Returns whether a saved event with {@code sequence} can have {@code timestampMs}. */
    boolean admitsEvent(long sequence, long timestampMs) {
      if (hasExactTimestamp(sequence)) {
        return timestampMs == (sequence == first ? minMs : maxMs);
      }
      return timestampMs >= minMs && timestampMs <= maxMs;
    }

    boolean hasExactTimestamp(long sequence) {
      return exactEnds && (sequence == first || sequence == last);
    }

    private void setEvent(long sequence, long timestampMs) {
      first = sequence;
      last = sequence;
      minMs = timestampMs;
      maxMs = timestampMs;
      exactEnds = true;
    }

    private boolean hasTimestampSequences() {
      return first == minMs && last == maxMs;
    }
  }

  private final Range[] ranges = new Range[MAX_RANGE_COUNT + 2];
  private int count;

  TimestampBounds() {
    Arrays.setAll(ranges, index -> new Range());
  }

  /** Replaces the bounds by one range. */
  void reset(long first, long last, long minMs, long maxMs) {
    count = 0;
    Range range = insertRange(0, first, minMs);
    range.last = last;
    range.maxMs = maxMs;
    range.exactEnds = minMs == maxMs;
  }

  int getCount() {
    return count;
  }

  Range getRange(int index) {
    return ranges[index];
  }

  Range getLastRange() {
    return ranges[count - 1];
  }

  /**
   * Returns the index of the first range that does not end below {@code sequence}, or the count.
   */
  int findRange(long sequence) {
    int index = 0;
    while (index < count && ranges[index].last < sequence) {
      index++;
    }
    return index;
  }

  /** Returns the rate of the sequence in the last range that has a duration, or 0. */
  double estimateSequencesPerMs() {
    for (int index = count - 1; index >= 0; index--) {
      Range range = ranges[index];
      if (range.maxMs > range.minMs) {
        return (double) (range.last - range.first) / (range.maxMs - range.minMs);
      }
    }
    return 0;
  }

  /** Adds a new event. */
  void addEvent(long sequence, long timestampMs) {
    int index = findRange(sequence);
    Range range = ranges[index];
    if (index < count && range.first <= sequence) {
      if (timestampMs > Math.max(range.maxMs, getLastRange().maxMs)) {
        splitRange(index, sequence, timestampMs);
        return;
      }
      range.exactEnds &= range.admitsEvent(sequence, timestampMs);
      range.minMs = Math.min(range.minMs, timestampMs);
      range.maxMs = Math.max(range.maxMs, timestampMs);
      return;
    }
    insertRange(index, sequence, timestampMs);
    // On a clock that counts from boot, a restarted counter resembles late events until it reaches
    // the next range. That range therefore keeps the exact timestamp of its first event.
    boolean mayBeRestart = sequence != timestampMs && !History.isInTimeDomain(timestampMs);
    if (index + 1 < count && !mayBeRestart && isContinuedByNext(index)) {
      mergeWithNext(index);
    }
    if (index > 0 && isContinuedByNext(index - 1)) {
      mergeWithNext(index - 1);
    }
    limitRangeCount();
  }

  /** Gives an event inside the range at {@code index} a range of its own. */
  private void splitRange(int index, long sequence, long timestampMs) {
    Range range = ranges[index];
    if (sequence < range.last) {
      insertSubrange(index + 1, range, sequence + 1, range.last);
    }
    if (sequence > range.first) {
      insertSubrange(index, range, range.first, sequence - 1);
    }
    range.setEvent(sequence, timestampMs);
    limitRangeCount();
  }

  private void insertSubrange(int index, Range range, long first, long last) {
    Range subrange = insertRange(index, first, range.minMs);
    subrange.last = last;
    subrange.maxMs = range.maxMs;
    subrange.exactEnds = false;
  }

  private void limitRangeCount() {
    while (count > MAX_RANGE_COUNT) {
      mergeWithNext(findClosestPair());
    }
  }

  private boolean isContinuedByNext(int index) {
    Range lower = ranges[index];
    Range upper = ranges[index + 1];
    long stepMs = upper.minMs - lower.maxMs;
    return (lower.hasTimestampSequences() && upper.hasTimestampSequences())
        || (lower.exactEnds && upper.exactEnds && stepMs >= 0 && stepMs <= MAX_STEP_MS);
  }

  /** The last range is no candidate, because a merge could replace the head's timestamp. */
  private int findClosestPair() {
    int closestIndex = 0;
    long closestMs = Long.MAX_VALUE;
    for (int index = 0; index + 2 < count; index++) {
      long distanceMs = Math.abs(ranges[index + 1].minMs - ranges[index].maxMs);
      if (distanceMs < closestMs) {
        closestIndex = index;
        closestMs = distanceMs;
      }
    }
    return closestIndex;
  }

  private Range insertRange(int index, long sequence, long timestampMs) {
    Range range = ranges[count];
    if (index < count) {
      System.arraycopy(ranges, index, ranges, index + 1, count - index);
      ranges[index] = range;
    }
    count++;
    range.setEvent(sequence, timestampMs);
    return range;
  }

  private void mergeWithNext(int index) {
    Range lower = ranges[index];
    Range upper = ranges[index + 1];
    lower.exactEnds &= upper.exactEnds && lower.maxMs <= upper.minMs;
    lower.last = upper.last;
    lower.minMs = Math.min(lower.minMs, upper.minMs);
    lower.maxMs = Math.max(lower.maxMs, upper.maxMs);
    if (--count > index + 1) {
      System.arraycopy(ranges, index + 2, ranges, index + 1, count - index - 1);
      ranges[count] = upper;
    }
  }

  /** Writes everything but the head, which changes with every common event. */
  void encode(WireWriter output) {
    int flags = count - 1;
    for (int index = 0; index < count; index++) {
      flags |= ranges[index].exactEnds ? 1 << (COUNT_BITS + index) : 0;
    }
    output.writeByte(flags);
    for (int index = 0; index < count; index++) {
      Range range = ranges[index];
      output
          .writeVarLong(range.first)
          .writeVarLong(range.minMs == range.first ? 0 : range.minMs + 1);
      if (index + 1 < count) {
        output.writeVarLong(range.last - range.first).writeVarLong(range.maxMs - range.minMs);
      }
    }
  }

  /** Reads what {@link #encode} wrote. The caller then sets the end of the last range. */
  void decode(WireReader input) {
    int flags = input.readByte();
    count = (flags & (MAX_RANGE_COUNT - 1)) + 1;
    for (int index = 0; index < count; index++) {
      Range range = ranges[index];
      range.exactEnds = (flags & (1 << (COUNT_BITS + index))) != 0;
      range.first = input.readVarLong();
      long encodedMinMs = input.readVarLong();
      range.minMs = encodedMinMs == 0 ? range.first : encodedMinMs - 1;
      if (index + 1 < count) {
        range.last = range.first + input.readVarLong();
        range.maxMs = range.minMs + input.readVarLong();
      }
    }
  }
}
