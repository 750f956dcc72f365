package io.tieline.protocol.link;

import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Paces the publishers of one class of subscribers. Those whose credit is overdue wait in a second
 * {@link FlushQueue} with its own budget and no longest wait, so that stalled subscribers neither
 * delay the others nor take their CPU.
 *
 * <p>Late timers show that the machine is short of CPU. The pool then divides its budget by up to
 * three, because a saturated machine delays every frame by more than the lower budget does.
 */
final class PublisherPool {

  private static final int MAX_SLOWDOWN = 3;

  /** A dedicated relay's frames delay no commit, so it slows down only if it is this much later. */
  private static final int DEDICATED_LATENESS_TOLERANCE = 2;

  /** No slowdown extends a wait beyond this, which is well inside the silence timeouts. */
  private static final long MAX_WAIT_NS = 80_000_000;

  final EventLoop loop;
  final PublisherLimits limits;
  final OverloadDetector overloadDetector = new OverloadDetector();

  /** Whether the node is a dedicated relay. */
  boolean dedicated;

  private final Set<Publisher> publishers = new LinkedHashSet<>();
  private final FlushQueue responsiveQueue;
  private final FlushQueue overdueQueue;
  private final Timer tickTimer;
  private long sentRowCount;
  private long flushCount;
  private long flushWaitNs;
  private long tickDueNs;

  /**
   * As of the last tick, and those added since. An idle connection gets no frames, so it must not
   * raise the budget.
   */
  private int activePublisherCount;

  PublisherPool(EventLoop loop, PublisherLimits limits) {
    this.loop = loop;
    this.limits = limits;
    responsiveQueue = new FlushQueue(loop, this::flushPublisher, this::computeFrameIntervalNs);
    overdueQueue =
        new FlushQueue(loop, this::flushPublisher, () -> 1_000_000_000L / limits.framesPerSecond());
    tickTimer = loop.createTimer(this::runTick);
  }

  int getPublisherCount() {
    return publishers.size();
  }

  long getSentRowCount() {
    return sentRowCount;
  }

  FlushTotals getFlushTotals() {
    return new FlushTotals(flushCount, flushWaitNs);
  }

  void addPublisher(Publisher publisher) {
    publishers.add(publisher);
    activePublisherCount++;
    scheduleTick();
  }

  void removePublisher(Publisher publisher) {
    publishers.remove(publisher);
  }

  long getBulkIntervalNs() {
    return dedicated ? limits.dedicatedBulkIntervalNs() : 0;
  }

  void requestFlush(Publisher publisher) {
    publisher.flushRequested = true;
    publisher.flushRequestNs = loop.getNowNs();
    (publisher.isCreditOverdue() ? overdueQueue : responsiveQueue).addPublisher(publisher);
  }

  /** Call this when a subscriber's credit has stopped being overdue. */
  void promotePublisher(Publisher publisher) {
    if (overdueQueue.removePublisher(publisher)) {
      responsiveQueue.addPublisher(publisher);
    }
  }

  private boolean flushPublisher(Publisher publisher) {
    publisher.flushRequested = false;
    long waitNs = loop.getNowNs() - publisher.flushRequestNs;
    boolean sent = publisher.flush();
    if (sent) {
      flushCount++;
      flushWaitNs += waitNs;
    }
    sentRowCount += publisher.sentRowCount;
    publisher.sentRowCount = 0;
    return sent;
  }

  private long computeFrameIntervalNs() {
    int publisherCount = Math.max(1, activePublisherCount);
    long framesPerSecond =
        dedicated
            ? (long) (limits.dedicatedFramesPerSecond() / (1 + overloadDetector.getPressure()))
            : limits.framesPerSecond();
    long budgetedNs =
        Math.min(1_000_000_000L / framesPerSecond, limits.maxFlushIntervalNs() / publisherCount);
    double lateness =
        overloadDetector.getLatenessFactor() / (dedicated ? DEDICATED_LATENESS_TOLERANCE : 1);
    double slowdown = Math.min(MAX_SLOWDOWN, Math.max(1, lateness));
    return Math.min((long) (budgetedNs * slowdown), MAX_WAIT_NS / publisherCount);
  }

  private void scheduleTick() {
    if (tickDueNs == 0) {
      tickDueNs = (loop.getNowNs() / LinkCache.TICK_NS + 1) * LinkCache.TICK_NS;
      tickTimer.scheduleBy(tickDueNs);
    }
  }

  private void runTick() {
    overloadDetector.recordTick(loop.getNowNs(), loop.getNowNs() - tickDueNs);
    if (dedicated) {
      overloadDetector.recordBusyTime(loop.getNowNs(), loop.getCpuNs());
    }

    tickDueNs = 0;
    activePublisherCount = 0;
    for (Publisher publisher : List.copyOf(publishers)) {
      activePublisherCount += publisher.isActive() ? 1 : 0;
      publisher.runTick(loop.getNowNs());
    }
    if (!publishers.isEmpty()) {
      scheduleTick();
    }
  }
}
