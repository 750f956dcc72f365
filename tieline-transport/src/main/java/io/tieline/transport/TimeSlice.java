package io.tieline.transport;

/**
 * The share of one queue of work, such as timers or tasks, in each cycle of an event loop.
 *
 * <p>A slice is short, so that work which renews itself cannot starve the sockets. A queue with a
 * backlog gets as much time as it has waited, up to a limit. Otherwise busy sockets would starve
 * the work that acknowledges and publishes what they have read.
 */
final class TimeSlice {
  private static final long MIN_DURATION_NS = 2_000_000;
  private static final long MAX_DURATION_NS = 25_000_000;

  private long lastEndNs;
  private boolean hasBacklog;

  /** Returns the end of the slice that starts at {@code startNs}. */
  long computeEndNs(long startNs) {
    long waitedNs = hasBacklog ? startNs - lastEndNs : 0;
    return startNs + Math.max(MIN_DURATION_NS, Math.min(MAX_DURATION_NS, waitedNs));
  }

  void recordEnd(long nowNs, boolean hasRemainingWork) {
    lastEndNs = nowNs;
    hasBacklog = hasRemainingWork;
  }
}
