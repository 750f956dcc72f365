package io.tieline.protocol.link;

import io.tieline.protocol.runtime.EventLoop;
import io.tieline.protocol.runtime.Timer;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Paces the publishers of one class of subscribers. A frame costs far more than its rows, so each
 * flush delays the next in proportion to the frames that it sent. An idle pool forwards at once,
 * and a busy one conflates.
 */
final class PublisherPool {
  /** Bounds the time for which one flush occupies the event loop. */
  private static final int MAX_PUBLISHERS_PER_FLUSH = 128;

  final EventLoop loop;
  final PublisherLimits limits;

  private final Set<Publisher> publishers = new LinkedHashSet<>();
  private final ArrayDeque<Publisher> waitingPublishers = new ArrayDeque<>();
  private final Timer flushTimer;
  private final Timer tickTimer;
  private long nextFlushNs;
  private long sentRowCount;

  PublisherPool(EventLoop loop, PublisherLimits limits) {
    this.loop = loop;
    this.limits = limits;
    flushTimer = loop.createTimer(this::flushPublishers);
    tickTimer = loop.createTimer(this::runTick);
  }

  int getPublisherCount() {
    return publishers.size();
  }

  long getSentRowCount() {
    return sentRowCount;
  }

  void addPublisher(Publisher publisher) {
    publishers.add(publisher);
    scheduleTick();
  }

  void removePublisher(Publisher publisher) {
    publishers.remove(publisher);
  }

  void requestFlush(Publisher publisher) {
    publisher.flushRequested = true;
    waitingPublishers.add(publisher);
    flushTimer.scheduleBy(nextFlushNs);
  }

  private void flushPublishers() {
    int frameCount = 0;
    for (int count = Math.min(waitingPublishers.size(), MAX_PUBLISHERS_PER_FLUSH);
        count > 0;
        count--) {
      Publisher publisher = waitingPublishers.remove();
      publisher.flushRequested = false;
      frameCount += publisher.flush() ? 1 : 0;
      sentRowCount += publisher.sentRowCount;
      publisher.sentRowCount = 0;
    }
    long frameIntervalNs =
        Math.min(
            1_000_000_000L / limits.framesPerSecond(),
            limits.maxFlushIntervalNs() / Math.max(1, publishers.size()));
    nextFlushNs = loop.getNowNs() + frameCount * frameIntervalNs;
    if (!waitingPublishers.isEmpty()) {
      flushTimer.scheduleBy(nextFlushNs);
    }
  }

  private void scheduleTick() {
    tickTimer.scheduleBy((loop.getNowNs() / LinkCache.TICK_NS + 1) * LinkCache.TICK_NS);
  }

  private void runTick() {
    for (Publisher publisher : List.copyOf(publishers)) {
      publisher.runTick(loop.getNowNs());
    }
    if (!publishers.isEmpty()) {
      scheduleTick();
    }
  }
}
