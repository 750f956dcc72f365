package io.tieline.testkit.load;

/**
 * Packs what a result's listener needs into a reading's tag: the meter, the low bits of the
 * sequence, and, for a reading whose latency is sampled, the low bits of its scheduled send time.
 */
final class ReadingTag {
  static final int MAX_METER_COUNT = 1 << 22;

  private static final int SEQUENCE_SHIFT = 22;
  private static final long SEQUENCE_MASK = (1 << 18) - 1;
  private static final int TIME_SHIFT = 40;
  private static final long SAMPLED = 1L << 62;

  /** The time has units of 66 microseconds, and wraps after 275 s. */
  private static final int TIME_UNIT_SHIFT = 16;

  private static final long TIME_MASK = (1 << 22) - 1;

  private ReadingTag() {}

  static long createTag(int meter, long sequence) {
    return meter | (sequence & SEQUENCE_MASK) << SEQUENCE_SHIFT;
  }

  /** Returns the bits that mark a tag as sampled. */
  static long createSampleBits(long dueNs) {
    return SAMPLED | (dueNs >> TIME_UNIT_SHIFT & TIME_MASK) << TIME_SHIFT;
  }

  static int extractMeter(long tag) {
    return (int) (tag & (MAX_METER_COUNT - 1));
  }

  /** {@code highestSequence} is the highest that the tag's meter has sent. */
  static long extractSequence(long tag, long highestSequence) {
    return highestSequence - ((highestSequence - (tag >>> SEQUENCE_SHIFT)) & SEQUENCE_MASK);
  }

  static boolean isSampled(long tag) {
    return (tag & SAMPLED) != 0;
  }

  /** Returns the time since the scheduled send time of a sampled reading. */
  static long computeLatencyNs(long tag, long nowNs) {
    return (((nowNs >> TIME_UNIT_SHIFT) - (tag >>> TIME_SHIFT)) & TIME_MASK) << TIME_UNIT_SHIFT;
  }
}
