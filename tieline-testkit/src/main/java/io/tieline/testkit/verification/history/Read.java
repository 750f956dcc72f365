package io.tieline.testkit.verification.history;

import io.tieline.protocol.link.DegradedReason;
import io.tieline.protocol.link.StaleReason;
import io.tieline.protocol.link.ViewStatus;
import org.jspecify.annotations.Nullable;

/**
 * One read of a copy, which took effect between {@code startMs} and {@code endMs}.
 *
 * @param ageMs {@link #NO_PROOF} without a proof
 * @param value null if no copy could be had
 * @param feedAgeMs {@link #NO_PROOF} if the read has none
 * @param estimated whether a proof is missing, so that {@code feedAgeMs} may be an estimate
 */
public record Read(
    int startMs,
    int endMs,
    ViewStatus status,
    int ageMs,
    @Nullable Value value,
    int feedAgeMs,
    boolean estimated,
    @Nullable StaleReason reason,
    @Nullable DegradedReason degradedReason) {
  public static final int NO_PROOF = -1;

  public static Read createUnavailable(int startMs, int endMs) {
    return new Read(
        startMs,
        endMs,
        ViewStatus.STALE,
        NO_PROOF,
        null,
        NO_PROOF,
        false,
        StaleReason.OWNER_UNREACHABLE,
        null);
  }

  /** Returns whether the copy says that its sums may be partial. */
  public boolean hasMixedTopology() {
    return reason == StaleReason.TOPOLOGY_CHANGING;
  }

  /** Returns the latest time whose acknowledgements the copy claims to include; -1 for none. */
  public int computeProofMs() {
    return computeProofMs(startMs, ageMs);
  }

  public static int computeProofMs(int startMs, int ageMs) {
    return ageMs == NO_PROOF ? -1 : Math.max(-1, startMs - ageMs - 1);
  }
}
