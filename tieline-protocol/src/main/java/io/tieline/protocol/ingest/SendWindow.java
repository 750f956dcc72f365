package io.tieline.protocol.ingest;

import io.tieline.runtime.EventLoop;
import java.util.HashSet;
import java.util.Set;

/**
 * How many events a {@link PartitionQueue} may have in one batch, and unanswered.
 *
 * <p>While many current events are unanswered, new ones wait. The busier the owner, the larger the
 * batches then are, and an event in a large batch costs a fraction of one in a small batch. A batch
 * must still arrive within the connection's silence timeout, so its limit grows only while answers
 * are prompt, as in TCP's slow start, and starts anew after a timeout.
 *
 * <p>The history of a few sources is the exception. A large batch of it blocks the owner's event
 * loop. The unanswered events of each source also stay within the range in which the owner can
 * recognize a resend.
 */
final class SendWindow {
  /** Two of these may be unanswered, which bounds how long backfill delays a current batch. */
  static final int MAX_BACKFILL_BATCH_EVENTS = 2048;

  /** An owner applies a batch in one task, and this many events take about 2 ms. */
  private static final int MAX_BATCH_EVENTS = 12_288;

  /** The limit on unanswered events is twice {@link #batchEventLimit}, which grows up to this. */
  private static final int MAX_EVENT_LIMIT = EventBatchCodec.MAX_EVENT_COUNT;

  private static final int MAX_UNANSWERED_EVENTS_BEFORE_ROUND = 8192;
  private static final long MAX_GROWTH_LATENCY_NS = 400_000_000L;

  private static final int MAX_BATCH_EVENTS_PER_SOURCE = 128;

  private final int maxBackfillBatchEvents;
  private final int maxUnansweredEventsBeforeRound;
  private final int smallBatchEvents;
  private int batchEventLimit;
  private int historyEventLimit = Integer.MAX_VALUE;
  private long lastSendNs;

  SendWindow(EventLoop loop) {
    maxBackfillBatchEvents = loop.varyConstant(MAX_BACKFILL_BATCH_EVENTS, 16, 32);
    maxUnansweredEventsBeforeRound = loop.varyConstant(MAX_UNANSWERED_EVENTS_BEFORE_ROUND, 1, 16);
    smallBatchEvents = loop.varyConstant(Batch.SMALL_EVENT_COUNT, 2, 16);
    batchEventLimit = 4 * smallBatchEvents;
  }

  int getSmallBatchEvents() {
    return smallBatchEvents;
  }

  int getBatchEventLimit(boolean backfill) {
    return Math.min(MAX_BATCH_EVENTS, getEventLimit(backfill));
  }

  private int getEventLimit(boolean backfill) {
    return Math.min(batchEventLimit, backfill ? maxBackfillBatchEvents : historyEventLimit);
  }

  /** Adapts the limit to the next current batch, whose events have {@code sources}. */
  void limitEventsPerSource(int[] sources) {
    if (sources.length < Batch.SMALL_EVENT_COUNT) {
      return;
    }
    int sufficientCount = 2 * sources.length / MAX_BATCH_EVENTS_PER_SOURCE;
    Set<Integer> distinctSources = new HashSet<>();
    for (int index = 0;
        index < sources.length && distinctSources.size() < sufficientCount;
        index++) {
      distinctSources.add(sources[index]);
    }
    if (distinctSources.size() < sufficientCount) {
      historyEventLimit =
          Math.max(MAX_BACKFILL_BATCH_EVENTS, MAX_BATCH_EVENTS_PER_SOURCE * distinctSources.size());
    } else if (sources.length >= MAX_BACKFILL_BATCH_EVENTS) {
      historyEventLimit = Integer.MAX_VALUE;
    }
  }

  boolean allowsRound(int unansweredCurrentCount) {
    return unansweredCurrentCount < maxUnansweredEventsBeforeRound;
  }

  /** {@code unansweredCount} counts the events of the kind that {@code backfill} selects. */
  boolean allowsBatch(boolean backfill, int unansweredCount) {
    return unansweredCount < 2 * getEventLimit(backfill);
  }

  /** Returns whether {@code batch} must be split before it is sent. */
  boolean exceedsLimit(Batch batch) {
    return batch.getCount() > getBatchEventLimit(batch.isBackfill())
        || batch.maxEventsPerSource() > EventBatchCodec.MAX_UNANSWERED_EVENTS_PER_SOURCE / 2;
  }

  /**
   * {@code unansweredCountPerSource} is the sum of {@link Batch#maxEventsPerSource} over the
   * unanswered batches of the same kind as {@code batch}.
   */
  boolean allowsSourceEvents(Batch batch, int unansweredCountPerSource) {
    return unansweredCountPerSource + batch.maxEventsPerSource()
        <= EventBatchCodec.MAX_UNANSWERED_EVENTS_PER_SOURCE;
  }

  void onSent(long nowNs) {
    lastSendNs = nowNs;
  }

  /** {@code bufferedCount} counts the queue's events without a result, the batch's included. */
  void onApplied(int eventCount, int bufferedCount, long nowNs) {
    if (nowNs - lastSendNs < MAX_GROWTH_LATENCY_NS && 2 * bufferedCount >= batchEventLimit) {
      batchEventLimit = Math.min(MAX_EVENT_LIMIT, getEventLimit(false) + eventCount);
    }
  }

  /**
   * A feed is lost unless its backlog is saved within about 0.35 s of a takeover, and each round of
   * a slow start would wait for a look-up. See journal/slow-machines.md.
   */
  void onNewOwner() {
    batchEventLimit =
        Math.max(batchEventLimit, MAX_BATCH_EVENTS / Batch.SMALL_EVENT_COUNT * smallBatchEvents);
  }

  void onTimeout() {
    batchEventLimit = smallBatchEvents;
  }
}
