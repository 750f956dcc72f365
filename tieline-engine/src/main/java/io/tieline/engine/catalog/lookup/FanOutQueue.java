package io.tieline.engine.catalog.lookup;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Runs this node's searches that ask many other nodes, one step at a time. Without a limit, every
 * search that is slow would add to the load that makes the next one slow.
 */
final class FanOutQueue {
  /** A search that asks up to this many partitions passes the queue. */
  static final int MAX_UNQUEUED_PARTITION_COUNT = 8;

  private final ArrayDeque<Runnable> smallSearches = new ArrayDeque<>();
  private final ArrayDeque<Runnable> bulkSearches = new ArrayDeque<>();
  private @Nullable ArrayDeque<Runnable> runningQueue;
  private boolean starting;

  /** Runs {@code step} now or in its turn. It must call {@link #finishStep} once. */
  void addSearch(Runnable step, boolean small) {
    (small ? smallSearches : bulkSearches).add(step);
    startSteps();
  }

  /** Ends the running step. Only small searches can pass the same search's {@code nextStep}. */
  void finishStep(@Nullable Runnable nextStep) {
    if (nextStep != null && runningQueue != null) {
      runningQueue.addFirst(nextStep);
    }
    runningQueue = null;
    startSteps();
  }

  private void startSteps() {
    // A step can finish while it starts, which must not recurse.
    if (starting) {
      return;
    }
    starting = true;
    while (runningQueue == null && !(smallSearches.isEmpty() && bulkSearches.isEmpty())) {
      runningQueue = smallSearches.isEmpty() ? bulkSearches : smallSearches;
      runningQueue.remove().run();
    }
    starting = false;
  }
}
