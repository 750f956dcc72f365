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
 * @param retention what a reader may keep of an earlier proof
 */
public record Proof(
    long timeNs,
    long feedTimeNs,
    boolean hasFeeds,
    long estimatedWallClockMs,
    StaleReason reason,
    Retention retention) {
  public static final long NO_TIME = Long.MIN_VALUE;
  public static final Proof NONE = new Proof(NO_TIME, 0, StaleReason.OWNER_UNREACHABLE);

  public Proof {
    hasFeeds |= retention == Retention.OWNER_TIME;
    feedTimeNs = hasFeeds ? Math.min(feedTimeNs, timeNs) : timeNs;
    estimatedWallClockMs = feedTimeNs == NO_TIME ? estimatedWallClockMs : 0;
  }

  /** Creates a proof whose retention is limited only by a feed without a time or an estimate. */
  public Proof(
      long timeNs,
      long feedTimeNs,
      boolean hasFeeds,
      long estimatedWallClockMs,
      StaleReason reason) {
    this(
        timeNs,
        feedTimeNs,
        hasFeeds,
        estimatedWallClockMs,
        reason,
        hasFeeds && feedTimeNs == NO_TIME && estimatedWallClockMs == 0
            ? Retention.OWNER_TIME
            : Retention.BOTH_TIMES);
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
    if (hasFeedTime() && !other.hasOlderTime(this) && (hasFeeds || !other.hasFeeds)) {
      return this;
    }
    boolean otherHasOlderEstimate =
        !other.hasFeedTime()
            && (hasFeedTime() || other.estimatedWallClockMs < estimatedWallClockMs);
    boolean otherIsOlder = other.timeNs < timeNs || (!other.hasTime() && otherHasOlderEstimate);
    return new Proof(
        Math.min(timeNs, other.timeNs),
        Math.min(feedTimeNs, other.feedTimeNs),
        hasFeeds || other.hasFeeds,
        otherHasOlderEstimate ? other.estimatedWallClockMs : estimatedWallClockMs,
        otherIsOlder ? other.reason : reason,
        retention.combineWith(other.retention));
  }

  /**
   * Returns whether {@code earlier}, a proof of the same row, has a time that this one lacks and
   * may retain. {@link #NONE} also lacks the row's retention.
   */
  boolean isImprovedBy(Proof earlier) {
    return switch (retention) {
      case BOTH_TIMES ->
          earlier.timeNs > timeNs
              || (estimatedWallClockMs != 0 && earlier.hasFeedTime())
              || (earlier.retention != retention && equals(NONE));
      case OWNER_TIME -> earlier.timeNs > timeNs;
      case NONE -> false;
    };
  }

  /** Returns this proof, with the times of {@code earlier} if {@link #isImprovedBy} holds. */
  public Proof retainTimes(Proof earlier) {
    if (!isImprovedBy(earlier)) {
      return this;
    }
    // The row may have gained a source of an older feed, so its own feed time is never replaced.
    Proof feedProof =
        retention == Retention.BOTH_TIMES && !(hasFeeds && hasFeedTime()) ? earlier : this;
    return new Proof(
        Math.max(timeNs, earlier.timeNs),
        feedProof.feedTimeNs,
        hasFeeds || earlier.hasFeeds,
        feedProof.estimatedWallClockMs,
        reason,
        retention.combineWith(earlier.retention));
  }

  public Proof withRetention(Retention newRetention) {
    return newRetention == retention
        ? this
        : new Proof(timeNs, feedTimeNs, hasFeeds, estimatedWallClockMs, reason, newRetention);
  }

  public Proof withReason(StaleReason newReason) {
    return newReason == reason
        ? this
        : new Proof(timeNs, feedTimeNs, hasFeeds, estimatedWallClockMs, newReason, retention);
  }

  /**
   * Returns whether either time is older than that of {@code other}, or the retention is stricter.
   */
  public boolean hasOlderTime(Proof other) {
    return timeNs < other.timeNs
        || feedTimeNs < other.feedTimeNs
        || retention.compareTo(other.retention) > 0;
  }

  Proof convertTimes(LongUnaryOperator converter) {
    return hasTime()
        ? new Proof(
            converter.applyAsLong(timeNs),
            hasFeedTime() ? converter.applyAsLong(feedTimeNs) : NO_TIME,
            hasFeeds,
            estimatedWallClockMs,
            reason,
            retention)
        : this;
  }

  Proof shiftTime(long offsetNs) {
    return offsetNs == 0 ? this : convertTimes(originalNs -> originalNs + offsetNs);
  }
}
