package io.tieline.engine.ingest;

import java.util.HashMap;
import java.util.Map;

/**
 * The writers that use each named feed at this node's partitions.
 *
 * <p>A writer that follows another takes over its sources, as after a restart. Concurrent writers
 * would vouch for each other's sources, so their confirmations do not count. If the overlap
 * outlasts a handover, both are told to give up the name.
 */
final class FeedWriters {
  /** A running writer asks for a token every 100 ms. */
  private static final long ACTIVE_TIMEOUT_NS = 300_000_000L;

  private static final long MAX_TOKEN_AGE_NS = 1_000_000_000L;
  private static final long MAX_HANDOVER_NS = 3_000_000_000L;

  /** A writer that is silent for this long starts its overlap anew. */
  private static final long RETENTION_NS = 1_000_000_000L;

  private static final class Writer {
    final long firstSeenNs;
    long lastSeenNs;
    boolean conflicting;

    Writer(long firstSeenNs) {
      this.firstSeenNs = firstSeenNs;
    }
  }

  /** By feed name and writer id. */
  private final Map<String, Map<Integer, Writer>> writersByFeed = new HashMap<>();

  private long nextSweepNs;

  /**
   * Records a query, and returns whether the writer must give up the name.
   *
   * @param tokenAgeNs the unsigned age of the last token that the writer had received. TCP can
   *     deliver a dead process's queries long after its successor's
   */
  boolean recordQuery(String feed, int writerId, long tokenAgeNs, long nowNs) {
    return Long.compareUnsigned(tokenAgeNs, MAX_TOKEN_AGE_NS) <= 0
        && recordWriter(feed, writerId, nowNs).conflicting;
  }

  boolean acceptsConfirmation(String feed, int writerId, long nowNs) {
    return writersByFeed.getOrDefault(feed, Map.of()).entrySet().stream()
        .noneMatch(entry ->
            entry.getKey() == writerId
                ? entry.getValue().conflicting
                : nowNs - entry.getValue().lastSeenNs <= ACTIVE_TIMEOUT_NS);
  }

  private Writer recordWriter(String feed, int writerId, long nowNs) {
    if (nowNs >= nextSweepNs) {
      nextSweepNs = nowNs + RETENTION_NS;
      writersByFeed.values().forEach(writers -> removeSilentWriters(writers, nowNs));
      writersByFeed.values().removeIf(Map::isEmpty);
    }
    Map<Integer, Writer> writers = writersByFeed.computeIfAbsent(feed, key -> new HashMap<>());
    removeSilentWriters(writers, nowNs);
    Writer writer = writers.computeIfAbsent(writerId, key -> new Writer(nowNs));
    writer.lastSeenNs = nowNs;
    for (Writer other : writers.values()) {
      if (other != writer
          && other.lastSeenNs - Math.max(other.firstSeenNs, writer.firstSeenNs) > MAX_HANDOVER_NS) {
        writer.conflicting = true;
        other.conflicting = true;
      }
    }
    return writer;
  }

  private static void removeSilentWriters(Map<Integer, Writer> writers, long nowNs) {
    writers.values().removeIf(writer -> nowNs - writer.lastSeenNs > RETENTION_NS);
  }
}
