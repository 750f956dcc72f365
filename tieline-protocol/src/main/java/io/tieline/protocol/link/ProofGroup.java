package io.tieline.protocol.link;

import org.jspecify.annotations.Nullable;

/**
 * The copies of one table that share a proof: the newer of their source's proof and the one that
 * they had before they joined that source. Retaining the latter keeps a view fresh while a new
 * owner has no proof yet.
 */
final class ProofGroup {
  final int number;
  final ProofSource source;

  /** Null for the plain group of a source. */
  @Nullable Proof retainedProof;

  /** The group that the last member to leave with a retained proof moved to. */
  @Nullable ProofGroup successor;

  int memberCount;

  /** The result of {@link #refreshProof}. */
  Proof proof = Proof.NONE;

  /** What other threads read. Written only after the rows that it covers. */
  volatile ViewSnapshot.@Nullable TimedProof sharedProof;

  ProofGroup(int number, ProofSource source, @Nullable Proof retainedProof) {
    this.number = number;
    this.source = source;
    this.retainedProof = retainedProof;
  }

  Proof selectProof() {
    Proof retained = retainedProof;
    return retained != null ? source.proof.retainTimes(retained) : source.proof;
  }

  /** Updates {@link #proof}. Without a path to the owner, that is the reason for its age. */
  void refreshProof(boolean ownerReachable) {
    Proof selected = selectProof();
    proof = ownerReachable ? selected : selected.withReason(StaleReason.OWNER_UNREACHABLE);
  }
}
