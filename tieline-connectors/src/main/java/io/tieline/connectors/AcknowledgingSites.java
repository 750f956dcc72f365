package io.tieline.connectors;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Which sites have acknowledged events of which sources, in at most 2 MiB per site. Thread-safe.
 */
final class AcknowledgingSites {
  private static final int BIT_COUNT = 16_777_213;

  /** By site index: a bit for the hash of each id. */
  private final Map<Integer, AtomicLongArray> idHashes = new ConcurrentHashMap<>();

  /** Takes no lock and writes only for a new source, so that successive cache misses overlap. */
  void recordAcknowledgement(int idHash, int siteIndex) {
    AtomicLongArray hashes =
        idHashes.computeIfAbsent(
            siteIndex, key -> new AtomicLongArray(Math.ceilDiv(BIT_COUNT, Long.SIZE)));
    int bitIndex = getBitIndex(idHash);
    if (!hasBit(hashes, bitIndex)) {
      hashes.accumulateAndGet(bitIndex / Long.SIZE, 1L << bitIndex, (word, bit) -> word | bit);
    }
  }

  /** Returns false only if none of the sites has acknowledged an event of {@code id}. */
  boolean mayHaveAcknowledged(String id, List<Integer> siteIndexes) {
    for (int siteIndex : siteIndexes) {
      AtomicLongArray hashes = idHashes.get(siteIndex);
      if (hashes != null && hasBit(hashes, getBitIndex(id.hashCode()))) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasBit(AtomicLongArray hashes, int bitIndex) {
    return (hashes.get(bitIndex / Long.SIZE) >>> bitIndex & 1) != 0;
  }

  private static int getBitIndex(int idHash) {
    return Math.floorMod(idHash, BIT_COUNT);
  }
}
