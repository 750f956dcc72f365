package io.tieline.runtime;

/**
 * Sums the time for which a client's machine slept with its monotonic clock stopped. Thread-safe:
 * the first thread that reads the clocks after a sleep records it, so a later step of the wall
 * clock cannot hide it.
 *
 * <p>A sleep is the larger of the wall clock's and the boot clock's gain on the monotonic clock.
 * The wall clock also counts where a boot clock exists, because a suspended virtual machine stops
 * its boot clock. Without a boot clock, a sleep and a backward step between the same two calls
 * offset each other.
 */
public final class SleepDetector {
  private static final long NS_PER_MS = 1_000_000;

  /** Above the rounding of the wall clock. */
  private static final long MIN_STEP_NS = 3 * NS_PER_MS;

  /**
   * The boot clock is slow to read, so it is polled at this interval while the wall clock shows no
   * step. Suspending and resuming a machine takes longer than this on its monotonic clock.
   */
  private static final long POLL_INTERVAL_NS = 10 * NS_PER_MS;

  /** The offsets are from the monotonic clock, as of the last discontinuity. */
  private record State(long sleptNs, long wallOffsetNs, long bootOffsetNs, long nextPollNs) {
    boolean isCurrent(long nowNs, long wallClockMs) {
      return nowNs < nextPollNs
          && Math.abs(wallClockMs * NS_PER_MS - nowNs - wallOffsetNs) < MIN_STEP_NS;
    }
  }

  private final Clocks clocks;
  private volatile State state;

  public SleepDetector(Clocks clocks) {
    this.clocks = clocks;
    long wallNs = clocks.readWallClockMs() * NS_PER_MS;
    long bootNs = clocks.readBootClockNs();
    long nowNs = clocks.readMonotonicNs();
    state = new State(0, wallNs - nowNs, getBootOffsetNs(bootNs, nowNs), nowNs);
  }

  /** Returns the total time asleep until the given recent readings of the clocks. */
  public long getSleptNs(long nowNs, long wallClockMs) {
    State current = state;
    // An event loop's cached time looks like a step, so new readings decide before a poll.
    boolean isCurrent =
        current.isCurrent(nowNs, wallClockMs)
            || current.isCurrent(clocks.readMonotonicNs(), clocks.readWallClockMs());
    return isCurrent ? current.sleptNs() : pollClocks();
  }

  /** Brackets the readings with the monotonic clock, so that a pause between them is no sleep. */
  private synchronized long pollClocks() {
    State previous = state;
    long startNs = clocks.readMonotonicNs();
    long wallNs = clocks.readWallClockMs() * NS_PER_MS;
    long bootNs = clocks.readBootClockNs();
    long endNs = clocks.readMonotonicNs();
    long bootOffsetNs = getBootOffsetNs(bootNs, endNs);
    long wallGainNs = wallNs - endNs - previous.wallOffsetNs();
    long bootGainNs =
        bootNs == Clocks.NO_BOOT_CLOCK || previous.bootOffsetNs() == Clocks.NO_BOOT_CLOCK
            ? 0
            : bootOffsetNs - previous.bootOffsetNs() + Clocks.BOOT_CLOCK_RESOLUTION_NS;
    long nextPollNs = endNs + POLL_INTERVAL_NS;
    if (wallGainNs >= MIN_STEP_NS
        || wallGainNs + (endNs - startNs) <= -MIN_STEP_NS
        || bootGainNs > 2 * Clocks.BOOT_CLOCK_RESOLUTION_NS + MIN_STEP_NS) {
      long durationNs = Math.max(0, Math.max(wallGainNs, bootGainNs)) + (endNs - startNs);
      state = new State(previous.sleptNs() + durationNs, wallNs - endNs, bootOffsetNs, nextPollNs);
    } else {
      state =
          new State(
              previous.sleptNs(), previous.wallOffsetNs(), previous.bootOffsetNs(), nextPollNs);
    }
    return state.sleptNs();
  }

  private static long getBootOffsetNs(long bootNs, long nowNs) {
    return bootNs == Clocks.NO_BOOT_CLOCK ? Clocks.NO_BOOT_CLOCK : bootNs - nowNs;
  }
}
