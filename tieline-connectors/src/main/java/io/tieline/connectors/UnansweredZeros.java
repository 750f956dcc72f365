package io.tieline.connectors;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Keeps backfill from overtaking a backlog's known zero, which another stream carries. An overtaken
 * zero is not shown, so it would start no outage. Thread-safe.
 */
final class UnansweredZeros {
  /** The budget grows by the elapsed time over this, so waits take at most 5% of a long backlog. */
  private static final int REFILL_DIVISOR = 20;

  private final long maxBudgetNs;

  /** By source id: the number of its last zero without a result. */
  private final Map<String, Long> numbersById = new ConcurrentHashMap<>();

  /** Shared by all waits, because they block the only reading thread. Negative after an overrun. */
  private long budgetNs;

  private long refillTimeNs = System.nanoTime();

  UnansweredZeros(long maxBudgetNs) {
    this.maxBudgetNs = maxBudgetNs;
    budgetNs = maxBudgetNs;
  }

  void addZero(String id, long eventNumber) {
    numbersById.put(id, eventNumber);
  }

  void recordResult(String id, long eventNumber) {
    if (!numbersById.isEmpty() && numbersById.remove(id, eventNumber)) {
      synchronized (this) {
        notifyAll();
      }
    }
  }

  /** Waits until the last zero of {@code id} has a result, or the budget is spent. */
  void waitForResult(String id) throws InterruptedException {
    if (!numbersById.containsKey(id)) {
      return;
    }
    synchronized (this) {
      long nowNs = System.nanoTime();
      budgetNs = Math.min(maxBudgetNs, budgetNs + (nowNs - refillTimeNs) / REFILL_DIVISOR);
      long deadlineNs = nowNs + budgetNs;
      while (deadlineNs - nowNs > 0 && numbersById.containsKey(id)) {
        TimeUnit.NANOSECONDS.timedWait(this, deadlineNs - nowNs);
        nowNs = System.nanoTime();
      }
      budgetNs = deadlineNs - nowNs;
      refillTimeNs = nowNs;
    }
  }
}
