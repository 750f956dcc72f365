package io.tieline.engine.ingest;

import io.tieline.protocol.ingest.IngestMessage;
import io.tieline.protocol.ingest.IngestTarget;
import io.tieline.protocol.ingest.IngestTargets;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Answers a recent {@link IngestMessage#QUERY} again once this node owns its partition, or its
 * owner hint changes. Clients that poll for a successor instead would load it most while it takes
 * over.
 */
final class OwnerAnnouncer {
  private static final long CHECK_INTERVAL_NS = 2_000_000;

  /** A client that still searches repeats its query well within this time. */
  private static final long QUERY_LIFETIME_NS = 1_000_000_000;

  /** Bounds the memory that queries for partitions which do not exist can take. */
  private static final int MAX_PARTITION_COUNT = 1_024;

  private record Query(String feed, long receivedNs, String ownerHint) {}

  private final EventLoop loop;
  private final IngestTargets targets;
  private final Timer timer;

  /** Each session's last query, oldest first. */
  private final Map<Integer, SequencedMap<IngestSession, Query>> queriesByPartition =
      new LinkedHashMap<>();

  OwnerAnnouncer(EventLoop loop, IngestTargets targets) {
    this.loop = loop;
    this.targets = targets;
    timer = loop.createTimer(this::answerQueries);
  }

  void addQuery(IngestSession session, int partitionId, String feed, String ownerHint) {
    if (queriesByPartition.size() < MAX_PARTITION_COUNT
        || queriesByPartition.containsKey(partitionId)) {
      queriesByPartition
          .computeIfAbsent(partitionId, _ -> new LinkedHashMap<>())
          .putLast(session, new Query(feed, loop.getNowNs(), ownerHint));
      timer.scheduleBy(loop.getNowNs() + CHECK_INTERVAL_NS);
    }
  }

  private void announceHint(int partitionId, Map<IngestSession, Query> queries) {
    String hint = targets.getOwnerHint(partitionId);
    for (Map.Entry<IngestSession, Query> entry : queries.entrySet()) {
      Query query = entry.getValue();
      if (!hint.equals(query.ownerHint())) {
        entry.getKey().sendOwnerHint(partitionId, hint);
        entry.setValue(new Query(query.feed(), query.receivedNs(), hint));
      }
    }
  }

  private void answerQueries() {
    queriesByPartition.forEach((partitionId, queries) -> {
      while (!queries.isEmpty()
          && loop.getNowNs() - queries.firstEntry().getValue().receivedNs() > QUERY_LIFETIME_NS) {
        queries.pollFirstEntry();
      }
      IngestTarget target = targets.findIngestTarget(partitionId);
      if (target != null) {
        queries.forEach((session, query) -> session.answerQuery(partitionId, target, query.feed()));
        queries.clear();
      } else {
        announceHint(partitionId, queries);
      }
    });
    queriesByPartition.values().removeIf(Map::isEmpty);
    if (!queriesByPartition.isEmpty()) {
      timer.scheduleBy(loop.getNowNs() + CHECK_INTERVAL_NS);
    }
  }
}
