package io.tieline.testkit.verification.history;

import io.tieline.protocol.link.ViewStatus;
import org.jspecify.annotations.Nullable;

/**
 * One read of a copy, which took effect between {@code startMs} and {@code endMs}.
 *
 * @param ageMs {@link #NO_PROOF} without a proof
 * @param value null if no copy could be had
 * @param topologyChanging whether the copy has the reason {@code topology_changing}, so that its
 *     sums may be partial
 */
public record Read(
    int startMs,
    int endMs,
    ViewStatus status,
    int ageMs,
    @Nullable Value value,
    boolean topologyChanging) {
  public static final int NO_PROOF = -1;

  public static Read createUnavailable(int startMs, int endMs) {
    return new Read(startMs, endMs, ViewStatus.STALE, NO_PROOF, null, false);
  }

  /** Returns the latest time whose acknowledgements the copy claims to include; -1 for none. */
  public int computeProofMs() {
    return computeProofMs(startMs, ageMs);
  }

  public static int computeProofMs(int startMs, int ageMs) {
    return ageMs == NO_PROOF ? -1 : Math.max(-1, startMs - ageMs - 1);
  }
}
