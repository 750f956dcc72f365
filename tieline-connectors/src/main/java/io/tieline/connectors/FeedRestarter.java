package io.tieline.connectors;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * Starts a new feed instance after a source may have missed messages. An instance confirms only
 * what it has written, so each value whose successor may be missing is held until its meter
 * reports, however slowly that meter does.
 *
 * <p>The restart follows the last message from before the gap. Such a message that is saved after
 * the restart would belong to the new instance, so it causes another. Any thread may call {@link
 * #recordCurrentResult}; the source's thread calls the rest.
 */
final class FeedRestarter {
  /** Gaps that follow each other more closely share a restart. */
  static final long QUIET_PERIOD_NS = 1_000_000_000L;

  private static final long NO_MARK = Long.MIN_VALUE;

  private final Supplier<Future<?>> restartTask;
  private final AtomicBoolean hasSuspectResult = new AtomicBoolean();
  private Future<?> restart = CompletableFuture.completedFuture(true);

  /** The time of the last gap, until every message before it has been written. */
  private long gapMark = NO_MARK;

  private long restartMark = NO_MARK;

  /** The events with a lower number may precede a gap. */
  private volatile long suspectEventCount;

  FeedRestarter(Supplier<Future<?>> restartTask) {
    this.restartTask = restartTask;
  }

  void recordGap(long nowMark) {
    gapMark = nowMark;
    restartMark = nowMark + QUIET_PERIOD_NS;
  }

  /** Records that the cluster has acknowledged a current event. */
  void recordCurrentResult(long eventNumber) {
    if (eventNumber < suspectEventCount) {
      hasSuspectResult.set(true);
    }
  }

  /**
   * Restarts the feed if that is due, and returns whether it may confirm {@code mark}.
   *
   * @param eventCount the events so far, which include all that the broker had at {@code mark}
   */
  boolean checkMark(long mark, long eventCount) {
    if (gapMark != NO_MARK && mark >= gapMark) {
      gapMark = NO_MARK;
      suspectEventCount = eventCount;
    }
    if (hasSuspectResult.getAndSet(false)) {
      restartMark = Math.max(restartMark, mark + QUIET_PERIOD_NS);
    }
    if (restartMark != NO_MARK && mark >= restartMark) {
      restartMark = NO_MARK;
      restart = restartTask.get();
    }
    return restartMark == NO_MARK && restart.isDone();
  }
}
