package io.tieline.engine.identity;

import static io.tieline.api.ActorSchema.NULL;

/**
 * Upper bounds on the keys of a source's saved events, in {@link #LENGTH} values of an array. An
 * event above them is new without a look-up. Marks that are too high cost only time.
 *
 * <p>A <i>cycle</i> starts when a counter falls while its timestamps rise. Its own mark lets the
 * events of a restarted counter skip the look-up before they pass the former highest sequence.
 */
final class Marks {
  static final int LENGTH = 5;

  /** The value of a mark that no event has raised. */
  static final long NONE = -1;

  /** The highest generation. The other marks cover only its events. */
  static final int GENERATION = 0;

  static final int SEQUENCE = 1;
  static final int TIMESTAMP_MS = 2;
  private static final int CYCLE_SEQUENCE = 3;

  /** {@link #TIMESTAMP_MS} before the cycle started. */
  private static final int CYCLE_START_MS = 4;

  private Marks() {}

  /** Sets the marks to those of one event. */
  static void resetMarks(
      long[] marks, int offset, long generation, long sequence, long timestampMs) {
    marks[offset + GENERATION] = generation;
    marks[offset + SEQUENCE] = Math.max(NONE, sequence);
    marks[offset + TIMESTAMP_MS] = timestampMs;
    marks[offset + CYCLE_SEQUENCE] = Math.max(NONE, sequence);
    marks[offset + CYCLE_START_MS] = NONE;
  }

  /** Returns whether {@link #resetMarks} with these arguments gives equivalent marks. */
  static boolean matchesEvent(
      long[] marks, int offset, long generation, long sequence, long timestampMs) {
    return marks[offset + GENERATION] == generation
        && marks[offset + SEQUENCE] == Math.max(NONE, sequence)
        && marks[offset + CYCLE_SEQUENCE] == Math.max(NONE, sequence)
        && marks[offset + TIMESTAMP_MS] == timestampMs;
  }

  /** Returns whether no saved event has the key of this one. */
  static boolean isAboveMarks(
      long[] marks, int offset, long generation, long sequence, long timestampMs) {
    if (generation != marks[offset + GENERATION]) {
      return generation > marks[offset + GENERATION];
    }
    // Earlier disk formats did not record whether a sequence that equals its timestamp was sent.
    boolean hasTimestampKey = sequence == NULL || sequence == timestampMs;
    return (sequence == NULL || sequence > marks[offset + SEQUENCE])
        && (!hasTimestampKey || timestampMs > marks[offset + TIMESTAMP_MS]);
  }

  /** Returns whether any saved event with the key of this one is too old to be its original. */
  static boolean isAboveCycle(
      long[] marks, int offset, long generation, long sequence, long timestampMs) {
    return generation == marks[offset + GENERATION]
        && sequence > marks[offset + CYCLE_SEQUENCE]
        && sequence != timestampMs
        && timestampMs - Timestamps.MAX_SKEW_MS > marks[offset + CYCLE_START_MS];
  }

  static void addEvent(long[] marks, int offset, long generation, long sequence, long timestampMs) {
    if (generation > marks[offset + GENERATION]) {
      resetMarks(marks, offset, generation, sequence, timestampMs);
    } else if (generation == marks[offset + GENERATION]) {
      long maxTimestampMs = marks[offset + TIMESTAMP_MS];
      if (sequence >= marks[offset + CYCLE_SEQUENCE]) {
        marks[offset + CYCLE_SEQUENCE] = sequence;
        marks[offset + SEQUENCE] = Math.max(marks[offset + SEQUENCE], sequence);
      } else if (sequence != NULL && timestampMs > maxTimestampMs) {
        marks[offset + CYCLE_SEQUENCE] = sequence;
        marks[offset + CYCLE_START_MS] = maxTimestampMs;
      }
      marks[offset + TIMESTAMP_MS] = Math.max(maxTimestampMs, timestampMs);
    }
  }
}
