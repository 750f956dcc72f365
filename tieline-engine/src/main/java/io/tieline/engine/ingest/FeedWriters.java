package io.tieline.engine.ingest;

import io.tieline.protocol.ingest.FeedToken;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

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

  /** Records a query, and returns whether the writer must give up the name. */
  boolean recordQuery(String feed, int writerId, long nowNs) {
    return writerId != FeedToken.NO_WRITER && recordWriter(feed, writerId, nowNs).conflicting;
  }

  /** Records a confirmation, and returns whether it counts. */
  boolean recordConfirmation(String feed, int writerId, long nowNs) {
    if (writerId == FeedToken.NO_WRITER) {
      return true;
    }
    Writer writer = recordWriter(feed, writerId, nowNs);
    List<Writer> writers = Objects.requireNonNull(writersByFeed.get(feed));
    return !writer.conflicting
        && writers.getLast() == writer
        && writers.stream()
            .allMatch(other -> other == writer || nowNs - other.lastSeenNs > ACTIVE_TIMEOUT_NS);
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
