package io.tieline.runtime;

import java.util.concurrent.atomic.AtomicLong;

/**
 * A limit on the memory that many connections or requests hold together. The last quarter is only
 * for small accounts, so that a few large ones cannot exclude all others. Beyond its guaranteed
 * part, the memory must also fit the {@link HeapBudget}. Thread-safe.
 */
public final class MemoryBudget {
  /** This many of the smallest accounts always fit, whatever the others hold of the ceiling. */
  private static final int EXEMPT_ACCOUNT_COUNT = 64;

  private final HeapBudget heap;
  private final long limitBytes;
  private final long guaranteedBytes;
  private final long smallAccountBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  /** What the accounts hold that are small enough to be exempt from the ceiling. */
  private final AtomicLong exemptBytes = new AtomicLong();

  MemoryBudget(HeapBudget heap, long limitBytes, long guaranteedBytes, long smallAccountBytes) {
    this.heap = heap;
    this.guaranteedBytes = guaranteedBytes;
    this.limitBytes = limitBytes;
    this.smallAccountBytes = smallAccountBytes;
  }

  /** Returns the most that one large account can hold while all others are empty. */
  public long getAccountLimitBytes() {
    return limitBytes / 4 * 3;
  }

  /** Returns the most that this budget can hold beside the present use of the other budgets. */
  public long getLimitBytes() {
    return Math.min(Math.max(usedBytes.get() + heap.getFreeBytes(), guaranteedBytes), limitBytes);
  }

  boolean exceedsGuarantee() {
    return usedBytes.get() > guaranteedBytes;
  }

  public Account openAccount() {
    return new Account();
  }

  /** Adds memory that belongs to no single account; a negative {@code byteCount} releases it. */
  public void addSharedBytes(long byteCount) {
    usedBytes.addAndGet(byteCount);
    heap.addUsedBytes(byteCount);
  }

  /** Sets the use of a budget that has no accounts. */
  public void setUsedBytes(long byteCount) {
    heap.addUsedBytes(byteCount - usedBytes.getAndSet(byteCount));
  }

  /** The memory of one connection or request. One thread at a time may use it. */
  public final class Account {
    private long reservedBytes;

    private Account() {}

    public long getReservedBytes() {
      return reservedBytes;
    }

    /** Reserves {@code byteCount}, or returns false if the budget has no space for that. */
    public boolean tryReserveBytes(long byteCount) {
      long maxBytes =
          reservedBytes + byteCount > smallAccountBytes ? getAccountLimitBytes() : limitBytes;
      addSharedBytes(byteCount);
      boolean fitsShare = usedBytes.get() <= maxBytes;
      long addedExemptBytes =
          getExemptBytes(reservedBytes + byteCount) - getExemptBytes(reservedBytes);
      boolean isExempt =
          addedExemptBytes > 0 && exemptBytes.get() + addedExemptBytes <= guaranteedBytes;
      if (!fitsShare
          || (byteCount > 0 && !isExempt && exceedsGuarantee() && heap.getFreeBytes() < 0)) {
        addSharedBytes(-byteCount);
        if (fitsShare) {
          heap.recordRefusal();
        }
        return false;
      }
      exemptBytes.addAndGet(addedExemptBytes);
      reservedBytes += byteCount;
      return true;
    }

    private long getExemptBytes(long accountBytes) {
      return accountBytes <= Math.min(smallAccountBytes, guaranteedBytes / EXEMPT_ACCOUNT_COUNT)
          ? accountBytes
          : 0;
    }

    public void releaseBytes(long byteCount) {
      exemptBytes.addAndGet(
          getExemptBytes(reservedBytes - byteCount) - getExemptBytes(reservedBytes));
      reservedBytes -= byteCount;
      addSharedBytes(-byteCount);
    }

    public void releaseAllBytes() {
      releaseBytes(reservedBytes);
    }
  }
}
