package io.tieline.engine.partition.identifier;

import io.tieline.protocol.ingest.HandleChecksum;
import io.tieline.runtime.wire.IdHash;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Maps (type, id) to a source handle and back, without an object per source.
 *
 * <p>Keys lie back to back in one array, in handle order: the id's length, the type index, and the
 * id in UTF-8. An open-addressing table holds the handles; a snapshot omits it.
 */
public final class SourceIds {
  private static final int HEADER_BYTES = 2;
  private static final int MAX_ID_BYTES = 255;

  private static final int RUN_LENGTH = 4_096;

  /** A full range of {@link #RUN_LENGTH} handles. */
  private static final class Run {
    int lowestHandle;
    int highestHandle;

    /** In the order of their ids; empty until a page has needed them. */
    int[] sortedHandles = {};
  }

  /** Built on demand. */
  private final List<Run> runs = new ArrayList<>();

  private byte[] keys = new byte[0];
  private int keysLength;
  private int[] keyOffsets = new int[0];
  private int[] checksums = new int[0];
  private int count;

  private EncodedKeys encodedKeys = new EncodedKeys(keys, 0);

  /** Handles plus one; 0 marks an empty bucket. At most three quarters full. */
  private int[] buckets = new int[16];

  /**
   * For each bucket, a byte of its key's hash, never 0; most look-ups of absent ids read only this.
   */
  private byte[] tags = new byte[16];

  /** Adds an id and returns its handle, which is the number of ids that were added before. */
  public int addId(int typeIndex, byte[] bytes, int offset, int length) {
    if (length > MAX_ID_BYTES) {
      throw new IllegalArgumentException(
          "source id has " + length + " bytes; the limit is " + MAX_ID_BYTES);
    }
    long hash = IdHash.computeHash(typeIndex, bytes, offset, length);
    int bucket = findBucket(hash, typeIndex, bytes, offset, length);
    if (buckets[bucket] != 0) {
      throw new IllegalArgumentException(
          "source '" + getId(buckets[bucket] - 1) + "' is defined twice");
    }
    if (keysLength + HEADER_BYTES + length > keys.length) {
      keys = Arrays.copyOf(keys, 2 * keysLength + HEADER_BYTES + length);
    }
    if (count == keyOffsets.length) {
      keyOffsets = Arrays.copyOf(keyOffsets, 2 * count + 1);
      checksums = Arrays.copyOf(checksums, keyOffsets.length);
    }
    keyOffsets[count] = keysLength;
    checksums[count] = HandleChecksum.computeChecksum(count, bytes, offset, length);
    keys[keysLength] = (byte) length;
    keys[keysLength + 1] = (byte) typeIndex;
    System.arraycopy(bytes, offset, keys, keysLength + HEADER_BYTES, length);
    keysLength += HEADER_BYTES + length;
    buckets[bucket] = ++count;
    tags[bucket] = getTag(hash);
    if (4L * count > 3L * buckets.length) {
      growBuckets();
    }
    return count - 1;
  }

  /** Returns the handle, or -1. */
  public int findHandle(ActorKey key) {
    int bucket = findBucket(key.hash, key.typeIndex, key.bytes, key.offset, key.length);
    return tags[bucket] == 0 ? -1 : buckets[bucket] - 1;
  }

  public int getChecksum(long handle) {
    return handle >= 0 && handle < count ? checksums[(int) handle] : HandleChecksum.NONE;
  }

  public String getId(int handle) {
    return new String(keys, getIdOffset(handle), getIdLength(handle), StandardCharsets.UTF_8);
  }

  public void writeId(int handle, WireWriter output) {
    output.writeByte(getIdLength(handle)).writeRaw(keys, getIdOffset(handle), getIdLength(handle));
  }

  /** Appends the id to {@code text}. An ASCII id needs no allocation. */
  public void appendId(int handle, StringBuilder text) {
    int end = getIdOffset(handle) + getIdLength(handle);
    for (int index = getIdOffset(handle); index < end; index++) {
      if (keys[index] < 0) {
        text.append(new String(keys, index, end - index, StandardCharsets.UTF_8));
        return;
      }
      text.append((char) keys[index]);
    }
  }

  int getTypeIndex(int handle) {
    return keys[keyOffsets[handle] + 1] & 0xFF;
  }

  /**
   * Returns the lowest {@code limit} ids above {@code afterId} whose handles pass {@code filter},
   * in the order of {@link String#compareTo}. Unless {@code lastId} is empty, none is above it. A
   * call sorts at most one run, and scans the others that overlap the result.
   */
  public List<String> listIds(
      int typeIndex, String afterId, String lastId, int limit, IntPredicate filter) {
    byte[] after = afterId.getBytes(StandardCharsets.UTF_8);
    Comparator<Integer> order = this::compareHandles;
    PriorityQueue<Integer> lowest = new PriorityQueue<>(order.reversed());
    byte[] last = lastId.getBytes(StandardCharsets.UTF_8);
    IntPredicate aboveResult =
        handle ->
            lowest.size() == limit
                ? limit == 0 || compareHandles(handle, lowest.element()) > 0
                : last.length > 0 && compareId(handle, last, 0, last.length) > 0;
    // Returns false if the handle is above all of a full result.
    IntPredicate collector =
        handle -> {
          if (aboveResult.test(handle)) {
            return false;
          }
          if (getTypeIndex(handle) == typeIndex && filter.test(handle)) {
            lowest.add(handle);
          }
          if (lowest.size() > limit) {
            lowest.remove();
          }
          return true;
        };
    boolean sortedRun = false;
    for (int start = 0; start < count; start += RUN_LENGTH) {
      Run run = start + RUN_LENGTH <= count ? getRun(start) : null;
      if (run != null
          && (compareId(run.highestHandle, after, 0, after.length) <= 0
              || aboveResult.test(run.lowestHandle))) {
        continue;
      }
      if (run != null && run.sortedHandles.length == 0 && !sortedRun) {
        sortedRun = true;
        run.sortedHandles =
            IntStream.range(start, start + RUN_LENGTH)
                .boxed()
                .sorted(order)
                .mapToInt(Integer::intValue)
                .toArray();
      }
      if (run != null && run.sortedHandles.length > 0) {
        int index = findFirstAbove(run.sortedHandles, after);
        while (index < RUN_LENGTH && collector.test(run.sortedHandles[index])) {
          index++;
        }
      } else {
        IntStream.range(start, Math.min(count, start + RUN_LENGTH))
            .filter(handle -> compareId(handle, after, 0, after.length) > 0)
            .forEach(handle -> {
              boolean unused = collector.test(handle);
            });
      }
    }
    return lowest.stream().sorted(order).map(this::getId).toList();
  }

  /** Call this in ascending order of {@code firstHandle}. */
  private Run getRun(int firstHandle) {
    if (firstHandle == runs.size() * RUN_LENGTH) {
      Run run = new Run();
      run.lowestHandle = firstHandle;
      run.highestHandle = firstHandle;
      for (int handle = firstHandle; handle < firstHandle + RUN_LENGTH; handle++) {
        if (compareHandles(handle, run.highestHandle) > 0) {
          run.highestHandle = handle;
        } else if (compareHandles(handle, run.lowestHandle) < 0) {
          run.lowestHandle = handle;
        }
      }
      runs.add(run);
    }
    return runs.get(firstHandle / RUN_LENGTH);
  }

  private int findFirstAbove(int[] run, byte[] id) {
    int low = 0;
    for (int high = run.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (compareId(run[middle], id, 0, id.length) > 0) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  private int compareHandles(int first, int second) {
    return compareId(first, keys, getIdOffset(second), getIdLength(second));
  }

  private int compareId(int handle, byte[] other, int otherOffset, int otherLength) {
    int offset = getIdOffset(handle);
    int length = getIdLength(handle);
    int index =
        Arrays.mismatch(
            keys, offset, offset + length, other, otherOffset, otherOffset + otherLength);
    return index < 0 || index == Math.min(length, otherLength)
        ? length - otherLength
        : rankByte(keys[offset + index]) - rankByte(other[otherOffset + index]);
  }

  /** In UTF-16, U+E000 to U+FFFF (lead bytes EE and EF) sort above the supplementary characters. */
  private static int rankByte(byte value) {
    int unsigned = value & 0xFF;
    return unsigned == 0xEE || unsigned == 0xEF ? unsigned + 0x10 : unsigned;
  }

  public void trimToSize() {
    keys = Arrays.copyOf(keys, keysLength);
    keyOffsets = Arrays.copyOf(keyOffsets, count);
    checksums = Arrays.copyOf(checksums, count);
  }

  public void writeSnapshot(WireWriter output) {
    EncodedKeys present = getEncodedKeys();
    output.writeLater(section -> section.writeBytes(present.getBytes()));
  }

  private EncodedKeys getEncodedKeys() {
    if (encodedKeys.keysLength != keysLength) {
      encodedKeys = new EncodedKeys(keys, keysLength);
    }
    return encodedKeys;
  }

  /** Fills an empty instance. If {@code replaced} has the same ids, it takes its arrays. */
  public void restoreSnapshot(WireReader input, int formatVersion, SourceIds replaced) {
    byte[] stored = input.readBytes();
    if (formatVersion > 1 && Arrays.equals(stored, replaced.getEncodedKeys().getBytes())) {
      keys = replaced.keys;
      keysLength = replaced.keysLength;
      keyOffsets = replaced.keyOffsets;
      checksums = replaced.checksums;
      count = replaced.count;
      buckets = replaced.buckets;
      tags = replaced.tags;
      encodedKeys = replaced.encodedKeys;
      return;
    }
    WireReader keyInput = formatVersion > 1 ? IdCodec.decodeKeys(stored) : new WireReader(stored);
    while (keyInput.hasRemaining()) {
      int idLength = keyInput.readByte();
      addId(keyInput.readByte(), keyInput.getArray(), keyInput.skipBytes(idLength), idLength);
    }
    trimToSize();
  }

  private int getIdOffset(int handle) {
    return keyOffsets[handle] + HEADER_BYTES;
  }

  private int getIdLength(int handle) {
    return keys[keyOffsets[handle]] & 0xFF;
  }

  /** Returns the bucket that holds the key, or the empty one that would. */
  private int findBucket(long hash, int typeIndex, byte[] bytes, int offset, int length) {
    int mask = buckets.length - 1;
    for (int bucket = (int) hash & mask; ; bucket = (bucket + 1) & mask) {
      if (tags[bucket] == 0) {
        return bucket;
      }
      if (tags[bucket] != getTag(hash)) {
        continue;
      }
      int handle = buckets[bucket] - 1;
      int start = getIdOffset(handle);
      if (getTypeIndex(handle) == typeIndex
          && Arrays.equals(
              keys, start, start + getIdLength(handle), bytes, offset, offset + length)) {
        return bucket;
      }
    }
  }

  private static byte getTag(long hash) {
    return (byte) (hash >>> 56 | 1);
  }

  private void growBuckets() {
    buckets = new int[2 * buckets.length];
    tags = new byte[buckets.length];
    for (int handle = 0; handle < count; handle++) {
      int typeIndex = getTypeIndex(handle);
      long hash = IdHash.computeHash(typeIndex, keys, getIdOffset(handle), getIdLength(handle));
      int bucket = findBucket(hash, typeIndex, keys, getIdOffset(handle), getIdLength(handle));
      buckets[bucket] = handle + 1;
      tags[bucket] = getTag(hash);
    }
  }

  public long countMinHeapBytes() {
    return (long) Integer.BYTES * (keyOffsets.length + checksums.length + buckets.length)
        + keys.length
        + encodedKeys.countBytes()
        + tags.length;
  }
}
