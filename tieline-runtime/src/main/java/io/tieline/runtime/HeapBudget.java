package io.tieline.runtime;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The common ceiling of a process's {@link MemoryBudget}s. It falls as the rest of the heap, such
 * as the partitions' state, grows. Thread-safe.
 */
public final class HeapBudget {
  private static final int MAX_CEILING_PERCENT = 40;

  /** The largest {@link HeapShare}, so that each is available while the others are unused. */
  private static final int MIN_CEILING_PERCENT = 25;

  /** The rest is for the young generation, fragmentation and the guaranteed parts of the shares. */
  public static final int TARGET_OCCUPANCY_PERCENT = 65;

  private static final int SAMPLE_COUNT = 8;

  private final long maxHeapBytes;
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong refusalCount = new AtomicLong();
  private final long[] unchargedByteSamples = new long[SAMPLE_COUNT];
  private int sampleIndex;
  private volatile long ceilingBytes;

  public HeapBudget(long maxHeapBytes) {
    this.maxHeapBytes = maxHeapBytes;
    ceilingBytes = computeBytes(MAX_CEILING_PERCENT);
  }

  /** Accounts of up to {@code smallAccountBytes} may use the last quarter of {@code share}. */
  public MemoryBudget createBudget(HeapShare share, long smallAccountBytes) {
    return new MemoryBudget(
        this,
        share.computeBytes(maxHeapBytes),
        share.computeGuaranteedBytes(maxHeapBytes),
        smallAccountBytes);
  }

  /**
   * Adjusts the ceiling to the heap's occupancy after a garbage collection. That includes garbage
   * in the old generation, so the lowest of the recent samples counts.
   */
  public synchronized void recordOccupancy(long occupiedBytes) {
    unchargedByteSamples[sampleIndex] = occupiedBytes - usedBytes.get();
    sampleIndex = (sampleIndex + 1) % SAMPLE_COUNT;
    long unchargedBytes = Arrays.stream(unchargedByteSamples).min().orElseThrow();
    long spareBytes = computeBytes(TARGET_OCCUPANCY_PERCENT) - unchargedBytes;
    ceilingBytes =
        Math.min(
            Math.max(spareBytes, computeBytes(MIN_CEILING_PERCENT)),
            computeBytes(MAX_CEILING_PERCENT));
  }

  /** Returns the bytes left below the ceiling; negative while the ceiling is exceeded. */
  long getFreeBytes() {
    return ceilingBytes - usedBytes.get();
  }

  void addUsedBytes(long byteCount) {
    usedBytes.addAndGet(byteCount);
  }

  void recordRefusal() {
    refusalCount.incrementAndGet();
  }

  /** Returns the number of reservations that fitted their share, but not the ceiling. */
  long getRefusalCount() {
    return refusalCount.get();
  }

  private long computeBytes(int percent) {
    return maxHeapBytes / 100 * percent;
  }
}
