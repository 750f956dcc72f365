package io.tieline.protocol.link;

import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import java.util.ArrayDeque;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * The publishers that wait for one frame budget. A frame costs far more than its rows, so each
 * flush delays the next in proportion to the frames that it sent. An idle queue forwards at once,
 * and a busy one conflates.
 */
final class FlushQueue {
  /** Bounds the time for which one flush occupies the event loop. */
  private static final int MAX_PUBLISHERS_PER_FLUSH = 128;

  /** Unused budget is kept this long, so frames that are rare on average never wait. */
  private static final long BURST_NS = 10_000_000;

  private final EventLoop loop;
  private final Predicate<Publisher> flusher;
  private final LongSupplier frameIntervalNs;
  private final ArrayDeque<Publisher> waitingPublishers = new ArrayDeque<>();
  private final Timer flushTimer;
  private long nextFlushNs;

  /** {@code flusher} flushes a publisher, and returns whether that sent a frame. */
  FlushQueue(EventLoop loop, Predicate<Publisher> flusher, LongSupplier frameIntervalNs) {
    this.loop = loop;
    this.flusher = flusher;
    this.frameIntervalNs = frameIntervalNs;
    flushTimer = loop.createTimer(this::flushPublishers);
  }

  void addPublisher(Publisher publisher) {
    waitingPublishers.add(publisher);
    flushTimer.scheduleBy(nextFlushNs);
  }

  /** Returns whether {@code publisher} was in the queue. */
  boolean removePublisher(Publisher publisher) {
    return waitingPublishers.remove(publisher);
  }

  private void flushPublishers() {
    int frameCount = 0;
    for (int count =
            Math.min(waitingPublishers.size(), loop.varyConstant(MAX_PUBLISHERS_PER_FLUSH, 1, 4));
        count > 0;
        count--) {
      frameCount += flusher.test(waitingPublishers.remove()) ? 1 : 0;
    }
    nextFlushNs =
        Math.max(nextFlushNs, loop.getNowNs() - BURST_NS)
            + frameCount * frameIntervalNs.getAsLong();
    if (!waitingPublishers.isEmpty()) {
      flushTimer.scheduleBy(nextFlushNs);
    }
  }
}
