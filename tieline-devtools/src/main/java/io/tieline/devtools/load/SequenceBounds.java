package io.tieline.devtools.load;

/**
 * The highest counter of each hot meter in each second. A {@link ReadingTag} has only the low bits
 * of its sequence, and a hot meter's wrap within a minute, so its latest sequence is too loose a
 * bound.
 */
final class SequenceBounds {
  private static final int TICKS_PER_INTERVAL = 1024;

  /** These cover the 17 minutes after which a tag's tick wraps. */
  private static final int INTERVAL_COUNT = 1024;

  private final long[][] sequences;

  /** The hot meters are below {@code meterLimit}. */
  SequenceBounds(int meterLimit) {
    sequences = new long[meterLimit][INTERVAL_COUNT];
  }

  void recordSequence(int meter, long sequence, long tick) {
    if (meter < sequences.length) {
      int index = computeIndex(tick);
      sequences[meter][index] = Math.max(sequences[meter][index], sequence);
    }
  }

  /** Returns a close upper bound on the sequences that {@code meter} had in {@code tick}. */
  long getBound(int meter, long tick, long latestSequence) {
    return meter < sequences.length ? sequences[meter][computeIndex(tick)] : latestSequence;
  }

  private static int computeIndex(long tick) {
    return Math.floorMod(Math.floorDiv(tick, TICKS_PER_INTERVAL), INTERVAL_COUNT);
  }
}
