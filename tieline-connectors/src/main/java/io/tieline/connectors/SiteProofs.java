package io.tieline.connectors;

import static io.tieline.protocol.cluster.PublishedVersion.UNKNOWN_HASH;

import io.tieline.protocol.cluster.PublishedVersion;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Which records of a Kafka partition were provably read before each topology change of a site. */
final class SiteProofs {
  /** The records below {@code offset} were read before any higher topology version. */
  private record Proof(long offset, int actorHash) {}

  private final int siteIndex;
  private final NavigableMap<Long, Proof> proofsByVersion =
      new TreeMap<>(Map.of(0L, new Proof(0, UNKNOWN_HASH)));

  /** The records below this offset were read before the open request was sent. */
  private long requestOffset;

  SiteProofs(int siteIndex) {
    this.siteIndex = siteIndex;
  }

  void startProof(long readEndOffset) {
    requestOffset = readEndOffset;
  }

  /** Records the catalog's reply to the request that followed {@link #startProof}. */
  void finishProof(PublishedVersion version) {
    addProof(version.topologyVersion(), version.actorHash(), requestOffset);
  }

  /**
   * Ignores a version below an earlier one, or an earlier one with another {@code actorHash},
   * because that site has lost a change.
   */
  void addProof(long topologyVersion, int actorHash, long offset) {
    int formerHash = getActorHash(topologyVersion);
    if (topologyVersion < proofsByVersion.lastKey()
        || (formerHash != UNKNOWN_HASH && formerHash != actorHash)) {
      return;
    }
    proofsByVersion.put(
        topologyVersion,
        new Proof(
            Math.max(offset, getProvenOffset(topologyVersion)),
            coversRecords(topologyVersion) ? formerHash : actorHash));
    if (proofsByVersion.size() > RemovalHistory.MAX_MARK_COUNT) {
      proofsByVersion.pollFirstEntry();
    }
  }

  private boolean coversRecords(long topologyVersion) {
    return getProvenOffset(topologyVersion) > getProvenOffset(topologyVersion - 1);
  }

  /** Returns the offset below which records were read before any version above the given one. */
  long getProvenOffset(long topologyVersion) {
    Map.Entry<Long, Proof> entry = proofsByVersion.floorEntry(topologyVersion);
    return entry == null ? 0 : entry.getValue().offset();
  }

  int getActorHash(long topologyVersion) {
    Proof proof = proofsByVersion.get(topologyVersion);
    return proof == null ? UNKNOWN_HASH : proof.actorHash();
  }

  /** Lists the proven versions above {@code topologyVersion}. */
  List<PublishedVersion> listVersionsAfter(long topologyVersion) {
    return proofsByVersion.tailMap(topologyVersion, false).keySet().stream()
        .filter(version -> getActorHash(version) != UNKNOWN_HASH || coversRecords(version))
        .map(version -> new PublishedVersion(siteIndex, version, getActorHash(version)))
        .toList();
  }

  void rewindTo(long offset) {
    proofsByVersion.replaceAll(
        (version, proof) -> new Proof(Math.min(proof.offset(), offset), proof.actorHash()));
    requestOffset = Math.min(requestOffset, offset);
  }
}
