package io.tieline.protocol.ingest;

import io.tieline.runtime.wire.IdHash;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the source ids of one type and caches their routes, in flat arrays: about 34 bytes per
 * source plus its id. Entries are never removed.
 */
final class SourceTable {
  /** The route of a source that must be located. Others are {@code queueIndex << 32 | handle}. */
  static final long NO_ROUTE = -1;

  /** The source of an id that the table lacks. */
  static final int ABSENT = -1;

  /** The source of a number that {@link #registerSource} has not returned. */
  static final int UNREGISTERED = -2;

  static final int STAGE_COUNT = 64;

  /** The memory of an entry without its id. */
  private static final int ENTRY_BYTES = 34;

  private final long hashSeed;
  private final int[] staged = new int[STAGE_COUNT];
  private final int[] stagedIndexes = new int[STAGE_COUNT];
  private final int[] stagedHashes = new int[STAGE_COUNT];

  /** Keeps the compiler from removing the loads of {@link #findSources}. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchChecksum;

  /** Open addressing; a slot is {@code hash << 32 | source + 1}, or 0. */
  private long[] slots = new long[64];

  private int[] idOffsets = new int[33];
  private byte[] idBytes = new byte[256];
  private long[] routes = new long[32];
  private int[] routeChecksums = new int[32];
  private int count;
  private final BitSet registeredSources = new BitSet();
  private int registeredCount;
  private @Nullable RouteVerifier verifier;
  private boolean pinned;

  SourceTable(long hashSeed) {
    this.hashSeed = hashSeed;
  }

  int getCount() {
    return count;
  }

  long estimateBytes() {
    return (long) ENTRY_BYTES * count + idOffsets[count];
  }

  /** Returns whether callers may hold source numbers, so that the table must not be replaced. */
  boolean isPinned() {
    return pinned;
  }

  void pinSources() {
    pinned = true;
  }

  /** Like {@link #addSource}, for a number that is passed to the caller. */
  int registerSource(String id) {
    int source = addSource(id);
    if (!registeredSources.get(source)) {
      registeredSources.set(source);
      registeredCount++;
    }
    return source;
  }

  /** Returns whether {@link #registerSource} has returned {@code source}. */
  private boolean isRegistered(int source) {
    return registeredCount == count ? source < count : registeredSources.get(source);
  }

  RouteVerifier getVerifier(IngestRouter router, int typeIndex) {
    if (verifier == null) {
      verifier = new RouteVerifier(router, typeIndex, this);
    }
    return verifier;
  }

  long getRoute(int source) {
    return routes[source];
  }

  void setRoute(int source, long route) {
    routes[source] = route;
    routeChecksums[source] = computeChecksum(source, (int) route);
  }

  /** Returns the {@link HandleChecksum} of the source's present route. */
  int getRouteChecksum(int source) {
    return routeChecksums[source];
  }

  int computeChecksum(int source, int handle) {
    int offset = idOffsets[source];
    return HandleChecksum.computeChecksum(handle, idBytes, offset, idOffsets[source + 1] - offset);
  }

  String getId(int source) {
    int offset = idOffsets[source];
    return new String(idBytes, offset, idOffsets[source + 1] - offset, StandardCharsets.UTF_8);
  }

  /** Returns the source's number, or {@link #ABSENT}. */
  int findSource(byte[] id, int offset, int length) {
    return findSource(computeHash(id, offset, length), id, offset, length);
  }

  private int findSource(int hash, byte[] id, int offset, int length) {
    for (int index = hash; slots[index = findSlotIndex(hash, index)] != 0; index++) {
      int source = (int) slots[index] - 1;
      if (Arrays.equals(
          idBytes, idOffsets[source], idOffsets[source + 1], id, offset, offset + length)) {
        return source;
      }
    }
    return ABSENT;
  }

  /**
   * Fills {@code sources} for up to {@link #STAGE_COUNT} events, each with a number, {@link
   * #ABSENT} or {@link #UNREGISTERED}. One look-up is a chain of four cache misses; in stages, the
   * misses of different events overlap.
   */
  void findSources(EventBuffer events, int fromIndex, int eventCount, int[] sources) {
    long[] rows = events.getRows();
    byte[] ids = events.getIdBytes();
    int rowLength = EventBuffer.FIRST_FIELD + events.getFieldCount();
    int idCount = 0;
    long checksum = 0;
    for (int index = 0; index < eventCount; index++) {
      long reference = rows[(fromIndex + index) * rowLength + EventBuffer.SOURCE];
      if (reference < 0) {
        stagedIndexes[idCount] = index;
        stagedHashes[idCount++] = computeHash(ids, (int) (~reference >>> 32), (int) ~reference);
      } else if (isRegistered((int) reference)) {
        sources[index] = (int) reference;
        checksum += routes[(int) reference] + routeChecksums[(int) reference];
      } else {
        sources[index] = UNREGISTERED;
      }
    }
    for (int index = 0; index < idCount; index++) {
      checksum += slots[stagedHashes[index] & (slots.length - 1)];
    }
    for (int index = 0; index < idCount; index++) {
      long slot = slots[findSlotIndex(stagedHashes[index], stagedHashes[index])];
      staged[index] = Math.max(0, (int) slot - 1);
    }
    for (int index = 0; index < idCount; index++) {
      checksum += routes[staged[index]] + routeChecksums[staged[index]];
      staged[index] = idOffsets[staged[index]];
    }
    for (int index = 0; index < idCount; index++) {
      checksum += idBytes[Math.min(staged[index], idBytes.length - 1)];
    }
    for (int index = 0; index < idCount; index++) {
      long idRange = ~rows[(fromIndex + stagedIndexes[index]) * rowLength + EventBuffer.SOURCE];
      sources[stagedIndexes[index]] =
          findSource(stagedHashes[index], ids, (int) (idRange >>> 32), (int) idRange);
    }
    prefetchChecksum += checksum;
  }

  /**
   * Returns the index of the first slot from {@code start} on that has {@code hash} or is empty.
   */
  private int findSlotIndex(int hash, int start) {
    int mask = slots.length - 1;
    int index = start & mask;
    while (slots[index] != 0 && (int) (slots[index] >>> 32) != hash) {
      index = (index + 1) & mask;
    }
    return index;
  }

  /** Returns the source's number, and adds it without a route if it is new. */
  int addSource(String id) {
    byte[] bytes = id.getBytes(StandardCharsets.UTF_8);
    return addSource(computeHash(bytes, 0, bytes.length), bytes, 0, bytes.length);
  }

  /** Loads the slots of the first {@code hashCount} hashes, so that their cache misses overlap. */
  void loadSlots(int[] hashes, int hashCount) {
    for (int index = 0; index < hashCount; index++) {
      prefetchChecksum += slots[hashes[index] & (slots.length - 1)];
    }
  }

  int addSource(int hash, byte[] id, int offset, int length) {
    int source = findSource(hash, id, offset, length);
    if (source >= 0) {
      return source;
    }
    ensureCapacity(length);
    System.arraycopy(id, offset, idBytes, idOffsets[count], length);
    idOffsets[count + 1] = idOffsets[count] + length;
    routes[count] = NO_ROUTE;
    insertSlot((long) hash << 32 | (count + 1));
    return count++;
  }

  private void ensureCapacity(int idLength) {
    if (count == routes.length) {
      routes = Arrays.copyOf(routes, count + count / 2);
      routeChecksums = Arrays.copyOf(routeChecksums, routes.length);
      idOffsets = Arrays.copyOf(idOffsets, routes.length + 1);
    }
    int byteCount = Math.addExact(idOffsets[count], idLength);
    if (byteCount > idBytes.length) {
      idBytes = Arrays.copyOf(idBytes, (int) Math.min(Integer.MAX_VALUE - 8, byteCount * 3L / 2));
    }
    if (count > slots.length / 4 * 3) {
      long[] previousSlots = slots;
      slots = new long[2 * slots.length];
      for (long slot : previousSlots) {
        if (slot != 0) {
          insertSlot(slot);
        }
      }
    }
  }

  private void insertSlot(long slot) {
    int mask = slots.length - 1;
    int index = (int) (slot >>> 32) & mask;
    while (slots[index] != 0) {
      index = (index + 1) & mask;
    }
    slots[index] = slot;
  }

  int computeHash(byte[] id, int offset, int length) {
    return (int) (IdHash.computeHash(hashSeed, id, offset, length) >>> 32);
  }
}
