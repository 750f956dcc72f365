package io.tieline.engine.migration.tracker;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * A bounded list of event digests per source, in the order of their addition, and one attribute
 * value. A digest has a <i>key</i> for the event's identity above a hash of its content.
 *
 * <p>A list has room for the latest {@link #MIN_CAPACITY} digests, and doubles while the table's
 * budget allows it. A list that has grown also keeps its oldest quarter, which a restarted counter
 * reaches first.
 */
final class DigestTable {
  static final int MIN_CAPACITY = 7;

  /** Set above the key of a listed digest if its event did not become the source's newest one. */
  static final long LATE_BIT = Long.MIN_VALUE;

  /** What a list says about a digest. */
  enum Match {
    SAME,

    /** The list has the key, with another hash. */
    DIFFERENT,
    UNKNOWN
  }

  static final int HASH_BYTES = 3;
  static final int HASH_BITS = HASH_BYTES * Byte.SIZE;
  static final long HASH_MASK = (1L << HASH_BITS) - 1;
  private static final int KEY_BITS = Long.SIZE - 1 - HASH_BITS;

  /** A stored list has one bitmap of late events for this many digests. */
  private static final int LATE_GROUP_SIZE = 56;

  /** Any list may grow to an equal share of this. */
  private static final long SHARED_BYTES = 2 << 20;

  /** No list grows once all lists exceed their minimum by this. */
  private static final long BUDGET_BYTES = 8 << 20;

  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /**
   * A record has a header of the count, the rotation and the attribute, and then the digests. Those
   * after the oldest quarter are a ring buffer, whose oldest index is the rotation.
   */
  private final RecordStore records = new RecordStore();

  private final int maxCapacity;
  private int listCount;

  /** {@code maxCapacity} is a power of two, minus 1. */
  DigestTable(int maxCapacity) {
    this.maxCapacity = maxCapacity;
  }

  /** The keys of a generation differ like their sequences, which keeps snapshots small. */
  static long createDigest(long generation, long sequence, long timestampMs, long valueHash) {
    long key = sequence + mixBits(mixBits(generation) + (sequence >>> KEY_BITS));
    long hash = mixBits(mixBits(timestampMs) + valueHash) >>> (Long.SIZE - HASH_BITS);
    return (key << HASH_BITS | hash) & ~LATE_BIT;
  }

  /** A bijection in which every bit of {@code value} affects every bit of the result. */
  static long mixBits(long value) {
    long mixed = (value ^ value >>> 32) * 0x9E3779B97F4A7C15L;
    mixed = (mixed ^ mixed >>> 29) * 0x9E3779B97F4A7C15L;
    return mixed ^ mixed >>> 32;
  }

  void setExpectedHandleCount(int handleCount) {
    records.setExpectedHandleCount(handleCount);
  }

  boolean hasList(int handle) {
    return records.getLength(handle) > 0;
  }

  /** Returns 0 if {@code handle} has no list. */
  int getAttribute(int handle) {
    return (int) (readHeader(handle) >>> Integer.SIZE);
  }

  /** Has no effect if {@code handle} has no list. */
  void setAttribute(int handle, int attribute) {
    if (hasList(handle)) {
      long header = readHeader(handle);
      header = createHeader(extractCount(header), extractRotation(header), attribute);
      LONG.set(records.getArray(handle), records.getOffset(handle), header);
    }
  }

  /** Searches from the end, where a growing list has the digests that a retry repeats. */
  Match findDigest(int handle, long digest) {
    int count = extractCount(readHeader(handle));
    Match match = Match.UNKNOWN;
    if (count > 0) {
      byte[] array = records.getArray(handle);
      int offset = records.getOffset(handle);
      for (int index = count; index > 0; index--) {
        long difference =
            (digest ^ (long) LONG.get(array, offset + index * Long.BYTES)) & ~LATE_BIT;
        if (difference >>> HASH_BITS == 0) {
          if (difference == 0) {
            return Match.SAME;
          }
          match = Match.DIFFERENT;
        }
      }
    }
    return match;
  }

  /**
   * Returns whether a list has its maximum length, and the key of {@code digest} in its oldest
   * quarter.
   */
  boolean hasPinnedKey(int handle, long digest) {
    long header = readHeader(handle);
    for (int index = 0;
        extractCount(header) == maxCapacity && index < countPinnedDigests(maxCapacity);
        index++) {
      long pinned = readDigest(records.getArray(handle), records.getOffset(handle), header, index);
      if (((pinned ^ digest) & ~LATE_BIT) >>> HASH_BITS == 0) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether a list has every digest since that of a newest event whose sequence is at most
   * {@code maxDistance} below that of {@code digest}. Higher sequences were all saved after it.
   */
  boolean coversKey(int handle, long digest, long maxDistance) {
    long header = readHeader(handle);
    for (int index = countPinnedDigests(getCapacity(handle));
        index < extractCount(header);
        index++) {
      long listed = readDigest(records.getArray(handle), records.getOffset(handle), header, index);
      long distance = (digest >>> HASH_BITS) - (listed >>> HASH_BITS);
      if ((listed & LATE_BIT) == 0 && distance > 0 && distance <= maxDistance) {
        return true;
      }
    }
    return false;
  }

  /**
   * Appends a digest, and returns the list's attribute.
   *
   * @param hasPriority whether the list may grow beyond its equal share
   */
  int addDigest(int handle, long digest, boolean hasPriority) {
    int capacity = getCapacity(handle);
    if (capacity < 0) {
      allocateList(handle, MIN_CAPACITY, 0, 0);
    } else if (mayGrow(capacity, hasPriority) && extractCount(readHeader(handle)) == capacity) {
      resizeList(handle, 2 * capacity + 1);
    }
    capacity = getCapacity(handle);
    byte[] array = records.getArray(handle);
    int offset = records.getOffset(handle);
    long header = (long) LONG.get(array, offset);
    int count = extractCount(header);
    int rotation = extractRotation(header);
    int index;
    if (count < capacity) {
      index = count++;
    } else {
      index = countPinnedDigests(capacity) + rotation;
      rotation = index + 1 < capacity ? rotation + 1 : 0;
    }
    LONG.set(array, offset + (1 + index) * Long.BYTES, digest);
    int attribute = (int) (header >>> Integer.SIZE);
    LONG.set(array, offset, createHeader(count, rotation, attribute));
    return attribute;
  }

  private boolean mayGrow(int capacity, boolean hasPriority) {
    return (hasPriority || 2L * countBytes(capacity) * listCount <= SHARED_BYTES)
        && capacity < maxCapacity
        && records.getTotalBytes() - (long) countBytes(MIN_CAPACITY) * listCount < BUDGET_BYTES;
  }

  /** Drops old digests of a long list, so that the next ones will be in its oldest quarter. */
  void shortenList(int handle) {
    if (getCapacity(handle) > maxCapacity / 8) {
      resizeList(handle, maxCapacity / 8);
    }
  }

  void removeList(int handle) {
    listCount -= hasList(handle) ? 1 : 0;
    records.resizeRecord(handle, 0);
  }

  /** Keeps the latest digests that fit in {@code capacity}. */
  private void resizeList(int handle, int capacity) {
    long header = readHeader(handle);
    if (extractRotation(header) == 0 && extractCount(header) <= capacity) {
      records.resizeRecord(handle, countBytes(capacity));
      return;
    }
    long[] digests = new long[Math.min(extractCount(header), capacity)];
    for (int index = 0; index < digests.length; index++) {
      int listIndex = extractCount(header) - digests.length + index;
      digests[index] =
          readDigest(records.getArray(handle), records.getOffset(handle), header, listIndex);
    }
    allocateList(handle, capacity, digests.length, getAttribute(handle));
    byte[] array = records.getArray(handle);
    int offset = records.getOffset(handle);
    for (int index = 0; index < digests.length; index++) {
      LONG.set(array, offset + (1 + index) * Long.BYTES, digests[index]);
    }
  }

  private void allocateList(int handle, int capacity, int count, int attribute) {
    listCount += hasList(handle) ? 0 : 1;
    records.resizeRecord(handle, countBytes(capacity));
    LONG.set(
        records.getArray(handle), records.getOffset(handle), createHeader(count, 0, attribute));
  }

  /** {@code listIndex} counts from the oldest digest. Only a full list has a rotation. */
  private static long readDigest(byte[] array, int offset, long header, int listIndex) {
    int count = extractCount(header);
    int pinnedCount = countPinnedDigests(count);
    int index = listIndex < pinnedCount ? listIndex : listIndex + extractRotation(header);
    index -= index < count ? 0 : count - pinnedCount;
    return (long) LONG.get(array, offset + (1 + index) * Long.BYTES);
  }

  /** Writes each key as the change of its step, which is small for a source with an interval. */
  void writeList(int handle, WireWriter output) {
    long header = readHeader(handle);
    if (extractCount(header) == 0) {
      output.writeVarLong(0);
      return;
    }
    byte[] array = records.getArray(handle);
    int offset = records.getOffset(handle);
    boolean hasLateDigest = false;
    for (int index = extractCount(header); index > 0; index--) {
      hasLateDigest |= ((long) LONG.get(array, offset + index * Long.BYTES) & LATE_BIT) != 0;
    }
    output
        .writeVarLong(extractCount(header) << 1 | (hasLateDigest ? 1 : 0))
        .writeVarLong(header >>> Integer.SIZE);
    long key = 0;
    long step = 0;
    for (int index = 0; index < extractCount(header); index++) {
      if (hasLateDigest && index % LATE_GROUP_SIZE == 0) {
        output.writeVarLong(collectLateBits(array, offset, header, index));
      }
      long digest = readDigest(array, offset, header, index) & ~LATE_BIT;
      output.writeSignedVarLong((digest >>> HASH_BITS) - key - step);
      output.writeUnsigned(digest & HASH_MASK, HASH_BYTES);
      step = index == 0 ? 0 : (digest >>> HASH_BITS) - key;
      key = digest >>> HASH_BITS;
    }
  }

  /** Returns the {@link #LATE_BIT} of a group of digests. The last one is in the lowest bit. */
  private static long collectLateBits(byte[] array, int offset, long header, int startIndex) {
    long lateBits = 0;
    for (int bit = 0; bit < Math.min(LATE_GROUP_SIZE, extractCount(header) - startIndex); bit++) {
      long digest = readDigest(array, offset, header, startIndex + bit);
      lateBits = lateBits << 1 | ((digest & LATE_BIT) == 0 ? 0 : 1);
    }
    return lateBits;
  }

  /** {@code handle} must have no list. */
  void readList(int handle, WireReader input) {
    int countAndFlag = input.readIndex(2 * (maxCapacity + 1L));
    int count = countAndFlag >>> 1;
    boolean hasLateDigest = (countAndFlag & 1) != 0;
    if (count == 0) {
      return;
    }
    int capacity = Math.max(MIN_CAPACITY, 2 * Integer.highestOneBit(count) - 1);
    allocateList(handle, capacity, count, (int) input.readVarLong());
    byte[] array = records.getArray(handle);
    int offset = records.getOffset(handle);
    long key = 0;
    long step = 0;
    long lateBits = 0;
    for (int index = 0; index < count; index++) {
      if (hasLateDigest && index % LATE_GROUP_SIZE == 0) {
        lateBits = input.readVarLong() << (Long.SIZE - Math.min(LATE_GROUP_SIZE, count - index));
      }
      step += input.readSignedVarLong();
      key += step;
      step = index == 0 ? 0 : step;
      long digest = key << HASH_BITS | input.readUnsigned(HASH_BYTES);
      digest |= lateBits & LATE_BIT;
      lateBits <<= 1;
      LONG.set(array, offset + (1 + index) * Long.BYTES, digest);
    }
  }

  /** Returns -1 if {@code handle} has no list. */
  private int getCapacity(int handle) {
    return records.getLength(handle) / Long.BYTES - 1;
  }

  private long readHeader(int handle) {
    return hasList(handle)
        ? (long) LONG.get(records.getArray(handle), records.getOffset(handle))
        : 0;
  }

  private static int countBytes(int capacity) {
    return (1 + capacity) * Long.BYTES;
  }

  private static int countPinnedDigests(int capacity) {
    return capacity > MIN_CAPACITY ? (capacity + 1) / 4 : 0;
  }

  private static long createHeader(int count, int rotation, int attribute) {
    return (long) attribute << Integer.SIZE | (long) rotation << Character.SIZE | count;
  }

  private static int extractCount(long header) {
    return (char) header;
  }

  private static int extractRotation(long header) {
    return (char) (header >>> Character.SIZE);
  }

  long countMinHeapBytes() {
    return records.countMinHeapBytes();
  }
}
