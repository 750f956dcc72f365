package io.tieline.engine.identity;

/**
 * The test of whether a source's offset is steady, which a backlog's is not; a reusable work area.
 */
final class Probation {
  // A stored probation.
  private static final int FIRST_TIMESTAMP_MS = 0;
  private static final int AFTER_STEP = 1;
  static final int FIRST_ARRIVAL_MS = 2;
  private static final int LAST_ARRIVAL_MS = 3;
  static final int LENGTH = 4;

  /** A steady offset changes by at most this. */
  private static final long JITTER_MS = 2_000;

  private static final long DURATION_MS = 30_000;

  /** The duration after the timestamp of a live source fell, which no new delay explains. */
  private static final long STEP_DURATION_MS = 6_000;

  /** A clock is stopped if it advances by at most the elapsed time divided by this. */
  private static final long STOPPED_RATE_DIVISOR = 100;

  private boolean started;
  private long firstTimestampMs;
  private long firstArrivalMs;
  private long lastArrivalMs;
  private boolean afterStep;

  static boolean isStopped(long advanceMs, long elapsedMs) {
    return advanceMs >= 0 && advanceMs <= elapsedMs / STOPPED_RATE_DIVISOR;
  }

  boolean isStarted() {
    return started;
  }

  void clear() {
    started = false;
  }

  void loadRecord(RecordTable table, int handle) {
    long[] page = table.getPage(handle);
    int offset = table.getOffset(handle);
    started = true;
    firstTimestampMs = page[offset + FIRST_TIMESTAMP_MS];
    afterStep = page[offset + AFTER_STEP] != 0;
    firstArrivalMs = page[offset + FIRST_ARRIVAL_MS];
    lastArrivalMs = page[offset + LAST_ARRIVAL_MS];
  }

  void storeRecord(RecordTable table, int handle) {
    long[] page = table.getPage(handle);
    int offset = table.getOffset(handle);
    page[offset + FIRST_TIMESTAMP_MS] = firstTimestampMs;
    page[offset + AFTER_STEP] = afterStep ? 1 : 0;
    page[offset + FIRST_ARRIVAL_MS] = firstArrivalMs;
    page[offset + LAST_ARRIVAL_MS] = lastArrivalMs;
  }

  /**
   * Adds the event that {@code display} is applying, and returns whether the offset, or a stopped
   * clock, has been steady for the whole duration.
   */
  boolean addEvent(Display display) {
    long elapsedMs = display.timeMs - firstArrivalMs;
    long advanceMs = display.timestampMs - firstTimestampMs;
    boolean keepsPace =
        started
            && (advanceMs >= elapsedMs - JITTER_MS
                || (display.higher && isStopped(advanceMs, elapsedMs)));
    // A source that reports only changes may pause for any time.
    boolean interrupted =
        display.timeMs - lastArrivalMs >= 2 * display.liveMs && (display.periodic || !keepsPace);
    if (!started || interrupted || advanceMs > elapsedMs + JITTER_MS) {
      restart(display, display.stepMs < 0 && display.recent);
    } else if (keepsPace) {
      lastArrivalMs = display.timeMs;
      return elapsedMs >= (afterStep ? STEP_DURATION_MS : DURATION_MS);
    } else if (display.higher && display.stepMs < 0 && afterStep) {
      restart(display, true);
    }
    return false;
  }

  private void restart(Display display, boolean followsStep) {
    started = true;
    firstTimestampMs = display.timestampMs;
    firstArrivalMs = display.timeMs;
    lastArrivalMs = display.timeMs;
    afterStep = followsStep;
  }
}
