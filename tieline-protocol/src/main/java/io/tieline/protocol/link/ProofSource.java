package io.tieline.protocol.link;

import org.jspecify.annotations.Nullable;

/** One proof group of one upstream. When that upstream ends, its last proof stays and ages. */
final class ProofSource {
  Proof proof;

  /** The local group of the copies that have no other proof than this one. */
  @Nullable ProofGroup plainGroup;

  ProofSource(Proof proof) {
    this.proof = proof;
  }
}
