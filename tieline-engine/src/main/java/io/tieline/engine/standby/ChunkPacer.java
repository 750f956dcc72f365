package io.tieline.engine.standby;

/**
 * Sizes the chunks of a transfer that must yield to other traffic. Each lane has one chunk in
 * flight, so the size sets both the rate and how long a chunk can delay other frames. As in LEDBAT,
 * it grows while round trips stay close to the lowest one, and shrinks when they do not.
 */
final class ChunkPacer {
  private static final int MIN_CHUNK_BYTES = 16 << 10;
  private static final int MAX_CHUNK_BYTES = 512 << 10;
  private static final long TARGET_QUEUE_DELAY_NS = 25_000_000;

  private int chunkBytes = MIN_CHUNK_BYTES;
  private long baseRoundTripNs = Long.MAX_VALUE;

  int getChunkBytes() {
    return chunkBytes;
  }

  /** Sets the round trip without a queue, as measured with an empty reply before a transfer. */
  void setBaseRoundTrip(long roundTripNs) {
    baseRoundTripNs = roundTripNs;
  }

  void recordChunk(int length, long roundTripNs) {
    baseRoundTripNs = Math.min(baseRoundTripNs, roundTripNs);
    if (roundTripNs - baseRoundTripNs > TARGET_QUEUE_DELAY_NS) {
      chunkBytes = Math.max(MIN_CHUNK_BYTES, chunkBytes / 4 * 3);
    } else {
      chunkBytes = Math.clamp(length * 3L / 2, chunkBytes, MAX_CHUNK_BYTES);
    }
  }

  void recordFailure() {
    chunkBytes = MIN_CHUNK_BYTES;
  }
}
