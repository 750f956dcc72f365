package io.tieline.engine.timeline;

import io.tieline.engine.timeline.EventCursor.Position;
import io.tieline.engine.timeline.EventRead.Entry;
import io.tieline.engine.timeline.EventRead.Reply;
import io.tieline.engine.timeline.ScopeResolver.Scopes;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.event.EventPage;
import io.tieline.protocol.event.EventQuery;
import io.tieline.protocol.event.RecordedEvent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Merges the partitions' events into one page, by the time of their recording. A page ends where
 * the first unfinished scan does, because that partition's next event may precede any later one.
 */
final class EventPager {
  private static final int MIN_PARTITION_LIMIT = 256;

  /** The partitions together may return this many times the events that the page takes. */
  private static final int READ_AHEAD_FACTOR = 2;

  /** The page must fit into a control reply. */
  private static final int MAX_PAGE_BYTES = 2 << 20;

  private final EventQuery query;
  private final EventCursor cursor;

  /** Throws {@link IllegalArgumentException} for an invalid cursor. */
  EventPager(EventQuery query) {
    this.query = query;
    cursor = EventCursor.decode(query.cursor(), query.newestFirst());
  }

  /**
   * The result is empty if {@code mayWait}, and the cursor could pass events of actors that a
   * topology change is bringing into the scope. Otherwise a later page reports them as a gap.
   */
  CompletableFuture<Optional<EventPage>> readPage(
      OwnerCalls calls, ClusterMap map, Scopes scopes, long scanTimeNs, boolean mayWait) {
    boolean waits = mayWait && !query.newestFirst() && cursor.unverifiedDigest() == 0;
    if (waits && scopes.changing()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    Scope scope = scopes.followed();
    TopologyCheck topology = new TopologyCheck(map);
    int partitionCount = map.getSites().stream().mapToInt(site -> site.partitions().size()).sum();
    int share =
        Math.max(
            MIN_PARTITION_LIMIT, READ_AHEAD_FACTOR * query.limit() / Math.max(1, partitionCount));
    EventQuery request = query.withCursor("").withLimit(Math.min(query.limit(), share));
    Map<Integer, Reply> replies = new TreeMap<>();
    return calls
        .callOwners(
            map,
            EventRead.METHOD,
            scope,
            0,
            id -> EventRead.encodeRequest(request, scanTimeNs, cursor.positions().get(id)),
            (id, reply) -> replies.put(id, Reply.read(topology.addReply(id, reply))))
        .thenApply(unreachableSites -> {
          boolean changing = scopes.changing() || (!scope.isAll() && topology.isNewerThanMap());
          return waits && changing
              ? Optional.empty()
              : Optional.of(createPage(replies, scope, changing, unreachableSites));
        });
  }

  /** {@code replies} is by partition id. */
  EventPage createPage(
      Map<Integer, Reply> replies, Scope scope, boolean changing, List<String> unreachableSites) {
    boolean complete = !changing && scope.unreachableSites().isEmpty();
    int sign = query.newestFirst() ? -1 : 1;
    PriorityQueue<Map.Entry<Integer, Reply>> queue =
        new PriorityQueue<>(
            Comparator.comparingLong((Map.Entry<Integer, Reply> part) ->
                    sign * part.getValue().entries().element().event().recordedUnixMs())
                .thenComparing(Map.Entry::getKey));
    long maxOrderKey =
        replies.values().stream()
            .filter(Reply::hasMore)
            .mapToLong(reply -> sign * reply.scannedMs())
            .min()
            .orElse(Long.MAX_VALUE);
    for (Map.Entry<Integer, Reply> part : replies.entrySet()) {
      advanceCursor(part, part.getValue().start().number());
      if (!part.getValue().entries().isEmpty()) {
        queue.add(part);
      }
    }
    List<RecordedEvent> events = new ArrayList<>();
    for (int byteCount = 0;
        !queue.isEmpty() && events.size() < query.limit() && byteCount < MAX_PAGE_BYTES; ) {
      if (sign * queue.element().getValue().entries().element().event().recordedUnixMs()
          > maxOrderKey) {
        break;
      }
      Map.Entry<Integer, Reply> part = queue.remove();
      Entry entry = part.getValue().entries().remove();
      events.add(entry.event());
      byteCount += entry.byteCount();
      advanceCursor(part, entry.number());
      if (!part.getValue().entries().isEmpty()) {
        queue.add(part);
      }
    }
    return new EventPage(
        events,
        cursor.recordScope(scope, complete).encode(),
        !queue.isEmpty() || replies.values().stream().anyMatch(Reply::hasMore),
        replies.values().stream().anyMatch(Reply::gap)
            || cursor.mayHaveSkippedEvents(scope, complete),
        unreachableSites);
  }

  private void advanceCursor(Map.Entry<Integer, Reply> part, long takenNumber) {
    Reply reply = part.getValue();
    cursor
        .positions()
        .put(
            part.getKey(),
            new Position(
                reply.start().lineage(),
                reply.entries().isEmpty() ? reply.endNumber() : takenNumber));
  }
}
