package io.tieline.engine.history;

import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import io.tieline.store.CatalogEdit;
import io.tieline.store.RowBatch;
import io.tieline.store.Segment;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Supplier;

/** Turns an owner's unsealed batches into a segment: every 8 s, or earlier once they are large. */
final class Sealer {
  private static final int INTERVAL_MS = 8_000;

  /** Bounds the unsealed batches, which each checkpoint repeats. */
  private static final int MAX_BYTES = 4 << 20;

  /** Bounds the memory of one seal, after sealing has been behind. */
  private static final int MAX_EVENT_COUNT = 1 << 19;

  /** The least heap that gets the full limits. Two seals can run at once, at 100 B per event. */
  private static final long FULL_LIMIT_HEAP_BYTES = 1L << 30;

  /** Lower limits than those of this heap would only multiply the segments. */
  private static final long LOWEST_LIMIT_HEAP_BYTES = 64L << 20;

  /** Spreads the seals of a node's partitions evenly over the interval. */
  private static final double PHASE_PER_GROUP_ID = 0.618_034;

  private static final long RETRY_DELAY_NS = 500_000_000;

  private record Waiter(long lastBatch, Runnable callback) {}

  private final HistoryService service;
  private final EventLoop loop;
  private final int groupId;
  private final Supplier<ReadingHistory> stateSupplier;
  private final EditPublisher publisher;
  private final Timer timer;
  private final long intervalNs;
  private final int maxBytes;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

  /**
   * A standby requests a seal in each interval. Another one in between would halve the blocks that
   * it copies.
   */
  private long postponedUntilNs = Long.MIN_VALUE;

  private boolean scheduled;
  private boolean sealing;

  Sealer(
      HistoryService service,
      int groupId,
      Supplier<ReadingHistory> stateSupplier,
      EditPublisher publisher) {
    this.service = service;
    this.groupId = groupId;
    this.stateSupplier = stateSupplier;
    this.publisher = publisher;
    loop = service.loop;
    timer = loop.createTimer(this::startSeal);
    intervalNs = getIntervalMs(loop) * 1_000_000;
    maxBytes = loop.varyConstant(MAX_BYTES, 1_000, 8_000);
  }

  static long getIntervalMs(EventLoop loop) {
    return loop.varyConstant(INTERVAL_MS, 150, 1_500);
  }

  /** Lowers a limit on unsealed readings in proportion to a small heap. */
  static long scaleToHeap(EventLoop loop, long limit) {
    return Math.ceilDiv(
        limit * Math.clamp(loop.getMaxHeapBytes(), LOWEST_LIMIT_HEAP_BYTES, FULL_LIMIT_HEAP_BYTES),
        FULL_LIMIT_HEAP_BYTES);
  }

  /** Call this after batches were applied. */
  void scheduleSeal() {
    long unsealedBytes = stateSupplier.get().getUnsealedBytes();
    if (sealing || unsealedBytes == 0 || publisher.isClosed()) {
      return;
    }
    if (unsealedBytes >= scaleToHeap(loop, maxBytes) || !waiters.isEmpty()) {
      timer.scheduleBy(loop.getNowNs());
    } else if (!scheduled) {
      long phaseNs = (long) (groupId * PHASE_PER_GROUP_ID % 1 * intervalNs);
      timer.scheduleBy(
          Math.max(
              postponedUntilNs,
              loop.getNowNs() + intervalNs - (loop.getNowNs() + phaseNs) % intervalNs));
    }
    scheduled = true;
  }

  /** See {@link PartitionHistory#sealNow}. There must be an unsealed batch. */
  void requestSeal(Runnable callback) {
    postponedUntilNs = loop.getNowNs() + intervalNs + intervalNs / 4;
    waiters.add(new Waiter(stateSupplier.get().getLastBatch(), callback));
    scheduleSeal();
  }

  private void startSeal() {
    ReadingHistory state = stateSupplier.get();
    List<RowBatch> batches = state.listUnsealedBatches();
    scheduled = false;
    if (batches.isEmpty()) {
      finishSeal(true);
      return;
    }
    int batchCount = 0;
    for (long remaining = scaleToHeap(loop, loop.varyConstant(MAX_EVENT_COUNT, 2_000, 8_000));
        remaining > 0 && batchCount < batches.size(); ) {
      remaining -= batches.get(batchCount++).getPositionCount();
    }
    long lastSealedBatch = state.getCatalog().lastSealedBatch();
    Segment.Origin origin =
        new Segment.Origin(
            groupId, Segment.Kind.ROWS, 0, lastSealedBatch + 1, lastSealedBatch + batchCount);
    sealing = true;
    SealedSegment.sealBatches(
        loop,
        origin,
        batches.subList(0, batchCount),
        sealed ->
            service
                .getFiles()
                .storeSegment(
                    sealed.segment(),
                    sealed.bytes(),
                    stored ->
                        publisher.publishEdit(
                            CatalogEdit.createAddition(sealed.segment()), this::finishSeal)));
  }

  private void finishSeal(boolean succeeded) {
    service.runLater(
        succeeded ? 0 : RETRY_DELAY_NS,
        () -> {
          sealing = false;
          while (!waiters.isEmpty()
              && waiters.element().lastBatch()
                  <= stateSupplier.get().getCatalog().lastSealedBatch()) {
            waiters.remove().callback().run();
          }
          scheduleSeal();
        });
  }

  void close() {
    timer.cancel();
    waiters.forEach(waiter -> service.runLater(0, waiter.callback()));
    waiters.clear();
  }
}
