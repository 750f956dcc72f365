package io.tieline.connectors;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Which records of a Kafka partition were provably read before each topology change of a site. */
final class SiteProofs {
  /** By topology version: the records below the offset were read before any higher version. */
  private final NavigableMap<Long, Long> offsets = new TreeMap<>(Map.of(0L, 0L));

  /** The records below this offset were read before the open request was sent. */
  private long requestOffset;

  void startProof(long readEndOffset) {
    requestOffset = readEndOffset;
  }

  /** Records the catalog's reply to the request that followed {@link #startProof}. */
  void finishProof(long topologyVersion) {
    addProof(topologyVersion, requestOffset);
  }

  /** Ignores a version below an earlier one, because that site has lost a change. */
  void addProof(long topologyVersion, long offset) {
    if (topologyVersion >= offsets.lastKey()) {
      offsets.merge(topologyVersion, offset, Math::max);
    }
    if (offsets.size() > RemovalHistory.MAX_MARK_COUNT) {
      offsets.pollFirstEntry();
    }
  }

  /** Returns the offset below which records were read before any version above the given one. */
  long getProvenOffset(long topologyVersion) {
    Map.Entry<Long, Long> proof = offsets.floorEntry(topologyVersion);
    return proof == null ? 0 : proof.getValue();
  }

  void rewindTo(long offset) {
    offsets.replaceAll((version, provenOffset) -> Math.min(provenOffset, offset));
    requestOffset = Math.min(requestOffset, offset);
  }
}
