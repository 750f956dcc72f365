package io.tieline.engine.identity;

import static io.tieline.api.ActorSchema.NULL;

import io.tieline.engine.history.SeriesGap;
import java.util.Arrays;

/**
 * A range of keys below a source's {@link Marks} in which it has no saved event, in {@link #LENGTH}
 * values of an array. An event in it is new without a look-up, so the backlog of an outage costs
 * little more than current events.
 *
 * <p>A gap opens when an event skips keys above the marks, or when a look-up finds one. It includes
 * its start and ends at the key of a saved event. Dropping any part of it costs only time. The gap
 * that ends a silence is replicated and moves with its source, so a backlog needs no look-up at a
 * new owner, and waits for no import after a move.
 */
final class KeyGap {
  static final int LENGTH = 4;

  /** An event opens a gap if it skips more sequences than this. */
  static final long MAX_USUAL_SEQUENCE_STEP = 4;

  /** The same for events without sequences. */
  static final long MAX_USUAL_STEP_MS = 8_000;

  private static final int START = 0;
  private static final int END = 1;

  /**
   * An event with a key in the gap, but an earlier timestamp than this, may be stored. A bounded
   * gap, which is never replicated, has the complement; see {@link SeriesGap#isBounded}.
   */
  private static final int MIN_TIMESTAMP_MS = 2;

  /** The wall-clock time of the last use. */
  private static final int USE_MS = 3;

  /** A much shorter gap replaces one that has been idle for this long. */
  private static final long REPLACEMENT_DELAY_MS = 30_000;

  private static final long IDLE_TIMEOUT_MS = 600_000;

  private KeyGap() {}

  /** Timestamps become negative keys, so that no gap has both kinds. */
  static long encodeKey(long sequence, long timestampMs) {
    return sequence == NULL ? Long.MIN_VALUE + timestampMs : sequence;
  }

  static void clearGap(long[] gap, int offset) {
    Arrays.fill(gap, offset, offset + LENGTH, 0);
  }

  /**
   * Returns how many keys an event skips above {@code marks}, which are of its generation; negative
   * if it is not above them.
   */
  static long countSkippedKeys(long[] marks, long sequence, long timestampMs) {
    return (sequence == NULL
            ? timestampMs - marks[Marks.TIMESTAMP_MS]
            : sequence - marks[Marks.SEQUENCE])
        - 1;
  }

  /**
   * Records a saved event in the gap at {@code offset} of {@code state}, which starts with the
   * marks from before that event. The keys that it skips open a gap only if {@code mayOpen}.
   */
  static void addEvent(
      long[] state,
      int offset,
      long generation,
      long sequence,
      long timestampMs,
      boolean mayOpen,
      long nowMs) {
    if (generation > state[Marks.GENERATION]) {
      clearGap(state, offset);
    } else if (generation == state[Marks.GENERATION]) {
      long key = encodeKey(sequence, timestampMs);
      long skippedCount = countSkippedKeys(state, sequence, timestampMs);
      if (skippedCount < 0) {
        splitGap(state, offset, key, nowMs);
      } else if (mayOpen
          && skippedCount > (sequence == NULL ? MAX_USUAL_STEP_MS : MAX_USUAL_SEQUENCE_STEP)) {
        openGap(state, offset, key - skippedCount, key, 0, nowMs);
      }
    }
  }

  static boolean isEmpty(long[] gap, int offset) {
    return gap[offset + START] >= gap[offset + END];
  }

  static boolean isWorthKeeping(long[] gap, int offset, long nowMs) {
    return !isEmpty(gap, offset) && nowMs - gap[offset + USE_MS] < IDLE_TIMEOUT_MS;
  }

  /** Returns the distance from an event's key to the end of the gap; 0 if it is outside. */
  static long findDistanceToEnd(long[] gap, int offset, long sequence, long timestampMs) {
    long key = encodeKey(sequence, timestampMs);
    long minTimestampMs = gap[offset + MIN_TIMESTAMP_MS];
    boolean hasTimestamp =
        minTimestampMs >= 0
            ? timestampMs >= minTimestampMs
            : timestampMs >= ~minTimestampMs
                && timestampMs <= ~minTimestampMs + SeriesGap.MAX_BOUNDED_SPAN_MS;
    return containsKey(gap, offset, key) && hasTimestamp ? gap[offset + END] - key : 0;
  }

  /** Returns the argument {@code minTimestampMs} of {@link #openGap} for the result of a search. */
  static long encodeTimestamps(SeriesGap gap) {
    return gap.isBounded() ? ~gap.getMinTimestampMs() : gap.getMinTimestampMs();
  }

  private static boolean containsKey(long[] gap, int offset, long key) {
    return key >= gap[offset + START] && key < gap[offset + END];
  }

  /** Offers the free keys from {@code start} up to {@code end}. */
  static void openGap(
      long[] gap, int offset, long start, long end, long minTimestampMs, long nowMs) {
    long length = gap[offset + END] - gap[offset + START];
    // The usual step of a slow source must not replace the gap of its backlog.
    if (end - start >= length - length / 4 || nowMs - gap[offset + USE_MS] > REPLACEMENT_DELAY_MS) {
      gap[offset + START] = start;
      gap[offset + END] = end;
      gap[offset + MIN_TIMESTAMP_MS] = minTimestampMs;
      gap[offset + USE_MS] = nowMs;
    }
  }

  /** Records a saved event below the marks. The longer part of the gap remains. */
  private static void splitGap(long[] gap, int offset, long key, long nowMs) {
    if (containsKey(gap, offset, key)) {
      gap[offset + USE_MS] = nowMs;
      if (key - gap[offset + START] < gap[offset + END] - key) {
        gap[offset + START] = key + 1;
      } else {
        gap[offset + END] = key;
      }
    }
  }
}
