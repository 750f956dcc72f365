package io.tieline.protocol.ingest;

import io.tieline.api.ActorAddress;
import io.tieline.protocol.cluster.PartitionInfo;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Events of one type, feed and priority, which the router resends until each has a result: it is
 * acknowledged, rejected, or {@link EventResult#OVERLOADED} because its partition is unreachable
 * and has used up its share of the buffer. Belongs to the router's event loop.
 */
public final class IngestStream {
  enum Admission {
    ACCEPTED,
    /** No space now, but a reachable owner is making some. */
    BUSY,
    REFUSED,
    UNREGISTERED,
    INVALID_ID
  }

  final IngestRouter router;
  final int typeIndex;
  final int fieldCount;
  final SourceTable sources;
  final SourceLocator locator;
  final RouteVerifier verifier;
  final DeferredEvents deferredEvents;

  /** The feed's name; empty for none. */
  final String feed;

  /** The {@link FeedKey} of a request, or an empty one; null for a stream without a deadline. */
  @Nullable String requestFeedKey;

  /** The feed of this stream's request, once every event of that request has been offered. */
  @Nullable RequestFeed requestFeed;

  /** The feed that confirms this stream; null for a request, for backfill and without a feed. */
  @Nullable Feed streamFeed;

  /** When an event last returned to its caller with a retryable result. */
  long refusalNs = Long.MIN_VALUE;

  /** By site index: when an event was last refused whose source may be anywhere in that site. */
  private long[] siteRefusalTimesNs = {};

  private final boolean backfill;
  private final ResultListener listener;
  private final List<Lane> lanes = new ArrayList<>();
  private Lane[] lanesByQueueIndex = new Lane[0];
  private LongSupplier watermark = () -> Long.MAX_VALUE;
  private IntToLongFunction siteWatermarks = siteIndex -> Long.MAX_VALUE;
  private long pendingCount;
  private int refusedCount;
  private boolean closed;

  /** Whether {@link #computeProgress} is in use, for which backfill holds back sites too. */
  private boolean reportsProgress;

  IngestStream(
      IngestRouter router, int typeIndex, String feed, boolean backfill, ResultListener listener) {
    this.router = router;
    this.typeIndex = typeIndex;
    this.feed = feed;
    this.backfill = backfill;
    this.listener = listener;
    fieldCount = router.countFields(typeIndex);
    sources = router.routeCache.getSourceTable(typeIndex);
    verifier = sources.getVerifier(router, typeIndex);
    locator = new SourceLocator(this);
    deferredEvents = new DeferredEvents(router);
  }

  /**
   * Returns a number for each id, for {@link EventBuffer#addEvent(int, long, long, long, long,
   * long[], long)}, and starts to locate the sources. The numbers hold for every stream of the type
   * that the router opens.
   */
  public int[] registerSources(List<String> ids) {

    int[] numbers = new int[ids.size()];
    for (int index = 0; index < numbers.length; index++) {
      String id =
          EventBuffer.normalizeId(
              Objects.requireNonNull(ids.get(index), "ids must not contain null"));
      numbers[index] = sources.registerSource(id);
      if (!id.isEmpty() && sources.getRoute(numbers[index]) == SourceTable.NO_ROUTE) {
        locator.prefetchSource(id);
      }
    }
    return numbers;
  }

  /** Returns whether sources are being located for the first time. */
  public boolean isLocating() {
    return locator.hasFirstAttempts();
  }

  /**
   * Copies events from {@code fromIndex} on, and returns the index of the first that was not taken.
   * That is below the count while reachable owners are behind: offer the rest a few milliseconds
   * later. The listener may get {@code OVERLOADED} results during the call.
   */
  public int offer(EventBuffer events, int fromIndex) {
    return offerRange(events, fromIndex, events.getCount(), false);
  }

  int offerRange(EventBuffer events, int fromIndex, int toIndex, boolean tagWithIndex) {
    if (events.getFieldCount() != fieldCount) {
      throw new IllegalArgumentException(
          "events have " + events.getFieldCount() + " fields; the type has " + fieldCount);
    }
    long[] rows = events.getRows();
    long nowNs = router.loop.getNowNs();
    int[] stagedSources = new int[Math.min(SourceTable.STAGE_COUNT, toIndex - fromIndex)];
    for (int index = fromIndex; index < toIndex; index++) {
      int stagedIndex = (index - fromIndex) % SourceTable.STAGE_COUNT;
      if (stagedIndex == 0) {
        sources.findSources(
            events, index, Math.min(toIndex - index, SourceTable.STAGE_COUNT), stagedSources);
      }
      int offset = index * (EventBuffer.FIRST_FIELD + fieldCount);
      long tag = tagWithIndex ? index : rows[offset + EventBuffer.TAG];
      Admission admission =
          closed
              ? Admission.BUSY
              : offerEvent(stagedSources[stagedIndex], events, offset, tag, nowNs);
      if (admission == Admission.BUSY) {
        return index;
      }
      pendingCount++;
      if (admission != Admission.ACCEPTED) {
        reportResult(
            tag,
            switch (admission) {
              case REFUSED -> EventResult.OVERLOADED;
              case INVALID_ID -> EventResult.INVALID_FIELD;
              default -> EventResult.UNKNOWN_SOURCE;
            });
      }
    }
    return toIndex;
  }

  private Admission offerEvent(int source, EventBuffer events, int offset, long tag, long nowNs) {
    long[] rows = events.getRows();
    if (source == SourceTable.UNREGISTERED) {
      return Admission.UNREGISTERED;
    }
    if (deferredEvents.hasSource(source)) {
      if (!deferredEvents.hasSpace(backfill)) {
        // Backfill has no deadline, so it waits for the move. Current events must not.
        deferredEvents.refusedSources.set(source, !backfill);
        return backfill ? Admission.BUSY : Admission.REFUSED;
      }
      long[] row = Arrays.copyOfRange(rows, offset, offset + EventBuffer.FIRST_FIELD + fieldCount);
      row[EventBuffer.TAG] = tag;
      deferredEvents.appendEvent(source, row);
      return Admission.ACCEPTED;
    }
    if (backfill && refusedCount > 0 && !hasSpaceForRefusedEvents()) {
      return Admission.BUSY;
    }
    long route = source < 0 ? SourceTable.NO_ROUTE : sources.getRoute(source);
    if (route == SourceTable.NO_ROUTE || locator.hasEarlierLookup(source)) {
      long idRange = ~rows[offset + EventBuffer.SOURCE];
      int idOffset = (int) (idRange >>> 32);
      int idLength = (int) idRange;
      Admission cached =
          source < 0 ? locator.checkUnknownCache(events.getIdBytes(), idOffset, idLength) : null;
      if (cached != null) {
        return cached;
      }
      String id =
          source >= 0
              ? sources.getId(source)
              : new String(events.getIdBytes(), idOffset, idLength, StandardCharsets.UTF_8);
      Admission admission =
          ActorAddress.isValidId(id)
              ? locator.offerEvent(id, rows, offset, tag)
              : Admission.INVALID_ID;
      // An earlier request has had the refusal, and this one must not wait any longer than that.
      if (admission == Admission.ACCEPTED && verifier.getOutdatedRoutes().hasDeparture(source)) {
        locator.reportDelay(tag);
      }
      return admission;
    }
    Lane lane = getLane((int) (route >>> 32));
    if (lane.queue.hasSpace(backfill)) {
      lane.addEvent(source, (int) route, rows, offset, tag, nowNs);
      return Admission.ACCEPTED;
    }
    if (!lane.queue.route.isStalled()) {
      return Admission.BUSY;
    }
    recordRefusal(lane, source);
    return Admission.REFUSED;
  }

  /**
   * Call this when an event of {@code source} leaves a stalled lane without an answer, or cannot
   * enter it. Its route may be outdated, and no waiting event would then cause a verification.
   */
  void recordRefusal(Lane lane, int source) {
    lane.refusalNs = router.loop.getNowNs();
    OutdatedRoutes routes = verifier.getOutdatedRoutes();
    if (holdsBackFeeds() && routes.isUnconfirmed(source)) {
      verifier.verifyRoutes(lane.queue, new int[] {source}, 1);
      recordRefusal(siteIndex -> routes.isAbsent(source, siteIndex));
    }
  }

  boolean holdsBackFeeds() {
    return !feed.isEmpty() && (!backfill || reportsProgress);
  }

  /** Records the refusal of an event whose source may be in any site but {@code absentSites}. */
  void recordRefusal(IntPredicate absentSites) {
    int formerCount = siteRefusalTimesNs.length;
    int siteCount = router.getMap().getSites().size();
    if (formerCount < siteCount) {
      siteRefusalTimesNs = Arrays.copyOf(siteRefusalTimesNs, siteCount);
      Arrays.fill(siteRefusalTimesNs, formerCount, siteCount, Long.MIN_VALUE);
    }
    for (int siteIndex = 0; siteIndex < siteCount; siteIndex++) {
      if (!absentSites.test(siteIndex)) {
        siteRefusalTimesNs[siteIndex] = router.loop.getNowNs();
      }
    }
  }

  /**
   * Returns when an event was last refused whose source may be in the partition of {@code queue};
   * {@link Long#MIN_VALUE} if none was.
   */
  long findRefusalNs(PartitionQueue queue) {
    Lane lane = findLane(queue.queueIndex);
    return Math.max(
        lane == null ? Long.MIN_VALUE : lane.refusalNs,
        getSiteRefusalNs(PartitionInfo.getSiteIndex(queue.partitionId)));
  }

  private long getSiteRefusalNs(int siteIndex) {
    return siteIndex < siteRefusalTimesNs.length ? siteRefusalTimesNs[siteIndex] : Long.MIN_VALUE;
  }

  /** Like a confirmation, the result ignores events that are in transit or in a lost range. */
  public SiteProgress computeProgress(int siteIndex) {
    reportsProgress = true;
    locator.restartOutdatedLookups();
    long oldestNs = locator.findOldestNs(siteIndex);
    long lastRefusalNs = getSiteRefusalNs(siteIndex);
    for (Lane lane : lanes) {
      if (PartitionInfo.getSiteIndex(lane.queue.partitionId) == siteIndex) {
        oldestNs = Math.min(oldestNs, lane.findOldestFeedNs());
        lastRefusalNs = Math.max(lastRefusalNs, lane.refusalNs);
      } else if (lane.mayHaveSourceInSite(siteIndex)) {
        oldestNs = Math.min(oldestNs, lane.findOldestFeedNs());
        lane.queue.holdsBackOtherSite = true;
      }
    }
    return new SiteProgress(router.loop.getNowNs(), oldestNs, lastRefusalNs);
  }

  /**
   * Sets the source of this stream's watermark: a time on the loop's clock such that every current
   * event which the gateway had before it has been offered. The feed confirms nothing later. The
   * default suits a gateway that offers each event at once.
   */
  public void setWatermark(LongSupplier watermark) {
    this.watermark = watermark;
  }

  /**
   * Limits the watermark by site index, for a gateway whose sources also have events at other
   * gateways. An index that no site has stands for all sites.
   */
  public void setSiteWatermarks(IntToLongFunction siteWatermarks) {
    this.siteWatermarks = siteWatermarks;
  }

  public void setDelayedEventFilter(DelayedEventFilter filter) {
    locator.setDelayedEventFilter(filter);
  }

  /** Returns the number of events that were taken and have no result. */
  public long getPendingCount() {
    return pendingCount;
  }

  /** Returns whether every event that was taken up to {@code timeNs} has its result. */
  public boolean hasResultsUpTo(long timeNs) {
    return locator.findOldestNs(SourceLocator.ANY_SITE) > timeNs
        && lanes.stream().allMatch(lane -> lane.findOldestNs() > timeNs);
  }

  public boolean isBackfill() {
    return backfill;
  }

  public boolean isClosed() {
    return closed;
  }

  /** Drops the pending events without reporting them. Some of them may still be saved. */
  public void close() {
    close(tag -> {});
  }

  /** Like {@link #close()}, and passes the tag of each pending event to {@code tagConsumer}. */
  public void close(LongConsumer tagConsumer) {
    if (!closed) {
      closed = true;
      if (pendingCount > 0) {
        reportDroppedEvents();
      }
      router.onStreamClosed(this);
      locator.discardEvents(tagConsumer);
      deferredEvents.discardEvents(tagConsumer);
      lanes.forEach(lane -> lane.discardEvents(tagConsumer));
    }
  }

  /**
   * Returns the key for a batch that is sent now. Backfill has one only beside a current stream.
   */
  String getFeedKey() {
    return requestFeedKey != null ? requestFeedKey : router.findFeedKey(feed);
  }

  /** Returns the partitions to which this stream's feed confirms. */
  Set<PartitionQueue> getFeedQueues() {
    if (streamFeed != null) {
      return streamFeed.getQueues();
    }
    return requestFeed == null ? Set.of() : requestFeed.getQueues();
  }

  /** States that events were dropped, so the feed must start a new instance. */
  public void reportDroppedEvents() {
    if (streamFeed != null) {
      streamFeed.hasDroppedEvents = true;
    }
  }

  long getWatermarkNs() {
    return watermark.getAsLong();
  }

  long getSiteWatermarkNs(int siteIndex) {
    return siteWatermarks.applyAsLong(siteIndex);
  }

  /**
   * Returns whether {@code token} may be confirmed to {@code queue}: every event that was accepted
   * up to {@code barrierNs}, and whose source may be in that partition, has a result.
   */
  boolean isAcknowledged(PartitionQueue queue, long token, long barrierNs) {
    Lane lane = findLane(queue.queueIndex);
    return (lane == null || lane.findOldestFeedNs() > barrierNs)
        && !hasUnroutedEvents(queue, token, barrierNs);
  }

  /** Returns whether such an event waits outside the lane of {@code queue}. */
  boolean hasUnroutedEvents(PartitionQueue queue, long token, long barrierNs) {
    int siteIndex = PartitionInfo.getSiteIndex(queue.partitionId);
    detectImport(queue, token);
    if (locator.holdsBack(queue, token, barrierNs)) {
      return true;
    }
    if (refusedCount > 0 && lanes.stream().anyMatch(lane -> lane.resendMovedEvents(barrierNs))) {
      return true;
    }
    if (!verifier.getOutdatedRoutes().hasRoutes()) {
      return false;
    }
    for (Lane lane : lanes) {
      if (lane.queue != queue && lane.hasOutdatedRoute(queue, token, barrierNs)) {
        lane.queue.holdsBackOtherSite |=
            PartitionInfo.getSiteIndex(lane.queue.partitionId) != siteIndex;
        return true;
      }
    }
    return false;
  }

  /**
   * If {@code token} reports a release, makes the events of moving sources hold back the feed from
   * their acceptance on. Call it before a later attempt can start, which would not hold that token.
   */
  void detectImport(PartitionQueue queue, long token) {
    if ((token & FeedToken.IMPORT_MASK) != 0) {
      verifier.onImport(queue, token);
    }
    locator.restartOutdatedLookups();
  }

  List<Lane> getLanes() {
    return lanes;
  }

  @Nullable Lane findLane(int queueIndex) {
    return queueIndex < lanesByQueueIndex.length ? lanesByQueueIndex[queueIndex] : null;
  }

  Lane getLane(int queueIndex) {
    Lane lane = findLane(queueIndex);
    if (lane == null) {
      if (queueIndex >= lanesByQueueIndex.length) {
        lanesByQueueIndex = Arrays.copyOf(lanesByQueueIndex, router.getQueueCount());
      }
      lane = new Lane(this, router.getQueueByIndex(queueIndex));
      lanesByQueueIndex[queueIndex] = lane;
      lanes.add(lane);
      if (streamFeed != null) {
        streamFeed.onLaneOpened(lane.queue);
      }
    }
    return lane;
  }

  /** The partition's views are degraded until the first confirmation, so it waits for no tick. */
  void onFirstBatchApplied() {
    if (streamFeed != null && !closed) {
      streamFeed.advanceTokens();
    }
  }

  /** Call this when an event of {@code source} has a result. Those behind it inherit its times. */
  void releaseDeferredEvents(int source, long acceptedNs, long feedNs) {
    if (!deferredEvents.hasSource(source)) {
      return;
    }
    long route = sources.getRoute(source);
    for (long[] row : deferredEvents.removeSource(source)) {
      resendEvent(source, row, acceptedNs, feedNs);
    }
    if (deferredEvents.refusedSources.get(source) && route != SourceTable.NO_ROUTE) {
      deferredEvents.refusedSources.clear(source);
      getLane((int) (route >>> 32)).refusalNs = router.loop.getNowNs();
    }
  }

  /** Sends an event that the stream has already accepted. */
  void resendEvent(int source, long[] row, long acceptedNs, long feedNs) {
    long route = sources.getRoute(source);
    if (route == SourceTable.NO_ROUTE) {
      locator.addUnroutedEvent(source, row, acceptedNs);
    } else {
      getLane((int) (route >>> 32))
          .addEvent(source, (int) route, row, 0, row[EventBuffer.TAG], acceptedNs, feedNs);
    }
  }

  /** Counts the events that enter or leave the {@link RefusedEvents} of the lanes. */
  void countRefusedEvents(int count) {
    refusedCount += count;
    router.addBufferedEvents(count);
  }

  /** Without space, backfill waits, and a refused current event returns to its caller. */
  boolean hasSpaceForRefusedEvents() {
    return refusedCount < router.getFreeCount() / 2 && router.hasSpaceForBlockedEvents();
  }

  void reportResult(long tag, EventResult result) {
    reportResult(tag, result, ResultListener.NO_PARTITION);
  }

  void reportResult(long tag, EventResult result, int partitionId) {
    pendingCount--;
    if (result.isRetryable()) {
      refusalNs = router.loop.getNowNs();
    }
    if (result == EventResult.SAVED_NOT_SHOWN) {
      listener.onNotShown(tag);
    }
    listener.onResult(tag, result.isSaved() ? EventResult.SAVED : result, partitionId);
  }
}
