package io.tieline.connectors;

/**
 * Decides whether a session that is present after a reconnection still has all its messages.
 *
 * <p>A broker drops a message at its expiry without notice, and the shortest expiry is one second.
 * A broker that has crashed can return from an older database, which then has an older retained
 * mark too. The session is therefore continuous only if the interruption was shorter than that
 * second, and the broker has returned the last retained mark.
 */
final class MqttContinuity {
  static final long MIN_MESSAGE_EXPIRY_NS = 1_000_000_000L;

  private static final long RETAIN_INTERVAL_NS = 1_000_000_000L;
  private static final long NO_MARK = Long.MIN_VALUE;

  private long publishedRetainedMark = NO_MARK;

  /** The last retained mark that has returned through the session, so the broker has stored it. */
  private long storedRetainedMark = NO_MARK;

  /** The last mark that returned before the interruption, until that has ended. */
  private long interruptionMark = NO_MARK;

  private boolean databaseCurrent;

  /** Returns whether to publish {@code mark} as retained. A connection's first mark always is. */
  boolean recordPublication(long mark, boolean first) {
    boolean retained = first || mark - publishedRetainedMark >= RETAIN_INTERVAL_NS;
    publishedRetainedMark = retained ? mark : publishedRetainedMark;
    return retained;
  }

  void recordReturn(long mark) {
    storedRetainedMark = mark == publishedRetainedMark ? mark : storedRetainedMark;
  }

  /** An interruption that has not ended keeps its start. */
  void startInterruption(long lastReturnedMark) {
    interruptionMark = isInterrupted() ? interruptionMark : lastReturnedMark;
    databaseCurrent = false;
  }

  boolean isInterrupted() {
    return interruptionMark != NO_MARK;
  }

  /**
   * Records the retained mark of a subscription, and returns whether it shows an older database.
   */
  boolean recordRetainedMark(long mark) {
    databaseCurrent = mark >= storedRetainedMark;
    return isInterrupted() && !databaseCurrent;
  }

  /** Follows the return of a connection's first mark. Returns whether the session is continuous. */
  boolean finishInterruption(long nowMark) {
    boolean continuous = databaseCurrent && nowMark - interruptionMark < MIN_MESSAGE_EXPIRY_NS;
    interruptionMark = NO_MARK;
    return continuous;
  }
}
