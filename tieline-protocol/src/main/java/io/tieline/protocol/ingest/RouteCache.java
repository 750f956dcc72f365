package io.tieline.protocol.ingest;

import io.tieline.runtime.CacheBudget;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.HeapShare;
import java.util.HashMap;
import java.util.Map;

/** A router's {@link SourceTable} of each type, within {@link HeapShare#ROUTES}. */
final class RouteCache {
  /** A larger table is replaced, which bounds a node that sees every source of a large fleet. */
  private static final int MAX_CACHED_SOURCES = 4_000_000;

  private final EventLoop loop;
  private final CacheBudget budget;
  private final Map<Integer, SourceTable> sourceTables = new HashMap<>();

  RouteCache(EventLoop loop) {
    this.loop = loop;
    budget = new CacheBudget(loop, HeapShare.ROUTES, this::evictTables);
  }

  SourceTable getSourceTable(int typeIndex) {
    SourceTable table = sourceTables.get(typeIndex);
    if (table == null || (!table.isPinned() && exceedsLimit(table, 1))) {
      table = new SourceTable(loop.getRandom().nextLong());
      sourceTables.put(typeIndex, table);
      updateBudget();
    }
    return table;
  }

  /** Returns whether {@code table} may take routes that no event has asked for. */
  boolean hasSpareCapacity(SourceTable table) {
    return !exceedsLimit(table, 2);
  }

  /** Marks every cached route as {@linkplain OutdatedRoutes outdated}. */
  void invalidateRoutes(IngestRouter router) {
    sourceTables.forEach(
        (typeIndex, table) -> table.getVerifier(router, typeIndex).invalidateRoutes());
  }

  void updateBudget() {
    long usedBytes = 0;
    for (SourceTable table : sourceTables.values()) {
      usedBytes += table.estimateBytes();
    }
    budget.setUsedBytes(usedBytes);
  }

  private boolean exceedsLimit(SourceTable table, long factor) {
    return factor * table.getCount() > MAX_CACHED_SOURCES
        || factor * table.estimateBytes() > budget.getLimitBytes();
  }

  /** A request in progress keeps its table until it ends. */
  private void evictTables() {
    sourceTables.values().removeIf(table -> !table.isPinned());
    updateBudget();
  }
}
