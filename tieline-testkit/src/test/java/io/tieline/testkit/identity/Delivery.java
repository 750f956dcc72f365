package io.tieline.testkit.identity;

import static io.tieline.api.ActorSchema.NULL;

/**
 * A reading as it reaches its owner.
 *
 * @param arrivalMs the cluster time of its log entry
 * @param measuredMs {@code measured_ms} as it was sent, which may be absent
 */
record Delivery(Reading reading, long arrivalMs, boolean isBackfill, long measuredMs) {
  /** The tolerance on comparisons of {@code measured_ms}. */
  static final long MEASURED_TOLERANCE_MS = 1_000;

  /** Returns false if {@code measuredMs} is absent or in the future, where it proves nothing. */
  boolean isAttested() {
    return measuredMs != NULL && measuredMs <= arrivalMs + MEASURED_TOLERANCE_MS;
  }

  /** Returns the age that the reading proves, or {@link Long#MAX_VALUE}. */
  long getClockLagMs() {
    if (measuredMs == NULL) {
      return Math.abs(arrivalMs - reading.timestampMs());
    }
    return isAttested() ? Math.abs(arrivalMs - measuredMs) : Long.MAX_VALUE;
  }
}
