package io.tieline.runtime;

/** A machine's clocks. Every call takes a new reading, and any thread may call. */
public interface Clocks {
  /** The result of {@link #readBootClockNs} on a system that has no such clock. */
  long NO_BOOT_CLOCK = Long.MIN_VALUE;

  long BOOT_CLOCK_RESOLUTION_NS = 10_000_000L;

  /** Reads the clock of {@link EventLoop#getNowNs}, which may stop while the machine sleeps. */
  long readMonotonicNs();

  /** Reads Unix milliseconds. This clock runs during sleep, but can step in both directions. */
  long readWallClockMs();

  /** Reads a clock that runs during sleep and never steps, or returns {@link #NO_BOOT_CLOCK}. */
  long readBootClockNs();
}
