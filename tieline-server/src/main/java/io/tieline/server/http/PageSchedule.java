package io.tieline.server.http;

/** Spaces the starts of pages by their size, in the order of their requests. */
final class PageSchedule {
  static final long FULL = -1;
  static final long MAX_DELAY_MS = 8_000;

  private static final long PAGE_COST_MS = 10;
  private static final long ROWS_PER_MS = 5;

  private long nextStartMs = Long.MIN_VALUE;

  /** Returns the page's delay in milliseconds, or {@link #FULL}. */
  long reserveStart(long nowMs, int rowCount) {
    long startMs = Math.max(nowMs, nextStartMs);
    if (startMs - nowMs > MAX_DELAY_MS) {
      return FULL;
    }
    nextStartMs = startMs + PAGE_COST_MS + rowCount / ROWS_PER_MS;
    return startMs - nowMs;
  }
}
