package io.tieline.engine.history;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.Rows;
import io.tieline.store.TimeRanges;

/**
 * Upper bounds on the readings that a source has saved. {@code sequence} and {@code timestampMs}
 * cover only the readings of {@code generation}, which is the highest.
 */
public record KeyBounds(long generation, long sequence, long timestampMs) {
  public static final KeyBounds UNBOUNDED =
      new KeyBounds(Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);

  /** Returns whether a reading within these bounds can equal the given one, or be a near copy. */
  boolean mayMatchReading(long otherGeneration, long otherSequence, long otherTimestampMs) {
    if (otherGeneration != generation) {
      return otherGeneration < generation;
    }
    return otherSequence == Rows.ABSENT
        ? otherTimestampMs <= timestampMs
        : otherSequence <= sequence && ReadingLookup.subtractSkew(otherTimestampMs) <= timestampMs;
  }

  /** Appends deleted ranges for every reading within these bounds and {@code timestamps}. */
  void encodeRanges(long series, TimeRanges timestamps, Rows output) {
    for (TimeRanges.Range range : timestamps.ranges()) {
      if (generation > 0) {
        new DeletedRange(
                0,
                generation - 1,
                DeletedRange.NO_SEQUENCE,
                Long.MAX_VALUE,
                Math.max(0, range.fromMs()),
                range.toMs(),
                DeletedRange.LOST_STEP)
            .encodeRow(series, output);
      }
      if (range.fromMs() <= timestampMs) {
        new DeletedRange(
                generation,
                generation,
                DeletedRange.NO_SEQUENCE,
                sequence,
                Math.max(0, range.fromMs()),
                Math.min(range.toMs(), timestampMs),
                DeletedRange.LOST_STEP)
            .encodeRow(series, output);
      }
    }
  }

  WireWriter write(WireWriter output) {
    return output
        .writeSignedVarLong(generation)
        .writeSignedVarLong(sequence)
        .writeSignedVarLong(timestampMs);
  }

  static KeyBounds read(WireReader input) {
    return new KeyBounds(
        input.readSignedVarLong(), input.readSignedVarLong(), input.readSignedVarLong());
  }
}
