package io.tieline.engine.history;

import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Admits a node's look-ups. Small ones, such as those for the few late readings of a current batch,
 * start at once and have their own limit. Large ones run two at a time, so that a replay delays a
 * step of a small one by at most two of its own steps.
 */
final class LookupQueue {
  private static final int MAX_SMALL_PROBE_COUNT = 512;
  private static final int MAX_TOTAL_SMALL_WEIGHT = 1 << 16;
  private static final int MAX_TOTAL_LARGE_WEIGHT = 1 << 17;

  /** Above this total weight, the search thread has work until a client has resent a batch. */
  private static final int BUSY_WEIGHT = 1 << 13;

  private static final int MAX_RUNNING_LARGE_COUNT = 2;

  /** A look-up's weight is its probes plus this, which also bounds the number of look-ups. */
  private static final int BASE_WEIGHT = 16;

  private final ArrayDeque<Runnable> waitingStarters = new ArrayDeque<>();
  private int smallWeight;
  private int largeWeight;
  private int runningLargeCount;

  /** Returns whether backfill must wait, so that the look-ups of current events do not. */
  boolean isBusy() {
    return smallWeight + largeWeight >= BUSY_WEIGHT;
  }

  /**
   * Returns false if the queue is full. Otherwise {@code starter} gets what it must run at its end.
   */
  boolean submitLookup(int probeCount, Consumer<Runnable> starter) {
    int weight = BASE_WEIGHT + probeCount;
    if (probeCount <= MAX_SMALL_PROBE_COUNT) {
      if (smallWeight >= MAX_TOTAL_SMALL_WEIGHT) {
        return false;
      }
      smallWeight += weight;
      starter.accept(() -> smallWeight -= weight);
      return true;
    }
    if (largeWeight >= MAX_TOTAL_LARGE_WEIGHT) {
      return false;
    }
    largeWeight += weight;
    waitingStarters.add(() ->
        starter.accept(() -> {
          largeWeight -= weight;
          runningLargeCount--;
          startLargeLookups();
        }));
    startLargeLookups();
    return true;
  }

  private void startLargeLookups() {
    while (runningLargeCount < MAX_RUNNING_LARGE_COUNT && !waitingStarters.isEmpty()) {
      runningLargeCount++;
      waitingStarters.remove().run();
    }
  }
}
