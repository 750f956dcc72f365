package io.tieline.runtime;

/**
 * The memory of one cache, which belongs to an event loop. A cache above the guaranteed part of its
 * share is evicted when the {@link HeapBudget} is exceeded or has refused other work.
 */
public final class CacheBudget {
  private static final long CHECK_INTERVAL_NS = 500_000_000L;

  private final EventLoop loop;
  private final HeapBudget heap;
  private final MemoryBudget memory;
  private final Runnable evictionTask;
  private final Timer checkTimer;
  private boolean checkScheduled;
  private long lastRefusalCount;

  /** {@code evictionTask} must drop entries, and call {@link #setUsedBytes}. */
  public CacheBudget(EventLoop loop, HeapShare share, Runnable evictionTask) {
    this.loop = loop;
    this.evictionTask = evictionTask;
    heap = loop.getHeapBudget();
    memory = heap.createBudget(share, 0);
    checkTimer = loop.createTimer(this::checkCeiling);
  }

  /** Returns the size that the cache may have at present. */
  public long getLimitBytes() {
    return memory.getLimitBytes();
  }

  public void setUsedBytes(long byteCount) {
    memory.setUsedBytes(byteCount);
    scheduleCheck();
  }

  private void scheduleCheck() {
    if (!checkScheduled && memory.exceedsGuarantee()) {
      checkScheduled = true;
      lastRefusalCount = heap.getRefusalCount();
      checkTimer.scheduleBy(loop.getNowNs() + CHECK_INTERVAL_NS);
    }
  }

  private void checkCeiling() {
    if (memory.exceedsGuarantee()
        && (heap.getFreeBytes() < 0 || heap.getRefusalCount() != lastRefusalCount)) {
      evictionTask.run();
    }
    checkScheduled = false;
    scheduleCheck();
  }
}
