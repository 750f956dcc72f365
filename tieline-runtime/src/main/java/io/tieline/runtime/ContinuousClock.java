package io.tieline.runtime;

/**
 * A monotonic clock that also counts the time for which its machine was suspended, so that a
 * suspension has the effects of a paused process. Thread-safe.
 *
 * <p>The boot clock gives that time. It is slow to read, so only a step of the wall clock, which
 * each suspension causes, makes this class read it. A step alone does not move this clock.
 */
public final class ContinuousClock {
  private static final long NS_PER_MS = 1_000_000;

  /** Suspending and resuming a machine takes longer than this on its monotonic clock. */
  private static final long CHECK_INTERVAL_NS = 5 * NS_PER_MS;

  /** Above the resolution of the boot clock. */
  private static final long MIN_STEP_NS = 50 * NS_PER_MS;

  private final Clocks clocks;
  private volatile long suspendedNs;
  private volatile long nextCheckNs;

  /** The offsets from the monotonic clock. That of the boot clock is an upper bound. */
  private long wallOffsetNs;

  private long bootOffsetNs = Clocks.NO_BOOT_CLOCK;

  public ContinuousClock(Clocks clocks) {
    this.clocks = clocks;
    wallOffsetNs = readWallOffsetNs();
    addSuspendedTime();
    nextCheckNs = clocks.readMonotonicNs();
  }

  public long readNs() {
    long nowNs = clocks.readMonotonicNs();
    if (nowNs >= nextCheckNs) {
      checkWallClock(nowNs);
    }
    return nowNs + suspendedNs;
  }

  private synchronized void checkWallClock(long nowNs) {
    long offsetNs = readWallOffsetNs();
    if (Math.abs(offsetNs - wallOffsetNs) >= MIN_STEP_NS) {
      wallOffsetNs = offsetNs;
      addSuspendedTime();
    }
    nextCheckNs = nowNs + CHECK_INTERVAL_NS;
  }

  private long readWallOffsetNs() {
    return clocks.readWallClockMs() * NS_PER_MS - clocks.readMonotonicNs();
  }

  /** Brackets the reading with the monotonic clock, so that a pause during it is no suspension. */
  private void addSuspendedTime() {
    long startNs = clocks.readMonotonicNs();
    long bootNs = clocks.readBootClockNs();
    if (bootNs == Clocks.NO_BOOT_CLOCK) {
      return;
    }
    long maxOffsetNs = bootNs + Clocks.BOOT_CLOCK_RESOLUTION_NS - startNs;
    if (bootOffsetNs != Clocks.NO_BOOT_CLOCK && bootNs - clocks.readMonotonicNs() > bootOffsetNs) {
      suspendedNs = suspendedNs + maxOffsetNs - bootOffsetNs + Clocks.BOOT_CLOCK_RESOLUTION_NS;
    }
    bootOffsetNs = maxOffsetNs;
  }
}
