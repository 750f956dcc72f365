package io.tieline.engine.identity;

import static io.tieline.api.ActorSchema.NULL;

import java.util.Arrays;

/**
 * Two ranges of keys below a source's {@link Marks} in which it has no saved event, in {@link
 * #LENGTH} values of an array. An event in one is new without a look-up. The long gap serves the
 * backlog of an outage, oldest or newest first, and the short one a late event.
 *
 * <p>A gap opens when an event skips keys above the marks. It includes its start and ends at the
 * key of a saved event. Dropping any part of one costs only time, so they are not replicated.
 */
final class KeyGaps {
  static final int LENGTH = 4;

  private static final int SHORT_GAP = 0;
  private static final int LONG_GAP = 2;
  private static final int START = 0;
  private static final int END = 1;

  /** A short gap has up to this many sequences, and is kept for as many more. */
  private static final long MAX_SHORT_SEQUENCE_COUNT = 16;

  /** The same for events without sequences. */
  private static final long MAX_SHORT_MS = 32_000;

  private KeyGaps() {}

  /** Timestamps become negative keys, so that no gap has both kinds. */
  static long encodeKey(long sequence, long timestampMs) {
    return sequence == NULL ? Long.MIN_VALUE + timestampMs : sequence;
  }

  static void clearGaps(long[] gaps, int offset) {
    Arrays.fill(gaps, offset, offset + LENGTH, 0);
  }

  /** Returns the distance from {@code key} to the end of its gap; 0 if it is in none. */
  static long findDistanceToEnd(long[] gaps, int offset, long key) {
    for (int gap = offset; gap < offset + LENGTH; gap += LONG_GAP) {
      if (key < gaps[gap + END] && key >= gaps[gap + START]) {
        return gaps[gap + END] - key;
      }
    }
    return 0;
  }

  /** Records a saved event that is above the marks, and follows {@code skippedCount} free keys. */
  static void openGap(long[] gaps, int offset, long key, long skippedCount) {
    long maxShortLength = key < 0 ? MAX_SHORT_MS : MAX_SHORT_SEQUENCE_COUNT;
    int gap = offset + (skippedCount > maxShortLength ? LONG_GAP : SHORT_GAP);
    long length = gaps[gap + END] - gaps[gap + START];
    // Each timestamp skips keys, but the usual step must not replace the gap of a missing event.
    if (skippedCount >= length - length / 4
        || Long.compareUnsigned(key - gaps[gap + END], maxShortLength) > 0) {
      gaps[gap + START] = key - skippedCount;
      gaps[gap + END] = key;
    }
  }

  /** Records any other saved event. The longer part of its gap remains. */
  static void splitGap(long[] gaps, int offset, long key) {
    for (int gap = offset; gap < offset + LENGTH; gap += LONG_GAP) {
      if (key < gaps[gap + END] && key >= gaps[gap + START]) {
        if (key - gaps[gap + START] < gaps[gap + END] - key) {
          gaps[gap + START] = key + 1;
        } else {
          gaps[gap + END] = key;
        }
      }
    }
  }
}
