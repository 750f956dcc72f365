package io.tieline.engine.partition.owner;

import io.tieline.protocol.link.Proof;
import io.tieline.protocol.link.Retention;
import io.tieline.protocol.link.StaleReason;
import java.util.ArrayList;
import java.util.List;

/** The combined proof of the partials of one view. */
final class InputProof {
  /** A table that has not advanced for this long may be cut off, whatever its last proof said. */
  private static final long LIVE_TABLE_NS = 500_000_000;

  private final int number;
  private final List<InputLink> links;
  private final Proof loggedEstimate;
  private Proof applied;
  private Proof captured;

  /** The proofs of the sweeps in flight, oldest first. */
  private final List<Proof> pendingProofs = new ArrayList<>();

  /** {@code number} is dense among the partition's instances. */
  InputProof(int number, List<InputLink> links) {
    this.number = number;
    this.links = links;
    long estimateMs =
        links.stream().mapToLong(InputLink::getLoggedProofWallClockMs).min().orElseThrow();
    loggedEstimate = new Proof(Proof.NO_TIME, estimateMs, StaleReason.INPUT_UNREACHABLE);
    applied = restrictRetention(loggedEstimate, links);
    captured = applied;
  }

  int getNumber() {
    return number;
  }

  /** Keeps the proof from before an edit, unless the edit has changed the view's partials. */
  void continueFrom(InputProof former) {
    if (listOrigins().equals(former.listOrigins())) {
      applied =
          former.applied.withRetention(former.applied.retention().combineWith(applied.retention()));
      captured = applied;
    }
  }

  boolean hasLinks(List<InputLink> otherLinks) {
    return links.equals(otherLinks);
  }

  private List<InputLink.Origin> listOrigins() {
    return links.stream().map(InputLink::getOrigin).toList();
  }

  /** Returns the proof that holds for the partials that are applied. */
  Proof getProof() {
    return applied;
  }

  /**
   * Combines the captured proofs of the links, and the times that their retention keeps. Returns
   * whether the result differs from the previous one.
   */
  boolean capture(long nowNs) {
    InputLink oldest = links.getFirst();
    Proof combined = oldest.proof;
    for (InputLink link : links) {
      combined = combined.combineWith(link.proof);
      oldest = link.proof.timeNs() < oldest.proof.timeNs() ? link : oldest;
    }
    boolean keepsReason =
        oldest.proof.reason() != StaleReason.OWNER_UNREACHABLE
            && nowNs - oldest.updateNs.getAsLong() < LIVE_TABLE_NS;
    if (!combined.hasTime()) {
      // The logged estimate covers inputs whose table has no proof at all.
      combined =
          combined.retention() == Retention.BOTH_TIMES
              ? captured.withRetention(Retention.BOTH_TIMES)
              : restrictRetention(loggedEstimate, links);
    }
    Proof previous = captured;
    captured =
        combined
            .retainTimes(previous)
            .withReason(keepsReason ? oldest.proof.reason() : StaleReason.INPUT_UNREACHABLE);
    if (captured.hasOlderTime(previous)) {
      // The rows of a sweep can be published before its proof counts.
      applied = captured.combineWith(applied);
      pendingProofs.replaceAll(captured::combineWith);
    }
    pendingProofs.add(captured);
    return !captured.equals(previous);
  }

  /** Combines {@code estimate} with the proof of each link that limits the retention. */
  private static Proof restrictRetention(Proof estimate, List<InputLink> links) {
    return links.stream()
        .map(link -> link.proof)
        .filter(proof -> proof.retention() != Retention.BOTH_TIMES)
        .reduce(estimate, Proof::combineWith);
  }

  /** Call this once the rows of the oldest sweep in flight are applied and published. */
  void commit() {
    applied = pendingProofs.removeFirst();
  }
}
