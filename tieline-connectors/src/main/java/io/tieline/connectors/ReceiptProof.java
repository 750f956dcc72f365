package io.tieline.connectors;

import io.tieline.protocol.cluster.ActorRemoval;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** What the catalogs have answered after a source received some messages. Thread-safe. */
final class ReceiptProof {
  /**
   * For events whose source was unknown after they arrived. They are taken for those of a former
   * device if the source has been removed at all, whether or not it has been added again.
   */
  static final ReceiptProof ABSENT_SOURCE = new ReceiptProof(0);

  private final List<Integer> siteIndexes = new ArrayList<>();

  /** The highest known topology version, so that a site which has lost a change proves nothing. */
  private long maxVersion;

  ReceiptProof(long knownVersion) {
    maxVersion = knownVersion;
  }

  /** {@code topologyVersion} must be from a request that was sent after the last message. */
  synchronized void addVersion(int siteIndex, long topologyVersion) {
    siteIndexes.add(siteIndex);
    maxVersion = Math.max(maxVersion, topologyVersion);
  }

  /** Returns false if {@link #precedes} holds for no addition up to {@code topologyVersion}. */
  synchronized boolean mayPrecede(long topologyVersion) {
    return isAbsentSource() || (!siteIndexes.isEmpty() && maxVersion < topologyVersion - 1);
  }

  /** Each site of an addition publishes the version below it before any of them applies it. */
  synchronized boolean precedes(ActorRemoval.Addition addition) {
    return isAbsentSource()
        || (mayPrecede(addition.topologyVersion())
            && !Collections.disjoint(siteIndexes, addition.siteIndexes()));
  }

  private boolean isAbsentSource() {
    return equals(ABSENT_SOURCE);
  }

  synchronized void write(WireWriter output) {
    output
        .writeVarLong(maxVersion)
        .writeList(siteIndexes, (writer, index) -> writer.writeVarLong(index));
  }

  static ReceiptProof read(WireReader input) {
    ReceiptProof proof = new ReceiptProof(input.readVarLong());
    proof.siteIndexes.addAll(input.readList(WireReader::readVarInt));
    return proof;
  }
}
