package io.tieline.raft;

import io.tieline.runtime.EventLoop;
import java.util.function.LongConsumer;

/**
 * Estimates another node's wall clock from the timestamps of its frames.
 *
 * <p>The estimate advances with this node's monotonic clock, so it is independent of this node's
 * wall clock and remains usable while the peer is down. A delayed frame can only lower the offset
 * between the clocks, so the highest offset of the last two windows is used. A window outlasts the
 * queue of a slow link, unless the peer's timestamps show that its clock was set back.
 */
final class PeerClock {
  private static final long WINDOW_NS = 30_000_000_000L;
  private static final long WINDOW_AFTER_STEP_NS = 1_000_000_000;

  private final EventLoop loop;
  private final TimeoutClock timeoutClock;
  private long windowStartNs;
  private long highestWallClockMs = Replica.NO_TIME;
  private long offsetMs = Replica.NO_TIME;
  private long previousOffsetMs = Replica.NO_TIME;

  PeerClock(EventLoop loop, TimeoutClock timeoutClock) {
    this.loop = loop;
    this.timeoutClock = timeoutClock;
  }

  /**
   * Returns the consumer of a new connection's timestamps. Only within one connection do frames
   * arrive in order, so that a lower timestamp shows a step of the clock.
   */
  LongConsumer createSampler() {
    return new LongConsumer() {
      private long connectionHighestMs = highestWallClockMs;

      @Override
      public void accept(long peerWallClockMs) {
        connectionHighestMs = Math.max(connectionHighestMs, peerWallClockMs);
        recordSample(peerWallClockMs, peerWallClockMs < connectionHighestMs);
      }
    };
  }

  private void recordSample(long peerWallClockMs, boolean setBack) {
    long nowNs = timeoutClock.getTimeNs();
    highestWallClockMs = Math.max(highestWallClockMs, peerWallClockMs);
    long elapsedNs = nowNs - windowStartNs;
    if (elapsedNs >= (setBack ? WINDOW_AFTER_STEP_NS : WINDOW_NS)) {
      windowStartNs = nowNs;
      previousOffsetMs = elapsedNs < 2 * WINDOW_NS ? offsetMs : Replica.NO_TIME;
      offsetMs = Replica.NO_TIME;
    }
    offsetMs = Math.max(offsetMs, peerWallClockMs - getElapsedMs());
  }

  boolean hasSample() {
    return offsetMs != Replica.NO_TIME;
  }

  /** Requires {@link #hasSample}. */
  long estimateWallClockMs() {
    return getElapsedMs() + Math.max(offsetMs, previousOffsetMs);
  }

  private long getElapsedMs() {
    return loop.getNowNs() / 1_000_000;
  }
}
