package io.tieline.engine.rule;

/**
 * Tracks since when the sources of a view have been able to report. A source that is held after the
 * view was stale may only be waiting for its next reading, which can show an overload.
 */
final class ReportWindow {
  /** The owner time of the first observation since the view was last stale. */
  private long freshSinceMs;

  /** The same for a staleness that outlasted the silence timeout, or that this owner has missed. */
  private long uninterruptedSinceMs;

  private long staleSinceMs = RestoreSpread.NEVER;

  ReportWindow(long nowMs) {
    freshSinceMs = nowMs;
    uninterruptedSinceMs = nowMs;
  }

  void recordStaleness(boolean stale, long nowMs, long silentAfterMs) {
    if (stale) {
      staleSinceMs = Math.min(staleSinceMs, nowMs);
    } else if (staleSinceMs != RestoreSpread.NEVER) {
      freshSinceMs = nowMs;
      // Otherwise a second of staleness in each report interval would prevent every restore.
      uninterruptedSinceMs = nowMs - staleSinceMs > silentAfterMs ? nowMs : uninterruptedSinceMs;
      staleSinceMs = RestoreSpread.NEVER;
    }
  }

  /**
   * Returns the owner time by which a source that reports within {@code reportMs} has done so;
   * {@link RestoreSpread#NEVER} while the view is stale.
   */
  long getEndMs(long reportMs, long silentAfterMs) {
    return staleSinceMs != RestoreSpread.NEVER
        ? RestoreSpread.NEVER
        : Math.max(
            freshSinceMs + Math.min(reportMs, silentAfterMs), uninterruptedSinceMs + reportMs);
  }
}
