package io.tieline.engine.migration.tracker;

import io.tieline.engine.migration.tracker.ChunkPool.Chunk;
import java.util.Arrays;

/**
 * One resizable byte record per handle, in large arrays rather than in an object each.
 *
 * <p>A record occupies a slot of the smallest size class that holds it. Freeing a slot moves the
 * class's last record into it, so the store never fragments. Any {@link #resizeRecord} may
 * therefore change the array and offset of any record.
 */
final class RecordStore {
  private static final int MIN_SLOT_BYTES = 16;
  private static final int SIZE_CLASS_COUNT = 32;

  /** The slots of one size, in chunks of {@code chunkSlotCount} slots. */
  private static final class Slab {
    final int slotBytes;
    final int chunkSlotCount;
    final ChunkPool pool;
    Chunk[] chunks = new Chunk[1];
    int[] handles = new int[1];
    int count;

    Slab(int sizeClass, ChunkPool pool) {
      this.pool = pool;
      slotBytes = (MIN_SLOT_BYTES + (sizeClass & 1) * MIN_SLOT_BYTES / 2) << (sizeClass >> 1);
      chunkSlotCount = Math.max(1, ChunkPool.CHUNK_BYTES / slotBytes);
    }

    byte[] getArray(int slot) {
      return chunks[slot / chunkSlotCount].array();
    }

    int getOffset(int slot) {
      return chunks[slot / chunkSlotCount].offset() + slot % chunkSlotCount * slotBytes;
    }

    int allocateSlot(int handle) {
      if (count == handles.length) {
        handles = Arrays.copyOf(handles, count + count / 2 + 1);
        chunks = Arrays.copyOf(chunks, handles.length / chunkSlotCount + 1);
      }
      if (chunks[count / chunkSlotCount] == null) {
        chunks[count / chunkSlotCount] = pool.allocateChunk(slotBytes);
      }
      handles[count] = handle;
      return count++;
    }

    /** Returns the handle of the record that moved into {@code slot}. */
    int freeSlot(int slot) {
      count--;
      System.arraycopy(
          getArray(count), getOffset(count), getArray(slot), getOffset(slot), slotBytes);
      handles[slot] = handles[count];
      // One empty chunk stays, so a count that alternates at a chunk's boundary allocates nothing.
      int unusedChunk = count / chunkSlotCount + 1;
      if (unusedChunk < chunks.length && chunks[unusedChunk] != null) {
        pool.freeChunk(chunks[unusedChunk], slotBytes);
        chunks[unusedChunk] = null;
      }
      return handles[slot];
    }
  }

  private final Slab[] slabs = new Slab[SIZE_CLASS_COUNT];

  /** By handle: the slot in the high half, and the length in the low half. */
  private long[] locations = new long[0];

  private int expectedHandleCount;
  private long totalBytes;

  RecordStore() {
    ChunkPool pool = new ChunkPool();
    Arrays.setAll(slabs, sizeClass -> new Slab(sizeClass, pool));
  }

  /** Sets the length that the index gets when it next grows. */
  void setExpectedHandleCount(int handleCount) {
    expectedHandleCount = handleCount;
  }

  long countMinHeapBytes() {
    return Math.max(totalBytes, slabs[0].pool.countMinHeapBytes())
        + (long) Long.BYTES * locations.length;
  }

  long getTotalBytes() {
    return totalBytes;
  }

  /** Returns 0 if {@code handle} has no record. */
  int getLength(int handle) {
    return handle < locations.length ? (int) locations[handle] : 0;
  }

  byte[] getArray(int handle) {
    return findSlab(getLength(handle)).getArray(getSlot(handle));
  }

  int getOffset(int handle) {
    return findSlab(getLength(handle)).getOffset(getSlot(handle));
  }

  /** Keeps the record's first bytes; added bytes are undefined. A length of 0 frees the record. */
  void resizeRecord(int handle, int length) {
    int oldLength = getLength(handle);
    if (length == oldLength) {
      return;
    }
    if (handle >= locations.length) {
      locations = Arrays.copyOf(locations, Math.max(handle + 1, expectedHandleCount));
    }
    totalBytes += length - oldLength;
    Slab oldSlab = findSlab(oldLength);
    Slab slab = findSlab(length);
    int oldSlot = getSlot(handle);
    if (oldLength > 0 && length > 0 && slab.slotBytes == oldSlab.slotBytes) {
      setLocation(handle, oldSlot, length);
      return;
    }
    int slot = length == 0 ? 0 : slab.allocateSlot(handle);
    if (oldLength > 0) {
      if (length > 0) {
        System.arraycopy(
            getArray(handle),
            getOffset(handle),
            slab.getArray(slot),
            slab.getOffset(slot),
            Math.min(length, oldLength));
      }
      int movedHandle = oldSlab.freeSlot(oldSlot);
      setLocation(movedHandle, oldSlot, getLength(movedHandle));
    }
    setLocation(handle, slot, length);
  }

  /** Replaces the record of {@code handle} by a range of {@code source}. */
  void writeRecord(int handle, byte[] source, int offset, int length) {
    resizeRecord(handle, length);
    if (length > 0) {
      System.arraycopy(source, offset, getArray(handle), getOffset(handle), length);
    }
  }

  private int getSlot(int handle) {
    return (int) (locations[handle] >>> Integer.SIZE);
  }

  private void setLocation(int handle, int slot, int length) {
    locations[handle] = (long) slot << Integer.SIZE | length;
  }

  /** The slot sizes are 16, 24, 32, 48, 64, 96 and so on. */
  private Slab findSlab(int length) {
    int lastOffset = Math.max(length, MIN_SLOT_BYTES) - 1;
    int highestBit = 31 - Integer.numberOfLeadingZeros(lastOffset);
    return slabs[2 * (highestBit - 4) + 1 + (lastOffset >> (highestBit - 1) & 1)];
  }
}
