package io.tieline.engine.rule;

/**
 * Measures one view's part of {@code restore_spread_ms}.
 *
 * <p>It counts only the time in which nothing else delays the restore. So whatever stops all views
 * shifts their restores equally, and they stay apart.
 */
final class RestoreSpread {
  static final long NEVER = Long.MAX_VALUE;

  private final long delayMs;
  private long elapsedMs;

  /** The owner time of the last {@link #advanceTime}, if the restore was not refused then. */
  private long countedUntilMs = NEVER;

  RestoreSpread(long delayMs) {
    this.delayMs = delayMs;
  }

  /**
   * Returns whether the restore is due, with its delay.
   *
   * @param dueMs the owner time from which nothing else delays it; {@link #NEVER} if that is open
   */
  boolean advanceTime(long dueMs, long nowMs) {
    elapsedMs += nowMs - Math.min(nowMs, Math.max(dueMs, countedUntilMs));
    countedUntilMs = dueMs == NEVER ? NEVER : nowMs;
    return nowMs >= dueMs && hasElapsed();
  }

  boolean hasElapsed() {
    return elapsedMs >= delayMs;
  }

  long getRemainingMs() {
    return Math.max(0, delayMs - elapsedMs);
  }

  /** Call this for a delay that a former owner has measured. */
  void markElapsed() {
    elapsedMs = delayMs;
  }

  void reset() {
    elapsedMs = 0;
    countedUntilMs = NEVER;
  }
}
