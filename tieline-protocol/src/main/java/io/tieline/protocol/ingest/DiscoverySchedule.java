package io.tieline.protocol.ingest;

import java.util.ArrayDeque;

/**
 * Decides when a {@link RequestFeed} asks every partition again after a topology change. That only
 * backs up {@link IngestMessage#FEED_MOVES}, so each instance waits for a delay of its own. All
 * feeds would otherwise ask together, once for each site, while the partitions switch over.
 */
final class DiscoverySchedule {
  private static final long MIN_DELAY_NS = 1_000_000_000L;
  private static final long MAX_DELAY_NS = 3_000_000_000L;

  /** {@code formerSum} was this router's sum of topology versions until {@code timeNs}. */
  private record Change(long formerSum, long timeNs) {}

  private final ArrayDeque<Change> changes = new ArrayDeque<>();
  private long topologySum;

  /**
   * Returns whether a token with {@code tokenSum} is due, at the present sum {@code mapSum}. A
   * token with the sum 0 always is.
   */
  boolean isDue(long tokenSum, long mapSum, long instanceId, long nowNs) {
    if (topologySum != 0 && topologySum != mapSum) {
      changes.add(new Change(topologySum, nowNs));
    }
    topologySum = mapSum;
    changes.removeIf(change -> nowNs - change.timeNs() > MAX_DELAY_NS);
    long delayNs = MIN_DELAY_NS + Math.floorMod(instanceId, MAX_DELAY_NS - MIN_DELAY_NS);
    return tokenSum < mapSum
        && changes.stream()
            .noneMatch(
                change -> nowNs - change.timeNs() < delayNs && change.formerSum() <= tokenSum);
  }
}
