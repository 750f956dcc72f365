package io.tieline.connectors;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Keeps backfill from overtaking a backlog's known zero, which another stream carries. An overtaken
 * zero is not shown, so it would start no outage. Thread-safe.
 */
final class UnansweredZeros {
  private final long timeoutNs;

  /** By source id: the number of its last zero without a result. */
  private final Map<String, Long> numbersById = new ConcurrentHashMap<>();

  /** Set until every zero has a result, so that an unreachable site causes only one timeout. */
  private boolean timedOut;

  UnansweredZeros(long timeoutNs) {
    this.timeoutNs = timeoutNs;
  }

  synchronized void addZero(String id, long eventNumber) {
    timedOut &= !numbersById.isEmpty();
    numbersById.put(id, eventNumber);
  }

  void recordResult(String id, long eventNumber) {
    if (!numbersById.isEmpty() && numbersById.remove(id, eventNumber)) {
      synchronized (this) {
        notifyAll();
      }
    }
  }

  /** Waits until the last zero of {@code id} has a result, or for the timeout. */
  void waitForResult(String id) throws InterruptedException {
    if (numbersById.isEmpty()) {
      return;
    }
    synchronized (this) {
      long deadlineNs = System.nanoTime() + timeoutNs;
      while (!timedOut && numbersById.containsKey(id)) {
        long remainingNs = deadlineNs - System.nanoTime();
        timedOut = remainingNs <= 0;
        TimeUnit.NANOSECONDS.timedWait(this, remainingNs);
      }
    }
  }
}
