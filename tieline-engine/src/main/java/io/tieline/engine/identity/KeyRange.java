package io.tieline.engine.identity;

/** The events up to a generation and sequence whose timestamps lie in a closed interval. */
public record KeyRange(
    long maxGeneration, long maxSequence, long minTimestampMs, long maxTimestampMs) {
  /** A sequence that is absent, or equals its timestamp, is below every other. */
  boolean containsEvent(long generation, long sequence, long timestampMs) {
    return coversKey(generation, sequence == timestampMs ? -1 : sequence)
        && timestampMs >= minTimestampMs
        && timestampMs <= maxTimestampMs;
  }

  private boolean coversKey(long generation, long sequence) {
    return generation < maxGeneration || (generation == maxGeneration && sequence <= maxSequence);
  }

  /** Returns the smallest range that contains both. */
  public KeyRange mergeWith(KeyRange other) {
    KeyRange higher = coversKey(other.maxGeneration, other.maxSequence) ? this : other;
    return new KeyRange(
        higher.maxGeneration,
        higher.maxSequence,
        Math.min(minTimestampMs, other.minTimestampMs),
        Math.max(maxTimestampMs, other.maxTimestampMs));
  }
}
