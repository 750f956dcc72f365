package io.tieline.core.partition.owner;

import io.tieline.protocol.link.Proof;

/** Combines proofs. */
final class Proofs {
  private Proofs() {}

  /**
   * Returns the proof of a row that depends on both: the older one. A proof without a time is older
   * than any with one, and an unknown estimate is older than any other.
   */
  static Proof selectOlder(Proof first, Proof second) {
    if (first.hasTime() || second.hasTime()) {
      return first.timeNs() <= second.timeNs() ? first : second;
    }
    return first.estimatedWallClockMs() <= second.estimatedWallClockMs() ? first : second;
  }
}
