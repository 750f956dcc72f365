package io.tieline.engine.ingest;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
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
  private static final long RETENTION_NS = 60_000_000_000L;
  private static final int MAX_WRITER_COUNT = 64;

  private static final class Writer {
    final int id;
    final long firstSeenNs;
    long lastSeenNs;
    boolean conflicting;

    Writer(int id, long firstSeenNs) {
      this.id = id;
      this.firstSeenNs = firstSeenNs;
    }
  }

  /** By feed name, in the order of their first message. */
  private final Map<String, List<Writer>> writersByFeed = new HashMap<>();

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
    boolean superseding = false;
    for (Writer writer : writersByFeed.getOrDefault(feed, List.of())) {
      if (writer.id == writerId
          ? writer.conflicting
          : superseding || nowNs - writer.lastSeenNs <= ACTIVE_TIMEOUT_NS) {
        return false;
      }
      superseding |= writer.id == writerId;
    }
    return true;
  }

  private Writer recordWriter(String feed, int writerId, long nowNs) {
    if (nowNs >= nextSweepNs) {
      nextSweepNs = nowNs + RETENTION_NS;
      writersByFeed
          .values()
          .forEach(writers -> writers.removeIf(other -> nowNs - other.lastSeenNs > RETENTION_NS));
      writersByFeed.values().removeIf(List::isEmpty);
    }
    List<Writer> writers = writersByFeed.computeIfAbsent(feed, key -> new ArrayList<>());
    Writer writer = null;
    for (Writer other : writers) {
      if (other.id == writerId) {
        writer = other;
      } else if (writer != null && nowNs - other.firstSeenNs > MAX_HANDOVER_NS) {
        writer.conflicting = true;
        other.conflicting = true;
      }
    }
    if (writer == null) {
      if (writers.size() == MAX_WRITER_COUNT) {
        writers.removeFirst();
      }
      writer = new Writer(writerId, nowNs);
      writers.add(writer);
    }
    writer.lastSeenNs = nowNs;
    return writer;
  }
}
