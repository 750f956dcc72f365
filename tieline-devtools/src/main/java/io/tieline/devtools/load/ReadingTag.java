package io.tieline.devtools.load;

/**
 * Packs what a resend and a latency sample need into a reading's tag: the meter, and the low bits
 * of the sequence and of the tick. A tick is the millisecond of {@link System#nanoTime} in which a
 * reading was taken.
 */
final class ReadingTag {
  static final int MAX_METER_COUNT = 1 << 22;
  static final long TICK_NS = 1_000_000;

  private static final int SEQUENCE_SHIFT = 22;
  private static final long SEQUENCE_MASK = (1 << 18) - 1;

  /** The tick wraps after 17 minutes. */
  private static final int TICK_SHIFT = 40;

  private static final long TICK_MASK = (1 << 20) - 1;

  /** A sampled reading's scheduled send time precedes its tick by this many quarters of a tick. */
  private static final int QUARTER_SHIFT = 60;

  private static final long QUARTER_MASK = 3;
  private static final long QUARTER_NS = TICK_NS / 4;
  private static final long SAMPLED = 1L << 62;

  /**
   * Marks one of the generator's late readings, which have their own values and are never sampled.
   */
  static final long LATE = 1L << QUARTER_SHIFT;

  private ReadingTag() {}

  static long createTag(int meter, long sequence, long tick) {
    return meter | (sequence & SEQUENCE_MASK) << SEQUENCE_SHIFT | (tick & TICK_MASK) << TICK_SHIFT;
  }

  /**
   * Returns the bits that mark a tag as sampled, for a reading due {@code leadNs} before its tick.
   */
  static long createSampleBits(long leadNs) {
    return SAMPLED | Math.clamp(leadNs / QUARTER_NS, 0, QUARTER_MASK) << QUARTER_SHIFT;
  }

  static int extractMeter(long tag) {
    return (int) (tag & (MAX_METER_COUNT - 1));
  }

  /** {@code maxSequence} is a close upper bound on the tag's sequence. */
  static long extractSequence(long tag, long maxSequence) {
    return maxSequence - ((maxSequence - (tag >>> SEQUENCE_SHIFT)) & SEQUENCE_MASK);
  }

  static long extractTick(long tag, long currentTick) {
    return currentTick - ((currentTick - (tag >>> TICK_SHIFT)) & TICK_MASK);
  }

  static boolean isLate(long tag) {
    return (tag & (SAMPLED | LATE)) == LATE;
  }

  static boolean isSampled(long tag) {
    return (tag & SAMPLED) != 0;
  }

  /** Returns the time since the scheduled send time of a sampled reading. */
  static long computeLatencyNs(long tag, long nowNs) {
    long leadNs = (tag >>> QUARTER_SHIFT & QUARTER_MASK) * QUARTER_NS + QUARTER_NS / 2;
    return nowNs - extractTick(tag, Math.floorDiv(nowNs, TICK_NS)) * TICK_NS + leadNs;
  }
}
