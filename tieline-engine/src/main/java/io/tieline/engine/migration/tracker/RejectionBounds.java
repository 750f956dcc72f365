package io.tieline.engine.migration.tracker;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/**
 * Bounds on the sequences and timestamps of a history's rejected events, with one range per series
 * of rejections. Every added event stays included: at the limit, the two oldest ranges are merged.
 */
final class RejectionBounds {
  static final int MAX_RANGE_COUNT = 4;

  private static final int MIN_SEQUENCE = 0;
  private static final int MAX_SEQUENCE = 1;
  private static final int MIN_TIMESTAMP_MS = 2;
  private static final int MAX_TIMESTAMP_MS = 3;
  private static final int RANGE_LENGTH = 4;

  /** The ranges, oldest first. */
  private final long[] values = new long[MAX_RANGE_COUNT * RANGE_LENGTH];

  private int length;

  void clear() {
    length = 0;
  }

  boolean isEmpty() {
    return length == 0;
  }

  /** With {@code continuesSeries}, the event extends the latest range. */
  void addEvent(long sequence, long timestampMs, boolean continuesSeries) {
    if (mayIncludeEvent(sequence, timestampMs)) {
      return;
    }
    if (!continuesSeries || isEmpty()) {
      appendEmptyRange();
    }
    extendRange(length - RANGE_LENGTH, sequence, timestampMs);
  }

  private void appendEmptyRange() {
    if (length == values.length) {
      extendRange(RANGE_LENGTH, values[MIN_SEQUENCE], values[MIN_TIMESTAMP_MS]);
      extendRange(RANGE_LENGTH, values[MAX_SEQUENCE], values[MAX_TIMESTAMP_MS]);
      length -= RANGE_LENGTH;
      System.arraycopy(values, RANGE_LENGTH, values, 0, length);
    }
    values[length + MIN_SEQUENCE] = Long.MAX_VALUE;
    values[length + MAX_SEQUENCE] = 0;
    values[length + MIN_TIMESTAMP_MS] = Long.MAX_VALUE;
    values[length + MAX_TIMESTAMP_MS] = 0;
    length += RANGE_LENGTH;
  }

  private void extendRange(int offset, long sequence, long timestampMs) {
    values[offset + MIN_SEQUENCE] = Math.min(values[offset + MIN_SEQUENCE], sequence);
    values[offset + MAX_SEQUENCE] = Math.max(values[offset + MAX_SEQUENCE], sequence);
    values[offset + MIN_TIMESTAMP_MS] = Math.min(values[offset + MIN_TIMESTAMP_MS], timestampMs);
    values[offset + MAX_TIMESTAMP_MS] = Math.max(values[offset + MAX_TIMESTAMP_MS], timestampMs);
  }

  boolean mayIncludeEvent(long sequence, long timestampMs) {
    for (int offset = 0; offset < length; offset += RANGE_LENGTH) {
      if (sequence >= values[offset + MIN_SEQUENCE]
          && sequence <= values[offset + MAX_SEQUENCE]
          && timestampMs >= values[offset + MIN_TIMESTAMP_MS]
          && timestampMs <= values[offset + MAX_TIMESTAMP_MS]) {
        return true;
      }
    }
    return false;
  }

  /** Several ranges follow their count and 0, which cannot be the sequences of a single range. */
  void encode(WireWriter output) {
    if (length > RANGE_LENGTH) {
      output.writeVarLong(length / RANGE_LENGTH).writeVarLong(0);
    }
    for (int index = 0; index < length; index++) {
      output.writeVarLong(values[index]);
    }
  }

  void decode(WireReader input) {
    WireReader prefix = new WireReader(input.getArray(), input.getPosition(), input.getRemaining());
    length = RANGE_LENGTH;
    long firstValue = prefix.readVarLong();
    if (firstValue > prefix.readVarLong()) {
      length *= input.readIndex(MAX_RANGE_COUNT + 1);
      input.skipBytes(1);
    }
    for (int index = 0; index < length; index++) {
      values[index] = input.readVarLong();
    }
  }
}
