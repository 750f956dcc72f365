package io.tieline.engine.ingest;

import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.IngestTarget;
import io.tieline.protocol.ingest.IngestTarget.Callback;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Limits the backfill of all partitions of a node to the rate that keeps its loop over half idle,
 * so that a current batch rarely waits for more than one batch of backfill.
 *
 * <p>Each batch takes the next interval of a common schedule. It is submitted immediately, but its
 * reply waits for the end of that interval, and a client with a full window sends no further batch
 * before the reply.
 */
final class BackfillPacer {
  /** This is below the utilization at which a node's partitions are spread over other nodes. */
  private static final double TARGET_UTILIZATION = 0.45;

  /** Backfill gets at least 125,000 events per second, so that it ends on a busy node too. */
  private static final double MAX_NS_PER_EVENT = 8_000;

  /** A loop that is this busy delays current events, so backfill gets 50,000 per second. */
  private static final double SATURATED_UTILIZATION = 0.9;

  private static final double SATURATED_NS_PER_EVENT = 20_000;
  private static final double MIN_NS_PER_EVENT = 100;
  private static final long ADJUSTMENT_INTERVAL_NS = 50_000_000;
  private static final double MIN_ADJUSTMENT_FACTOR = 0.8;

  /** A longer schedule refuses batches, because clients would start to search for another owner. */
  private static final long MAX_SCHEDULE_NS = 100_000_000;

  private final EventLoop loop;
  private final Timer timer;
  private final PriorityQueue<PacedReply> replies =
      new PriorityQueue<>(Comparator.comparingLong(reply -> reply.dueNs));

  private double nsPerEvent = MAX_NS_PER_EVENT;
  private long scheduleEndNs;
  private long lastAdjustmentNs;
  private long lastBusyNs;

  BackfillPacer(EventLoop loop) {
    this.loop = loop;
    timer = loop.createTimer(this::sendDueReplies);
  }

  void submitBatch(
      IngestTarget target, String feed, ByteBuffer batch, int eventCount, Callback callback) {
    long nowNs = loop.getNowNs();
    if (scheduleEndNs - nowNs > MAX_SCHEDULE_NS) {
      callback.onRefused(EventResult.OVERLOADED);
      return;
    }
    if (nowNs - lastAdjustmentNs >= ADJUSTMENT_INTERVAL_NS) {
      adjustRate(nowNs);
    }
    scheduleEndNs = Math.max(scheduleEndNs, nowNs) + (long) (eventCount * nsPerEvent);
    target.submit(feed, true, batch, new PacedReply(scheduleEndNs, callback));
  }

  private void adjustRate(long nowNs) {
    long busyNs = loop.getBusyNs();
    double utilization = (double) (busyNs - lastBusyNs) / (nowNs - lastAdjustmentNs);
    double factor = Math.max(MIN_ADJUSTMENT_FACTOR, utilization / TARGET_UTILIZATION);
    double maxNsPerEvent =
        utilization < SATURATED_UTILIZATION ? MAX_NS_PER_EVENT : SATURATED_NS_PER_EVENT;
    nsPerEvent = Math.clamp(nsPerEvent * factor, MIN_NS_PER_EVENT, maxNsPerEvent);
    lastAdjustmentNs = nowNs;
    lastBusyNs = busyNs;
  }

  private void sendDueReplies() {
    while (!replies.isEmpty() && replies.element().dueNs <= loop.getNowNs()) {
      PacedReply reply = replies.remove();
      reply.callback.onApplied(reply.results, reply.eventCount);
    }
    if (!replies.isEmpty()) {
      timer.scheduleBy(replies.element().dueNs);
    }
  }

  private final class PacedReply implements Callback {
    private final long dueNs;
    private final Callback callback;
    private byte @Nullable [] results;
    private int eventCount;

    PacedReply(long dueNs, Callback callback) {
      this.dueNs = dueNs;
      this.callback = callback;
    }

    @Override
    public void onApplied(byte @Nullable [] appliedResults, int appliedCount) {
      results = appliedResults == null ? null : Arrays.copyOf(appliedResults, appliedCount);
      eventCount = appliedCount;
      replies.add(this);
      sendDueReplies();
    }

    @Override
    public void onRefused(EventResult reason) {
      callback.onRefused(reason);
    }
  }
}
