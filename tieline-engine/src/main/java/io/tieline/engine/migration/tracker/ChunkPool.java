package io.tieline.engine.migration.tracker;

import java.util.ArrayDeque;

/**
 * Allocates the memory of a {@link RecordStore}. A large store gets its chunks from arrays that
 * fill a heap region, which the collector never copies. Freed chunks are kept for any size class to
 * reuse.
 */
final class ChunkPool {
  /** A multiple of every slot size up to 12 KiB. */
  static final int CHUNK_BYTES = 24 << 10;

  /** A small store allocates up to this many chunks separately. */
  private static final int SEPARATE_CHUNK_COUNT = 16;

  /** This leaves room for the array's header in a region of 2 MiB. */
  private static final int CHUNKS_PER_ARRAY = (2 << 20) / CHUNK_BYTES;

  @SuppressWarnings("ArrayRecordComponent")
  record Chunk(byte[] array, int offset) {}

  private final ArrayDeque<Chunk> freeChunks = new ArrayDeque<>();
  private int chunkCount;

  /** Returns {@link #CHUNK_BYTES} with any content, or {@code slotBytes} if that is more. */
  Chunk allocateChunk(int slotBytes) {
    if (slotBytes > CHUNK_BYTES) {
      return new Chunk(new byte[slotBytes], 0);
    }
    if (freeChunks.isEmpty()) {
      int addedCount = chunkCount < SEPARATE_CHUNK_COUNT ? 1 : CHUNKS_PER_ARRAY;
      byte[] array = new byte[addedCount * CHUNK_BYTES];
      for (int index = 0; index < addedCount; index++) {
        freeChunks.addLast(new Chunk(array, index * CHUNK_BYTES));
      }
      chunkCount += addedCount;
    }
    return freeChunks.removeFirst();
  }

  /** {@code slotBytes} is the value with which {@code chunk} was allocated. */
  void freeChunk(Chunk chunk, int slotBytes) {
    if (slotBytes <= CHUNK_BYTES) {
      freeChunks.addFirst(chunk);
    }
  }

  /** Counts only the arrays that fill a heap region. */
  long countMinHeapBytes() {
    return Math.max(0L, chunkCount - SEPARATE_CHUNK_COUNT) * CHUNK_BYTES;
  }
}
