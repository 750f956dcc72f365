package io.tieline.engine.partition.owner;

import io.tieline.engine.partition.entry.EntryType;
import io.tieline.engine.partition.feed.FeedStatus;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;

/** Logs that feeds are retired or closed, and reports when that is committed. */
final class FeedRemovals {
  private static final int MAX_PENDING_COUNT = 1_024;

  private record Removal(long index, Consumer<Boolean> callback) {}

  private final OwnerLog log;
  private final ArrayDeque<Removal> pendingRemovals = new ArrayDeque<>();

  FeedRemovals(OwnerLog log) {
    this.log = log;
  }

  /** {@code callback} gets true once the entry is applied, or false if its outcome is unknown. */
  void removeFeeds(List<String> keys, FeedStatus status, Consumer<Boolean> callback) {
    WireWriter record = new WireWriter();
    keys.forEach(key -> ActorGraph.writeFeedStatus(record, key, status, 0));
    long index =
        pendingRemovals.size() < MAX_PENDING_COUNT ? log.proposeEntry(EntryType.TICK, record) : -1;
    if (index < 0) {
      callback.accept(false);
    } else {
      pendingRemovals.add(new Removal(index, callback));
    }
  }

  void onApplied(long index) {
    while (!pendingRemovals.isEmpty() && pendingRemovals.element().index() <= index) {
      pendingRemovals.remove().callback().accept(true);
    }
  }

  void close() {
    while (!pendingRemovals.isEmpty()) {
      pendingRemovals.remove().callback().accept(false);
    }
  }
}
