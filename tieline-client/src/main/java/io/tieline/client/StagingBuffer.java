package io.tieline.client;

import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.IngestRouter;
import io.tieline.protocol.ingest.IngestStream;
import io.tieline.transport.NettyLoop;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Moves events from writing threads to a stream on the event loop, through two buffers that swap.
 *
 * <p>Writers fill one buffer under this object's monitor. The loop takes it just before each round
 * of frames, so a busy writer wakes the loop once per round and not once per event. A writer blocks
 * while its buffer is full and the stream has not taken all of the other.
 *
 * <p>The feed's mark is captured with each swap, and becomes the stream's watermark only when that
 * buffer has been offered completely. A writer that had to block is behind, so that swap keeps the
 * previous mark.
 */
final class StagingBuffer {
  /** The feed mark of a gateway that writes every event at once. */
  static final long CURRENT = Long.MAX_VALUE;

  private static final int MAX_EVENT_COUNT = 65_536;
  private static final int EARLY_TRANSFER_COUNT = 16_384;

  private final NettyLoop loop;
  private final IngestRouter router;
  private final IngestStream stream;
  private final Runnable roundTask = this::transferForRound;

  // Guarded by the monitor.
  private EventBuffer filling;
  private long swappedCount;
  private long feedMarkNs;
  private int blockedCount;
  private boolean roundRequested;
  private boolean closed;
  private String closeReason = "";

  // Used on the loop only.
  private EventBuffer draining;
  private int drainIndex;
  private long drainingMarkNs = Long.MIN_VALUE;
  private long watermarkNs = Long.MIN_VALUE;

  StagingBuffer(
      NettyLoop loop, IngestRouter router, IngestStream stream, int fieldCount, long feedMarkNs) {
    this.loop = loop;
    this.router = router;
    this.stream = stream;
    this.feedMarkNs = feedMarkNs;
    filling = new EventBuffer(fieldCount);
    draining = new EventBuffer(fieldCount);
  }

  synchronized void addEvent(
      int source,
      long generation,
      long sequence,
      long timestampMs,
      long measuredMs,
      long[] fields,
      long tag)
      throws InterruptedException {
    waitForSpace();
    filling.addEvent(source, generation, sequence, timestampMs, measuredMs, fields, tag);
    requestTransfer();
  }

  synchronized void addEvent(
      @Nullable String id,
      long generation,
      long sequence,
      long timestampMs,
      long measuredMs,
      long[] fields,
      long tag)
      throws InterruptedException {
    if (id == null) {
      throw new IllegalArgumentException("the event's source id must not be null");
    }
    waitForSpace();
    filling.addEvent(id, generation, sequence, timestampMs, measuredMs, fields, tag);
    requestTransfer();
  }

  /** The caller holds the monitor. */
  private void waitForSpace() throws InterruptedException {
    // A listener that writes runs on the loop, which must not wait for itself.
    while (filling.getCount() >= MAX_EVENT_COUNT && !closed && !loop.isLoopThread()) {
      blockedCount++;
      try {
        wait();
      } finally {
        blockedCount--;
      }
    }
    if (closed) {
      throw new IllegalStateException(closeReason);
    }
  }

  /** The caller holds the monitor. */
  private void requestTransfer() {
    if (!roundRequested) {
      roundRequested = true;
      loop.execute(() -> router.runBeforeRound(roundTask));
    } else if (filling.getCount() == EARLY_TRANSFER_COUNT) {
      loop.execute(this::transferEvents);
    }
  }

  synchronized void setFeedMark(long markNs) {
    feedMarkNs = markNs;
  }

  /** Makes present and later calls of {@code addEvent} fail with the first {@code reason}. */
  synchronized void refuseEvents(String reason) {
    closeReason = closed ? closeReason : reason;
    closed = true;
    notifyAll();
  }

  /** Offers what the stream takes, and returns whether that was all that had been written. */
  boolean transferEvents() {
    if (!offerDraining()) {
      return false;
    }
    swapBuffers();
    return offerDraining();
  }

  synchronized long getWrittenCount() {
    return swappedCount + filling.getCount();
  }

  /** Offers what the stream takes, and returns whether it has the first {@code count} events. */
  boolean transferEventsUpTo(long count) {
    transferEvents();
    synchronized (this) {
      return swappedCount - draining.getCount() + drainIndex >= count;
    }
  }

  /** Returns the stream's watermark, after offering what has been written. */
  long getWatermarkNs() {
    transferEvents();
    return watermarkNs;
  }

  /** Passes the tags of the events that the stream has not taken to {@code tagConsumer}. */
  synchronized void discardEvents(LongConsumer tagConsumer) {
    for (int index = drainIndex; index < draining.getCount(); index++) {
      tagConsumer.accept(draining.getTag(index));
    }
    for (int index = 0; index < filling.getCount(); index++) {
      tagConsumer.accept(filling.getTag(index));
    }
    drainIndex = 0;
    draining.clear();
    filling.clear();
  }

  private void transferForRound() {
    boolean transferred = transferEvents();
    synchronized (this) {
      roundRequested =
          !stream.isClosed() && (!transferred || draining.getCount() > 0 || filling.getCount() > 0);
      if (roundRequested) {
        router.runBeforeRound(roundTask);
      }
    }
  }

  private boolean offerDraining() {
    drainIndex = stream.offer(draining, drainIndex);
    if (drainIndex < draining.getCount()) {
      return false;
    }
    watermarkNs = Math.max(watermarkNs, drainingMarkNs);
    return true;
  }

  private synchronized void swapBuffers() {
    EventBuffer drained = draining;
    drained.clear();
    draining = filling;
    swappedCount += draining.getCount();
    drainIndex = 0;
    filling = drained;
    if (feedMarkNs != CURRENT) {
      drainingMarkNs = feedMarkNs;
    } else if (blockedCount == 0) {
      drainingMarkNs = loop.getNowNs();
    }
    notifyAll();
  }
}
