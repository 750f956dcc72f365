package io.tieline.protocol.link;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.protocol.cluster.Directory;
import io.tieline.runtime.Timer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Turns to the site's {@link FallbackRows} for the actors whose look-up or first row is overdue.
 * Both delays are longer than the usual path, so that a reachable owner's current row comes first,
 * and together shorter than {@link ViewSource#READ_TIMEOUT_NS}.
 */
final class FallbackReader {
  private static final long DELAY_NS = 350_000_000L;
  private static final long RETRY_INTERVAL_NS = 1_000_000_000L;
  private static final long STEP_INTERVAL_NS = 50_000_000L;

  /** Null on a client, whose rows come through a node's links. */
  @Nullable FallbackSource source;

  private final LinkCache cache;
  private final Timer timer;

  // The values are the times of the next attempts.
  private final Map<ActorTracker, Long> trackers = new LinkedHashMap<>();
  private final Map<Copy, Long> copies = new LinkedHashMap<>();

  FallbackReader(LinkCache cache) {
    this.cache = cache;
    timer = cache.loop.createTimer(this::runStep);
  }

  /** Call it when the look-up of a tracker starts. */
  void addTracker(ActorTracker tracker) {
    if (tracker.copy == null && tracker.schema != null && !tracker.schema.pinned()) {
      addEntry(trackers, tracker);
    }
  }

  /** Call it when a client subscribes to {@code copy}. */
  void addCopy(Copy copy, ActorSchema schema) {
    if (isPending(copy) && !schema.pinned()) {
      addEntry(copies, copy);
    }
  }

  /** Returns whether a client needs a node that can fetch fallback rows for {@code table}. */
  boolean needsRelay(CopyTable table) {
    return cache.nodeName.isEmpty()
        && copies.keySet().stream().anyMatch(copy -> copy.table == table);
  }

  private <T> void addEntry(Map<T, Long> entries, T key) {
    entries.putIfAbsent(key, cache.loop.getNowNs() + DELAY_NS);
    timer.scheduleBy(cache.loop.getNowNs() + DELAY_NS);
  }

  private static boolean isPending(Copy copy) {
    return copy.state == RowTable.State.PENDING && copy.table.findCopy(copy.slot) == copy;
  }

  private void runStep() {
    if (cache.isClosed()) {
      return;
    }
    locateTrackers();
    fetchRows();
    if (!trackers.isEmpty() || !copies.isEmpty()) {
      timer.scheduleBy(cache.loop.getNowNs() + STEP_INTERVAL_NS);
    }
  }

  /** Returns a bounded number of due keys, and moves them to the end with a new time. */
  private <T> List<T> takeDueKeys(Map<T, Long> entries) {
    long nowNs = cache.loop.getNowNs();
    List<T> keys =
        entries.entrySet().stream()
            .filter(entry -> entry.getValue() <= nowNs)
            .limit(FallbackRows.MAX_ROW_COUNT)
            .map(Map.Entry::getKey)
            .toList();
    for (T key : keys) {
      entries.remove(key);
      entries.put(key, nowNs + RETRY_INTERVAL_NS);
    }
    return keys;
  }

  private void locateTrackers() {
    List<ActorTracker> overdue = new ArrayList<>();
    for (ActorTracker tracker : takeDueKeys(trackers)) {
      if (lacksLocation(tracker)) {
        overdue.add(tracker);
      } else {
        finishTracker(tracker);
      }
    }
    if (overdue.isEmpty()) {
      return;
    }
    cache.directory.locateFallbackRows(
        overdue.stream().map(tracker -> tracker.address).toList(),
        (index, location) -> {
          ActorTracker tracker = overdue.get(index);
          if (lacksLocation(tracker) && !cache.isClosed()) {
            // The view may have moved since the row was fetched, so the open look-up still counts.
            tracker.mayHaveMoved = true;
            tracker.moveToTable(cache.openTable(Directory.getPartitionId(location)));
            finishTracker(tracker);
          }
        });
  }

  private static boolean lacksLocation(ActorTracker tracker) {
    return tracker.copy == null && tracker.needsLocation() && !tracker.isNotFound();
  }

  private void finishTracker(ActorTracker tracker) {
    trackers.remove(tracker);
    if (tracker.copy != null && tracker.schema != null) {
      addCopy(tracker.copy, tracker.schema);
    }
  }

  private void fetchRows() {
    copies.keySet().removeIf(copy -> !isPending(copy));
    if (source == null) {
      return;
    }
    Map<CopyTable, List<ActorAddress>> viewsByTable = new LinkedHashMap<>();
    for (Copy copy : takeDueKeys(copies)) {
      if (copy.table.getPath().isEmpty()) {
        viewsByTable.computeIfAbsent(copy.table, table -> new ArrayList<>()).add(copy.address);
      }
    }
    for (Map.Entry<CopyTable, List<ActorAddress>> entry : viewsByTable.entrySet()) {
      CopyTable table = entry.getKey();
      source.fetchRows(
          table.partitionId,
          entry.getValue(),
          found -> {
            if (table.getPath().isEmpty()) {
              found.forEach(rows -> rows.fillCopies(table));
              table.commitChanges();
            }
          });
    }
  }
}
