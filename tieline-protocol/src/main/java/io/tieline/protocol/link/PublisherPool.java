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
 *
 * <p>Late timers show that the machine is short of CPU. The pool then divides its budget by up to
 * three, because a saturated machine delays every frame by more than the lower budget does.
 */
final class PublisherPool {
  /** Bounds the time for which one flush occupies the event loop. */
  private static final int MAX_PUBLISHERS_PER_FLUSH = 128;

  /** The mean lateness of ticks up to which the whole budget applies; see journal/scale-runs.md. */
  private static final long NORMAL_LATENESS_NS = 1_000_000;

  private static final int MAX_SLOWDOWN = 3;

  /** The inverse weight of the newest tick in the moving average. */
  private static final int SMOOTHING_TICK_COUNT = 32;

  /** No slowdown extends a wait beyond this, which is well inside the silence timeouts. */
  private static final long MAX_WAIT_NS = 80_000_000;

  final EventLoop loop;
  final PublisherLimits limits;

  private final Set<Publisher> publishers = new LinkedHashSet<>();
  private final ArrayDeque<Publisher> waitingPublishers = new ArrayDeque<>();
  private final Timer flushTimer;
  private final Timer tickTimer;
  private long nextFlushNs;
  private long sentRowCount;
  private long tickDueNs;
  private long meanLatenessNs;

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
    nextFlushNs = loop.getNowNs() + frameCount * computeFrameIntervalNs();
    if (!waitingPublishers.isEmpty()) {
      flushTimer.scheduleBy(nextFlushNs);
    }
  }

  private long computeFrameIntervalNs() {
    int publisherCount = Math.max(1, publishers.size());
    long budgetedNs =
        Math.min(
            1_000_000_000L / limits.framesPerSecond(),
            limits.maxFlushIntervalNs() / publisherCount);
    double slowdown =
        Math.min(MAX_SLOWDOWN, Math.max(1, (double) meanLatenessNs / NORMAL_LATENESS_NS));
    return Math.min((long) (budgetedNs * slowdown), MAX_WAIT_NS / publisherCount);
  }

  private void scheduleTick() {
    if (tickDueNs == 0) {
      tickDueNs = (loop.getNowNs() / LinkCache.TICK_NS + 1) * LinkCache.TICK_NS;
      tickTimer.scheduleBy(tickDueNs);
    }
  }

  private void runTick() {
    // The cap keeps one pause from lowering the budget.
    long latenessNs = Math.min(loop.getNowNs() - tickDueNs, 4 * MAX_SLOWDOWN * NORMAL_LATENESS_NS);
    meanLatenessNs += (latenessNs - meanLatenessNs) / SMOOTHING_TICK_COUNT;
    tickDueNs = 0;
    for (Publisher publisher : List.copyOf(publishers)) {
      publisher.runTick(loop.getNowNs());
    }
    if (!publishers.isEmpty()) {
      scheduleTick();
    }
  }
}
