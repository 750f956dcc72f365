package io.tieline.connectors;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Which sites have acknowledged events of which sources, in at most 2 MiB per site. Thread-safe.
 */
final class AcknowledgingSites {
  private static final int BIT_COUNT = 16_777_213;

  /** By site index: a bit for the hash of each id. */
  private final Map<Integer, BitSet> idHashes = new HashMap<>();

  synchronized void recordAcknowledgement(String id, int siteIndex) {
    idHashes.computeIfAbsent(siteIndex, key -> new BitSet(BIT_COUNT)).set(getBitIndex(id));
  }

  /** Returns false only if none of the sites has acknowledged an event of {@code id}. */
  synchronized boolean mayHaveAcknowledged(String id, List<Integer> siteIndexes) {
    for (int siteIndex : siteIndexes) {
      BitSet hashes = idHashes.get(siteIndex);
      if (hashes != null && hashes.get(getBitIndex(id))) {
        return true;
      }
    }
    return false;
  }

  private static int getBitIndex(String id) {
    return Math.floorMod(id.hashCode(), BIT_COUNT);
  }
}
