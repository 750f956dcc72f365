package io.tieline.core.catalog.lookup;

import java.util.ArrayDeque;

/**
 * Limits this node's searches that ask many other nodes. Without a limit, every search that is slow
 * would add to the load that makes the next one slow.
 */
final class FanOutQueue {
  /** A search that asks for up to this many partitions passes the queue. */
  static final int MAX_UNQUEUED_PARTITION_COUNT = 8;

  private static final int MAX_RUNNING_COUNT = 2;

  private final ArrayDeque<Runnable> searches = new ArrayDeque<>();
  private int runningCount;
  private boolean starting;

  /** Runs {@code search} now or in its turn. It must call {@link #finishSearch} once. */
  void addSearch(Runnable search) {
    searches.add(search);
    startSearches();
  }

  void finishSearch() {
    runningCount--;
    startSearches();
  }

  private void startSearches() {
    // A search can finish while it starts, which must not recurse.
    if (starting) {
      return;
    }
    starting = true;
    while (runningCount < MAX_RUNNING_COUNT && !searches.isEmpty()) {
      runningCount++;
      searches.remove().run();
    }
    starting = false;
  }
}
