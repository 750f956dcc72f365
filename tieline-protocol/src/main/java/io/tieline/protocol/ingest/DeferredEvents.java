package io.tieline.protocol.ingest;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * The events of a stream's sources that an owner keeps refusing, as in an interrupted move.
 *
 * <p>Only the oldest event of such a source is retried. The later ones wait here, within a share of
 * the buffer, until it has a result. Meanwhile it stands for them in the feed and in a flush.
 */
final class DeferredEvents {
  /** The sources of which a later event than the waiting ones was refused. */
  final BitSet refusedSources = new BitSet(0);

  private final IngestRouter router;
  private final BitSet sources = new BitSet(0);

  /** Each row has the layout of {@link EventBuffer}. */
  private final Map<Integer, ArrayDeque<long[]>> rowsBySource = new HashMap<>();

  private int eventCount;

  DeferredEvents(IngestRouter router) {
    this.router = router;
  }

  void addSource(int source) {
    sources.set(source);
  }

  boolean hasSource(int source) {
    return source >= 0 && sources.get(source);
  }

  boolean hasSpace(boolean backfill) {
    return (!backfill || eventCount < router.getFreeCount() / 2)
        && router.hasSpaceForBlockedEvents();
  }

  void appendEvent(int source, long[] row) {
    reserveRow(source).addLast(row);
  }

  void prependEvent(int source, long[] row) {
    reserveRow(source).addFirst(row);
  }

  private ArrayDeque<long[]> reserveRow(int source) {
    countEvents(1);
    return rowsBySource.computeIfAbsent(source, key -> new ArrayDeque<>(2));
  }

  /** Stops deferring the events of {@code source}, and returns those that have waited, in order. */
  Collection<long[]> removeSource(int source) {
    sources.clear(source);
    ArrayDeque<long[]> rows = rowsBySource.remove(source);
    if (rows == null) {
      return List.of();
    }
    countEvents(-rows.size());
    return rows;
  }

  void discardEvents(LongConsumer tagConsumer) {
    for (int source : sources.stream().toArray()) {
      removeSource(source).forEach(row -> tagConsumer.accept(row[EventBuffer.TAG]));
    }
  }

  private void countEvents(int count) {
    eventCount += count;
    router.addBufferedEvents(count);
  }
}
