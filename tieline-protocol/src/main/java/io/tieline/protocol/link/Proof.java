package io.tieline.protocol.link;

import java.util.function.LongUnaryOperator;

/**
 * States how recent a row is. Both times are on this event loop's monotonic clock, and may be
 * negative or {@link #NO_TIME}.
 *
 * @param timeNs the owners' time: the row includes every event that was acknowledged before it, and
 *     counts the sources of every feed whose proof had expired by then as unreachable
 * @param feedTimeNs the oldest feed's time: the row includes every current event that a gateway had
 *     before it. At most {@code timeNs}, and equal to it unless {@code hasFeeds}
 * @param hasFeeds whether any source of the row has a feed
 * @param estimatedWallClockMs if a time is missing, the logged wall-clock time of the last proof;
 *     otherwise, or if unknown, 0
 * @param reason the dependency that limits {@code timeNs}
 */
public record Proof(
    long timeNs, long feedTimeNs, boolean hasFeeds, long estimatedWallClockMs, StaleReason reason) {
  public static final long NO_TIME = Long.MIN_VALUE;
  public static final Proof NONE = new Proof(NO_TIME, 0, StaleReason.OWNER_UNREACHABLE);

  public Proof {
    feedTimeNs = hasFeeds ? Math.min(feedTimeNs, timeNs) : timeNs;
    estimatedWallClockMs = feedTimeNs == NO_TIME ? estimatedWallClockMs : 0;
  }

  /** Creates the proof of a row without feeds. */
  public Proof(long timeNs, long estimatedWallClockMs, StaleReason reason) {
    this(timeNs, timeNs, false, estimatedWallClockMs, reason);
  }

  public boolean hasTime() {
    return timeNs != NO_TIME;
  }

  public boolean hasFeedTime() {
    return feedTimeNs != NO_TIME;
  }

  /**
   * Returns the proof of a row that depends on both proofs: the older of each time. A missing time
   * is older than any other, and so is an unknown estimate.
   */
  public Proof combineWith(Proof other) {
    boolean otherHasOlderEstimate =
        !other.hasFeedTime()
            && (hasFeedTime() || other.estimatedWallClockMs < estimatedWallClockMs);
    boolean otherIsOlder = other.timeNs < timeNs || (!other.hasTime() && otherHasOlderEstimate);
    return new Proof(
        Math.min(timeNs, other.timeNs),
        Math.min(feedTimeNs, other.feedTimeNs),
        hasFeeds || other.hasFeeds,
        otherHasOlderEstimate ? other.estimatedWallClockMs : estimatedWallClockMs,
        otherIsOlder ? other.reason : reason);
  }

  /**
   * Returns whether {@code earlier}, a proof of the same row, is newer or has the feed time that
   * this one lacks. Its feed time alone replaces only an estimate, since the row may have new
   * feeds.
   */
  boolean isImprovedBy(Proof earlier) {
    return earlier.timeNs > timeNs || (estimatedWallClockMs != 0 && earlier.hasFeedTime());
  }

  /** Returns this proof, with the times of {@code earlier} if {@link #isImprovedBy} holds. */
  public Proof retainTimes(Proof earlier) {
    return isImprovedBy(earlier)
        ? new Proof(
            Math.max(timeNs, earlier.timeNs),
            hasUnconfirmedFeed() ? NO_TIME : earlier.feedTimeNs,
            hasFeeds || earlier.hasFeeds,
            hasUnconfirmedFeed() ? 0 : earlier.estimatedWallClockMs,
            reason)
        : this;
  }

  /** Returns whether the row has a new feed, which no earlier proof covers. */
  public boolean hasUnconfirmedFeed() {
    return hasFeeds && !hasFeedTime() && estimatedWallClockMs == 0;
  }

  public Proof withReason(StaleReason newReason) {
    return newReason == reason
        ? this
        : new Proof(timeNs, feedTimeNs, hasFeeds, estimatedWallClockMs, newReason);
  }

  /**
   * Returns whether either time is older than that of {@code other}. An unconfirmed feed is the
   * oldest.
   */
  boolean hasOlderTime(Proof other) {
    return timeNs < other.timeNs
        || feedTimeNs < other.feedTimeNs
        || (hasUnconfirmedFeed() && !other.hasUnconfirmedFeed());
  }

  Proof convertTimes(LongUnaryOperator converter) {
    return hasTime()
        ? new Proof(
            converter.applyAsLong(timeNs),
            hasFeedTime() ? converter.applyAsLong(feedTimeNs) : NO_TIME,
            hasFeeds,
            estimatedWallClockMs,
            reason)
        : this;
  }

  Proof shiftTime(long offsetNs) {
    return offsetNs == 0 ? this : convertTimes(originalNs -> originalNs + offsetNs);
  }
}
