package io.tieline.protocol.link;

import org.jspecify.annotations.Nullable;

/**
 * How far a copy could be trusted at the moment of one read.
 *
 * @param reason null unless the status is stale
 * @param ageMs the proven age, rounded up; {@link #UNKNOWN} without a proof
 * @param estimatedAgeMs without a proof, an estimate from wall clocks; otherwise {@link #UNKNOWN}
 */
public record Freshness(
    ViewStatus status, @Nullable StaleReason reason, long ageMs, long estimatedAgeMs) {
  public static final long UNKNOWN = -1;
}
