package io.tieline.runtime;

import java.util.concurrent.atomic.AtomicLong;

/**
 * A limit on the memory that many connections or requests hold together. The last quarter is only
 * for small accounts, so that a few large ones cannot exclude all others. Thread-safe.
 */
public final class MemoryBudget {
  private final long limitBytes;
  private final long smallAccountBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  public MemoryBudget(long limitBytes, long smallAccountBytes) {
    this.limitBytes = limitBytes;
    this.smallAccountBytes = smallAccountBytes;
  }

  /** Returns the most that one large account can hold while all others are empty. */
  public long getAccountLimitBytes() {
    return limitBytes / 4 * 3;
  }

  public Account openAccount() {
    return new Account();
  }

  /** Adds memory that belongs to no single account; a negative {@code byteCount} releases it. */
  public void addSharedBytes(long byteCount) {
    usedBytes.addAndGet(byteCount);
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
      if (usedBytes.addAndGet(byteCount) > maxBytes) {
        usedBytes.addAndGet(-byteCount);
        return false;
      }
      reservedBytes += byteCount;
      return true;
    }

    public void releaseBytes(long byteCount) {
      reservedBytes -= byteCount;
      usedBytes.addAndGet(-byteCount);
    }

    public void releaseAllBytes() {
      releaseBytes(reservedBytes);
    }
  }
}
