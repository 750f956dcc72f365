package io.tieline.protocol.ingest;

import io.tieline.runtime.EventLoop;

/**
 * When a {@link PartitionQueue} may send batches of one kind to an owner that has refused one as
 * overloaded. Hundreds of clients can be refused at once, and each refusal costs the owner a
 * batch's transfer. The pause therefore doubles with each refused attempt and halves with each
 * applied batch, and an attempt after a longer pause is a single batch.
 */
final class RefusalBackoff {
  private static final long MIN_PAUSE_NS = 20_000_000L;

  private final EventLoop loop;
  private final long maxPauseNs;
  private long pauseNs;
  private long resumeNs;

  RefusalBackoff(EventLoop loop, long maxPauseNs) {
    this.loop = loop;
    this.maxPauseNs = maxPauseNs;
  }

  /** {@code unansweredCount} counts the events of this kind. */
  boolean allowsBatch(int unansweredCount) {
    return loop.getNowNs() >= resumeNs && (pauseNs <= MIN_PAUSE_NS || unansweredCount == 0);
  }

  void onRefused() {
    long nowNs = loop.getNowNs();
    if (nowNs >= resumeNs) {
      pauseNs = Math.min(Math.max(2 * pauseNs, MIN_PAUSE_NS), maxPauseNs);
      resumeNs = nowNs + loop.getRandom().nextLong(pauseNs / 2, pauseNs);
    }
  }

  void onApplied() {
    pauseNs /= 2;
  }

  /** A new owner has refused nothing. */
  void reset() {
    pauseNs = 0;
    resumeNs = 0;
  }
}
