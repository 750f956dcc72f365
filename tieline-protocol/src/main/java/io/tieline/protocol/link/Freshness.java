package io.tieline.protocol.link;

import org.jspecify.annotations.Nullable;

/**
 * How far a copy could be trusted at the moment of one read.
 *
 * @param reason null unless the status is stale
 * @param degradedReason null unless the status is degraded
 * @param ageMs the proven age, rounded up: that of the owners' proof, or of the oldest feed's if
 *     {@code reason} is {@link StaleReason#FEED_BEHIND}; {@link #UNKNOWN} without that proof
 * @param feedAgeMs the age of the oldest feed's proof, or {@code estimatedAgeMs} without that
 *     proof; {@link #UNKNOWN} without feeds, and until a new feed's first confirmation
 * @param estimatedAgeMs if either proof is missing, an estimate from wall clocks; otherwise {@link
 *     #UNKNOWN}
 */
public record Freshness(
    ViewStatus status,
    @Nullable StaleReason reason,
    @Nullable DegradedReason degradedReason,
    long ageMs,
    long feedAgeMs,
    long estimatedAgeMs) {
  public static final long UNKNOWN = -1;

  /** The freshness of a read that has no copy. */
  public static final Freshness NO_COPY =
      new Freshness(
          ViewStatus.STALE, StaleReason.OWNER_UNREACHABLE, null, UNKNOWN, UNKNOWN, UNKNOWN);

  private static final long NS_PER_MS = 1_000_000;

  /**
   * Computes the status and ages of {@code row}, in {@link RowLayout}. Readers, rules and
   * explanations all use this function.
   *
   * @param nowNs the current time on the clock of {@code proof}
   * @param wallClockMs the current wall-clock time, which affects only estimates
   */
  public static Freshness compute(
      long[] row, Proof proof, long nowNs, long wallClockMs, long staleAfterMs) {
    long ownerAgeMs = computeAgeMs(proof.timeNs(), nowNs);
    long provenFeedAgeMs = computeAgeMs(proof.feedTimeNs(), nowNs);
    long estimatedAgeMs =
        proof.estimatedWallClockMs() == 0
            ? UNKNOWN
            : Math.max(0, wallClockMs - proof.estimatedWallClockMs());
    long feedAgeMs = UNKNOWN;
    if (proof.hasFeeds()) {
      feedAgeMs = proof.hasFeedTime() ? provenFeedAgeMs : estimatedAgeMs;
    }

    ViewStatus feedStatus = getFeedStatus(row);
    StaleReason reason = null;
    if (RowLayout.hasMixedTopology(row)) {
      // This reason comes first, because it says that the sums may be partial and not merely old.
      reason = StaleReason.TOPOLOGY_CHANGING;
    } else if (feedStatus == ViewStatus.STALE) {
      reason = StaleReason.FEED_BEHIND;
    } else if (isExpired(ownerAgeMs, staleAfterMs)) {
      reason = proof.reason();
    }
    if (reason != null) {
      boolean staleByFeed = reason == StaleReason.FEED_BEHIND || feedStatus == ViewStatus.STALE;
      long ageMs = staleByFeed ? provenFeedAgeMs : ownerAgeMs;
      return new Freshness(ViewStatus.STALE, reason, null, ageMs, feedAgeMs, estimatedAgeMs);
    }

    DegradedReason degradedReason = null;
    if (feedStatus == ViewStatus.DEGRADED || isExpired(provenFeedAgeMs, staleAfterMs)) {
      degradedReason = DegradedReason.FEED_BEHIND;
    } else if ((row[RowLayout.FLAGS] & RowLayout.FLAG_DEGRADED) != 0) {
      degradedReason = DegradedReason.SOURCES_SILENT;
    }
    ViewStatus status = degradedReason == null ? ViewStatus.FRESH : ViewStatus.DEGRADED;
    return new Freshness(status, null, degradedReason, ownerAgeMs, feedAgeMs, estimatedAgeMs);
  }

  /**
   * Returns the best status that the lost feeds of {@code row} allow: degraded while they have up
   * to 10% of its sources, and stale above that.
   */
  public static ViewStatus getFeedStatus(long[] row) {
    if (row[RowLayout.UNREACHABLE_COUNT] == 0) {
      return ViewStatus.FRESH;
    }
    return RowLayout.exceedsUnreachableLimit(row, 0) ? ViewStatus.STALE : ViewStatus.DEGRADED;
  }

  /** Returns an upper bound on the age of {@code timeNs}; {@link #UNKNOWN} if it is missing. */
  public static long computeAgeMs(long timeNs, long nowNs) {
    return timeNs == Proof.NO_TIME
        ? UNKNOWN
        : Math.max(0, (ClockDrift.getUpperBound(nowNs - timeNs) + NS_PER_MS - 1) / NS_PER_MS);
  }

  static boolean isExpired(long ageMs, long staleAfterMs) {
    return ageMs == UNKNOWN || ageMs > staleAfterMs;
  }
}
