package io.tieline.engine.history;

import io.tieline.runtime.Timer;
import io.tieline.store.CatalogEdit;
import io.tieline.store.RowBatch;
import io.tieline.store.Segment;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Seals a segment again on a replica that has reached its log entry without a copy. The replica
 * keeps its log until then, so it never drops readings that it holds in no other form.
 */
final class Resealer {
  private record Task(Segment segment, List<RowBatch> batches) {}

  private static final long POLL_INTERVAL_NS = 20_000_000;

  private final HistoryService service;
  private final Predicate<Segment> listingCheck;
  private final Timer timer;
  private final ArrayDeque<Task> tasks = new ArrayDeque<>();

  /** The segment of the last such entry, until that is applied. */
  private @Nullable Segment awaitedSegment;

  private boolean sealing;

  /** {@code listingCheck} returns whether the committed catalog still lists a segment. */
  Resealer(HistoryService service, Predicate<Segment> listingCheck) {
    this.service = service;
    this.listingCheck = listingCheck;
    timer = service.loop.createTimer(this::startNextTask);
  }

  /**
   * Returns whether the replica must apply the committed seal of {@code segment}, to get its
   * batches.
   */
  boolean awaitSeal(Segment segment) {
    if (!isNeeded(segment)) {
      return false;
    }
    awaitedSegment = segment;
    timer.scheduleBy(service.loop.getNowNs());
    return true;
  }

  /**
   * Takes the batches of a seal that is about to be applied. It may run in a parallel replay, so it
   * uses no timer.
   */
  void captureBatches(Segment segment, ReadingHistory state) {
    if (awaitedSegment != null && isNeeded(segment)) {
      tasks.add(
          new Task(
              segment,
              state
                  .listUnsealedBatches()
                  .subList(0, (int) (segment.lastBatch() - segment.firstBatch() + 1))));
    }
  }

  /** Ends the wait if {@code edit} is the awaited one. */
  void onEditReached(CatalogEdit edit) {
    if (awaitedSegment != null && edit.addedSegments().contains(awaitedSegment)) {
      cancelWait();
    }
  }

  void cancelWait() {
    awaitedSegment = null;
  }

  boolean isBusy() {
    return awaitedSegment != null || sealing || !tasks.isEmpty();
  }

  private boolean isNeeded(Segment segment) {
    return !service.getFiles().hasFile(segment) && listingCheck.test(segment);
  }

  private void startNextTask() {
    while (!sealing && !tasks.isEmpty()) {
      Task task = tasks.remove();
      Segment segment = task.segment();
      if (isNeeded(segment)) {
        sealing = true;
        SealedSegment.sealBatches(
            service.loop,
            Segment.Origin.createUnnumbered(segment.groupId(), segment.kind()),
            task.batches(),
            sealed ->
                service
                    .getFiles()
                    .storeSegment(
                        segment,
                        sealed.bytes(),
                        stored -> {
                          sealing = false;
                          service.resealCount += stored ? 1 : 0;
                          startNextTask();
                        }));
      }
    }
    if (awaitedSegment != null) {
      timer.scheduleBy(service.loop.getNowNs() + POLL_INTERVAL_NS);
    }
  }
}
