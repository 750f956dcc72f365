package io.tieline.protocol.ingest;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The events of one stream for one partition: the batch being filled, and the unanswered ones. */
final class Lane {
  private static final EventResult[] RESULTS = EventResult.values();

  final IngestStream stream;
  final PartitionQueue queue;
  private final Map<Long, Batch> batches = new LinkedHashMap<>();
  private @Nullable BatchBuilder builder;
  private @Nullable RefusedEvents refusedEvents;
  private long oldestNs = Long.MAX_VALUE;
  private long feedNs = Long.MAX_VALUE;

  /** Whether {@link #queue} has this lane in its list of lanes to seal. */
  boolean listed;

  /** When an event was last refused for lack of buffer space. */
  long refusalNs = Long.MIN_VALUE;

  /** When a batch was last applied. */
  long appliedNs = Long.MIN_VALUE;

  Lane(IngestStream stream, PartitionQueue queue) {
    this.stream = stream;
    this.queue = queue;
  }

  /** Adds an event that holds back the feed's confirmations from {@code acceptedNs} on. */
  void addEvent(int source, int handle, long[] rows, int offset, long tag, long acceptedNs) {
    addEvent(source, handle, rows, offset, tag, acceptedNs, acceptedNs);
  }

  /**
   * Adds the event at {@code rows[offset]}, which is in the layout of {@link EventBuffer}. {@code
   * handle} is that of the source's present route.
   */
  void addEvent(
      int source,
      int handle,
      long[] rows,
      int offset,
      long tag,
      long acceptedNs,
      long eventFeedNs) {
    if (builder == null) {
      builder = stream.router.builders.acquireBuilder(stream.typeIndex, stream.fieldCount);
    }
    int count =
        builder.addEvent(
            source, handle, stream.sources.getRouteChecksum(source), rows, offset, tag);
    oldestNs = Math.min(oldestNs, acceptedNs);
    feedNs = Math.min(feedNs, eventFeedNs);
    queue.addBufferedEvents(1, stream.isBackfill());
    if (!listed) {
      queue.addOpenLane(this);
    }
    if (count >= queue.window.getBatchEventLimit(stream.isBackfill())) {
      sealBatch();
    }
  }

  /**
   * Seals the batch being filled and leaves the queue's list, or returns false. Backfill keeps
   * filling behind an unanswered batch, because a busy owner can least afford many small ones.
   */
  boolean trySealForSending() {
    listed = stream.isBackfill() && builder != null && !batches.isEmpty();
    if (!listed) {
      sealBatch();
    }
    return !listed;
  }

  /** Encodes the batch being filled, if there is one, and queues it. */
  void sealBatch() {
    if (builder != null) {
      builder
          .buildBatches(
              this, queue.reservePositions(builder.getCount()), oldestNs, feedNs, Integer.MAX_VALUE)
          .forEach(this::addBatch);
      stream.router.builders.releaseBuilder(builder);
      builder = null;
      feedNs = Long.MAX_VALUE;
      oldestNs = Long.MAX_VALUE;
    }
  }

  /** Queues small batches instead of {@code batch}, which is neither queued nor in flight. */
  void splitBatch(Batch batch) {
    replaceBatch(batch, decodeBatch(batch), queue.window.getSmallBatchEvents());
  }

  /**
   * Locates again the sources whose handle the owner has for another id or for none, and queues the
   * other events of {@code batch}, which is neither queued nor in flight.
   */
  void relocateOutdatedHandles(Batch batch, int[] ownerChecksums) {
    EventColumns decoded = decodeBatch(batch);
    for (int index = 0; index < batch.getCount(); index++) {
      int source = batch.sources()[index];
      if (source != Batch.REDIRECTED
          && ownerChecksums[index]
              != stream.sources.computeChecksum(source, (int) decoded.getHandles()[index])) {
        batch.sources()[index] = Batch.REDIRECTED;
        stream.locator.relocateEvent(
            source,
            queue,
            createRow(batch, decoded, index),
            batch.oldestNs(),
            EventResult.DEPARTED,
            false);
      }
    }
    replaceBatch(batch, decoded, Integer.MAX_VALUE);
  }

  /** Queues the events of {@code batch} that are not redirected in new batches at its position. */
  private void replaceBatch(Batch batch, EventColumns decoded, int maxEventCount) {
    batches.remove(batch.number());
    BatchBuilder remainder =
        stream.router.builders.acquireBuilder(stream.typeIndex, stream.fieldCount);
    for (int index = 0; index < batch.getCount(); index++) {
      int source = batch.sources()[index];
      if (source != Batch.REDIRECTED) {
        int handle = (int) decoded.getHandles()[index];
        remainder.addEvent(
            source,
            handle,
            stream.sources.computeChecksum(source, handle),
            createRow(batch, decoded, index),
            0,
            batch.tags()[index]);
      }
    }
    queue.addBufferedEvents(remainder.getCount() - batch.getCount(), stream.isBackfill());
    if (remainder.getCount() > 0) {
      remainder
          .buildBatches(this, batch.position(), batch.oldestNs(), batch.feedNs(), maxEventCount)
          .forEach(this::addBatch);
    }
    stream.router.builders.releaseBuilder(remainder);
  }

  private void addBatch(Batch batch) {
    batches.put(batch.number(), batch);
    queue.addBatch(batch);
  }

  /** Returns whether the events without a result are all in one sealed batch. */
  boolean hasSingleBatch() {
    return builder == null
        && batches.size() == 1
        && (refusedEvents == null || refusedEvents.isEmpty());
  }

  /** Returns when the oldest event without a result was accepted, or {@link Long#MAX_VALUE}. */
  long findOldestNs() {
    return findMinimum(
        refusedEvents == null ? oldestNs : Math.min(oldestNs, refusedEvents.getOldestNs()),
        Batch::oldestNs);
  }

  /** Like {@link #findOldestNs}, but an event of a moving source counts from its latest attempt. */
  long findOldestFeedNs() {
    return findMinimum(
        refusedEvents == null ? feedNs : Math.min(feedNs, refusedEvents.getOldestFeedNs()),
        Batch::feedNs);
  }

  /** See {@link RefusedEvents#resendIfMoved}. */
  boolean resendMovedEvents(long barrierNs) {
    return refusedEvents != null && refusedEvents.resendIfMoved(barrierNs);
  }

  /** Returns whether an event from up to {@code barrierNs} may have its source in {@code other}. */
  boolean hasOutdatedRoute(PartitionQueue other, long token, long barrierNs) {
    OutdatedRoutes routes = stream.verifier.getOutdatedRoutes();
    if (builder != null
        && feedNs <= barrierNs
        && routes.mayHaveMovedTo(other, token, builder.getSources(), builder.getCount())) {
      return true;
    }
    for (Batch batch : batches.values()) {
      if (batch.feedNs() <= barrierNs && routes.mayHaveMovedTo(other, token, batch)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the source of an event may be in {@code siteIndex}, which is another site. */
  boolean mayHaveSourceInSite(int siteIndex) {
    OutdatedRoutes routes = stream.verifier.getOutdatedRoutes();
    if (refusedEvents != null && refusedEvents.mayHaveMoved()) {
      return true;
    }
    return routes.hasRoutes()
        && ((builder != null
                && routes.anyMayBeInSite(
                    siteIndex, builder.getSources(), builder.getCount(), source -> true))
            || batches.values().stream().anyMatch(batch -> routes.mayBeInSite(siteIndex, batch)));
  }

  private long findMinimum(long openNs, ToLongFunction<Batch> batchTime) {
    long resultNs = openNs;
    for (Batch batch : batches.values()) {
      resultNs = Math.min(resultNs, batchTime.applyAsLong(batch));
    }
    return resultNs;
  }

  /** Reports a batch's results: {@code results[offset + index * stride]} for each event. */
  void completeBatch(Batch batch, byte[] results, int offset, int stride) {
    batches.remove(batch.number());
    queue.addBufferedEvents(-batch.getCount(), stream.isBackfill());
    EventColumns decoded = null;
    for (int index = 0; index < batch.getCount() && !stream.isClosed(); index++) {
      if (batch.sources()[index] == Batch.REDIRECTED) {
        continue;
      }
      EventResult result = RESULTS[results[offset + index * stride]];
      if (result.isRetryable()) {
        if (decoded == null) {
          decoded = decodeBatch(batch);
        }
        long[] row = createRow(batch, decoded, index);
        // Such an event can wait until an operator acts, so it holds back no confirmation.
        long eventFeedNs = result == EventResult.IN_LOST_RANGE ? Long.MAX_VALUE : batch.feedNs();
        result = result == EventResult.IN_LOST_RANGE ? EventResult.OVERLOADED : result;
        if (result == EventResult.OVERLOADED && hasCurrentRoute(batch.sources()[index])) {
          delayEvent(batch, index, row, eventFeedNs);
        } else {
          if (result == EventResult.DEPARTED || (result == EventResult.MOVED && stride != 0)) {
            stream
                .verifier
                .getOutdatedRoutes()
                .recordDeparture(batch.sources()[index], queue, (int) decoded.getHandles()[index]);
          }
          stream.locator.relocateEvent(
              batch.sources()[index],
              queue,
              row,
              batch.oldestNs(),
              result,
              result == EventResult.MOVED && stride != 0);
        }
      } else {
        reportResult(batch, index, result);
      }
    }
    if (decoded == null) {
      stream.verifier.getOutdatedRoutes().onBatchApplied(batch);
    }
  }

  private boolean hasCurrentRoute(int source) {
    return stream.sources.getRoute(source) >>> 32 == queue.queueIndex
        && !stream.verifier.getOutdatedRoutes().containsSource(source);
  }

  private void delayEvent(Batch batch, int index, long[] row, long eventFeedNs) {
    if (!stream.isBackfill() && !stream.hasSpaceForRefusedEvents()) {
      refusalNs = stream.router.loop.getNowNs();
      reportResult(batch, index, EventResult.OVERLOADED);
      return;
    }
    if (refusedEvents == null) {
      refusedEvents = new RefusedEvents(stream);
    }
    int source = batch.sources()[index];
    refusedEvents.addEvent(source, row, batch.oldestNs(), eventFeedNs);
    stream.releaseDeferredEvents(source, batch.oldestNs(), batch.feedNs());
    stream.locator.reportDelay(row[EventBuffer.TAG]);
  }

  /** Gives the events of {@code batch} the result {@link EventResult#OVERLOADED}. */
  void evictBatch(Batch batch) {
    batches.remove(batch.number());
    queue.removeBatch(batch);
    for (int index = 0; index < batch.getCount() && !stream.isClosed(); index++) {
      if (batch.sources()[index] != Batch.REDIRECTED) {
        stream.recordRefusal(this, batch.sources()[index]);
        reportResult(batch, index, EventResult.OVERLOADED);
      }
    }
  }

  private void reportResult(Batch batch, int index, EventResult result) {
    stream.releaseDeferredEvents(batch.sources()[index], batch.oldestNs(), batch.feedNs());
    stream.reportResult(batch.tags()[index], result, queue.partitionId);
  }

  /** Verifies the routes of the waiting events, and redirects those whose source has moved. */
  void verifyRoutes() {
    if (builder != null
        && stream.verifier.verifyRoutes(queue, builder.getSources(), builder.getCount())) {
      sealBatch();
    }
    for (Batch batch : batches.values().stream().sorted().toList()) {
      if (stream.verifier.verifyRoutes(queue, batch.sources(), batch.getCount())) {
        redirectEvents(batch);
      }
    }
  }

  private void redirectEvents(Batch batch) {
    EventColumns decoded = decodeBatch(batch);
    for (int index = 0; index < batch.getCount(); index++) {
      int source = batch.sources()[index];
      if (stream.verifier.hasMoved(source, queue)) {
        long route = stream.sources.getRoute(source);
        batch.sources()[index] = Batch.REDIRECTED;
        stream
            .getLane((int) (route >>> 32))
            .addEvent(
                source,
                (int) route,
                createRow(batch, decoded, index),
                0,
                batch.tags()[index],
                batch.oldestNs(),
                batch.feedNs());
      }
    }
    if (Arrays.stream(batch.sources()).allMatch(source -> source == Batch.REDIRECTED)) {
      batches.remove(batch.number());
      queue.removeBatch(batch);
    }
  }

  private static EventColumns decodeBatch(Batch batch) {
    EventColumns events = new EventColumns();
    EventBatchCodec.decode(batch.bytes(), 0, batch.bytes().length, events);
    return events;
  }

  /** Returns an event in the layout of {@link EventBuffer}. */
  private long[] createRow(Batch batch, EventColumns decoded, int index) {
    long[] row = new long[EventBuffer.FIRST_FIELD + stream.fieldCount];
    row[EventBuffer.TAG] = batch.tags()[index];
    row[EventBuffer.GENERATION] = decoded.getGenerations()[index];
    row[EventBuffer.SEQUENCE] = decoded.getSequences()[index];
    row[EventBuffer.TIMESTAMP] = decoded.getTimestampsMs()[index];
    row[EventBuffer.MEASURED_TIME] = decoded.getMeasuredTimesMs()[index];
    for (int field = 0; field < stream.fieldCount; field++) {
      row[EventBuffer.FIRST_FIELD + field] = decoded.getField(field)[index];
    }
    return row;
  }

  /** Drops every event without a result, and passes its tag to {@code tagConsumer}. */
  void discardEvents(LongConsumer tagConsumer) {
    if (refusedEvents != null) {
      refusedEvents.discardEvents(tagConsumer);
    }
    sealBatch();
    for (Batch batch : batches.values()) {
      queue.addBufferedEvents(-batch.getCount(), stream.isBackfill());
      for (int index = 0; index < batch.getCount(); index++) {
        if (batch.sources()[index] != Batch.REDIRECTED) {
          tagConsumer.accept(batch.tags()[index]);
        }
      }
    }
    queue.removeLane(this, !batches.isEmpty());
    batches.clear();
  }
}
