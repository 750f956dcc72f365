package io.tieline.protocol.link;

/**
 * States that a row includes every event that its sources acknowledged before {@code timeNs}.
 *
 * @param timeNs a time on this event loop's monotonic clock, possibly negative; or {@link #NO_TIME}
 * @param estimatedWallClockMs without a time, the logged wall-clock time of the last proof;
 *     otherwise, or if unknown, 0
 * @param reason the dependency that has the oldest proof
 */
public record Proof(long timeNs, long estimatedWallClockMs, StaleReason reason) {
  public static final long NO_TIME = Long.MIN_VALUE;
  public static final Proof NONE = new Proof(NO_TIME, 0, StaleReason.OWNER_UNREACHABLE);

  public boolean hasTime() {
    return timeNs != NO_TIME;
  }

  Proof shiftTime(long offsetNs) {
    return hasTime() && offsetNs != 0 ? new Proof(timeNs + offsetNs, 0, reason) : this;
  }
}
