package io.tieline.protocol.ingest;

import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a router has for one partition. Batches go to one node at a time, current ones
 * first and otherwise in the order of their creation, also when they are resent.
 */
final class PartitionQueue {
  /** Receives the owner's answers about a feed. */
  interface TokenListener {
    void onToken(PartitionQueue queue, FeedPresence presence, long token);

    /** Precedes {@link #onToken}; see {@link IngestMessage#FEED_MOVES}. */
    default void onMove(PartitionQueue queue, List<Integer> destinationIds) {}
  }

  private static final int MAX_IN_FLIGHT_BATCHES = 1024;

  private static final int MAX_HEALTHY_BUFFERED_EVENTS = 5 * EventBatchCodec.MAX_EVENT_COUNT;
  private static final int MAX_HEALTHY_BUFFERED_BACKFILL_EVENTS =
      8 * SendWindow.MAX_BACKFILL_BATCH_EVENTS;

  private static final long MAX_CURRENT_PAUSE_NS = 160_000_000L;
  private static final long MAX_BACKFILL_PAUSE_NS = 320_000_000L;

  private static final long MAX_BACKFILL_DELAY_NS = 300_000_000L;

  /** How long the search for an owner continues after the last use. */
  private static final long ACTIVE_NS = 2_000_000_000L;

  /**
   * A confirmation that was sent earlier than this is not resent. Later ones may have reached the
   * former owner through other routers, and a new owner would take the old one for the feed's lag.
   */
  private static final long MAX_CONFIRMATION_RESEND_AGE_NS = 300_000_000L;

  private static final long MOVE_HINT_RETENTION_NS = 3_000_000_000L;

  private record SentConfirmation(long token, long sendTimeNs) {}

  private static final EventResult[] RESULTS = EventResult.values();
  private static final byte[] ALL_SAVED = {(byte) EventResult.SAVED.ordinal()};
  private static final byte[] ALL_MOVED = {(byte) EventResult.MOVED.ordinal()};

  final int partitionId;
  final int queueIndex;
  final OwnerRoute route;
  final SendWindow window;
  final PartitionEdits edits = new PartitionEdits();
  private final IngestRouter router;
  private final RefusalBackoff currentBackoff;
  private final RefusalBackoff backfillBackoff;
  private final List<Lane> openLanes = new ArrayList<>();
  private final PriorityQueue<Batch> waitingBatches = new PriorityQueue<>();
  private final Map<Long, Batch> sentBatches = new LinkedHashMap<>();
  private final Map<String, Long> unsentConfirmations = new LinkedHashMap<>();

  /** Sent again if the next answer comes from a new owner, whose token they may well hold. */
  private final Map<String, SentConfirmation> sentConfirmations = new LinkedHashMap<>();

  /** By partition id, when an {@link IngestMessage#FEED_MOVES} of any feed last named it. */
  private final Map<Integer, Long> moveHintTimesNs = new LinkedHashMap<>();

  private final Set<String> unsentClosures = new LinkedHashSet<>();
  private final Set<String> unsentQueries = new LinkedHashSet<>();
  private final Map<String, Set<TokenListener>> tokenListeners = new HashMap<>();

  /**
   * Whether an unconfirmed route to this partition keeps a feed from confirming to another site.
   */
  boolean holdsBackOtherSite;

  private int bufferedCount;
  private int bufferedBackfillCount;
  private long nextBatchNumber;
  private long nextPosition;
  private long activeUntilNs;
  private long nextSealNs;

  /** The feed that the queries of a search name. */
  private String searchFeed = "";

  /** Whether the router has this queue in its list of queues to flush. */
  boolean listed;

  PartitionQueue(IngestRouter router, int partitionId, int queueIndex) {
    this.router = router;
    this.partitionId = partitionId;
    this.queueIndex = queueIndex;
    window = new SendWindow(router.loop);
    currentBackoff = new RefusalBackoff(router.loop, MAX_CURRENT_PAUSE_NS);
    backfillBackoff = new RefusalBackoff(router.loop, MAX_BACKFILL_PAUSE_NS);
    route = new OwnerRoute(router, partitionId);
  }

  /**
   * Returns whether one more event fits. A queue may hold as many events as the router has free (a
   * dynamic threshold), and a stalled one takes none of the router's reserve.
   */
  boolean hasSpace(boolean backfill) {
    if (!router.hasSpaceForBlockedEvents() && route.isStalled()) {
      return false;
    }
    int freeCount = router.getFreeCount();
    if (backfill) {
      return bufferedCount < freeCount / 2
          && (bufferedBackfillCount < MAX_HEALTHY_BUFFERED_BACKFILL_EVENTS || route.isStalled());
    }
    return bufferedCount < freeCount
        && (bufferedCount < MAX_HEALTHY_BUFFERED_EVENTS || route.isStalled());
  }

  /** Returns the number of events that wait for a stalled owner. */
  int countBlockedEvents() {
    return route.isStalled() ? bufferedCount : 0;
  }

  /** Refuses the batch that would be sent last. The queue must have events. */
  void evictLastBatch() {
    sealBatches();
    Batch last =
        Stream.concat(waitingBatches.stream(), sentBatches.values().stream())
            .max(Batch::compareTo)
            .orElseThrow();
    last.lane().evictBatch(last);
  }

  void addBufferedEvents(int count, boolean backfill) {
    bufferedCount += count;
    bufferedBackfillCount += backfill ? count : 0;
    router.addBufferedEvents(count);
  }

  long createBatchNumber() {
    return nextBatchNumber++;
  }

  /** Returns the {@link Batch#position} for {@code eventCount} new events. */
  long reservePositions(int eventCount) {
    nextPosition += eventCount;
    return nextPosition - eventCount;
  }

  void addOpenLane(Lane lane) {
    lane.listed = true;
    openLanes.add(lane);
    activateQueue();
  }

  void addBatch(Batch batch) {
    waitingBatches.add(batch);
  }

  void removeBatch(Batch batch) {
    waitingBatches.remove(batch);
    sentBatches.remove(batch.number());
    addBufferedEvents(-batch.getCount(), batch.isBackfill());
  }

  /**
   * While the owner is silent or unknown, looks for waiting events whose source has moved. An owner
   * that is only slow reports those itself, and the look-ups would sustain its overload. They start
   * anyway once it has stalled a feed's confirmation in another site.
   */
  void verifyRoutes(boolean routesChanged) {
    holdsBackOtherSite &= route.isStalled();
    boolean needsLookups = holdsBackOtherSite || !route.hasResponsiveOwner();
    if (bufferedCount > 0
        && route.isSearching()
        && (routesChanged || (needsLookups && route.tryStartVerification(bufferedCount)))) {
      Set<Lane> lanes = new LinkedHashSet<>();
      sentBatches.values().forEach(batch -> lanes.add(batch.lane()));
      waitingBatches.forEach(batch -> lanes.add(batch.lane()));
      lanes.addAll(openLanes);
      lanes.forEach(Lane::verifyRoutes);
    }
  }

  void removeLane(Lane lane, boolean hasBatches) {
    if (lane.listed) {
      openLanes.remove(lane);
    }
    if (hasBatches) {
      waitingBatches.removeIf(batch -> batch.lane() == lane);
      sentBatches.values().removeIf(batch -> batch.lane() == lane);
    }
  }

  /** Returns the partitions to which sources of this one have recently been moving. */
  List<PartitionQueue> listMoveDestinations() {
    long minTimeNs = router.loop.getNowNs() - MOVE_HINT_RETENTION_NS;
    moveHintTimesNs.values().removeIf(timeNs -> timeNs < minTimeNs);
    ClusterMap map = router.directory.getMap();
    return moveHintTimesNs.keySet().stream()
        .filter(id -> map != null && map.findPartition(id) != null)
        .map(router::getQueue)
        .toList();
  }

  /** Asks the owner for a token. The query is not repeated if it is lost. */
  void requestToken(String feed, TokenListener listener) {
    addTokenListener(feed, listener);
    unsentQueries.add(feed);
    activateQueue();
  }

  /** Passes the owner's next answer about the feed to {@code listener}, without asking for one. */
  void addTokenListener(String feed, TokenListener listener) {
    tokenListeners.computeIfAbsent(feed, key -> new LinkedHashSet<>()).add(listener);
  }

  void removeTokenListener(String feed, TokenListener listener) {
    Set<TokenListener> listeners = tokenListeners.get(feed);
    if (listeners != null && listeners.remove(listener) && listeners.isEmpty()) {
      tokenListeners.remove(feed);
      unsentQueries.remove(feed);
      unsentClosures.remove(feed);
    }
  }

  void confirmFeed(String feed, long token) {
    unsentConfirmations.put(feed, token);
    activeUntilNs = router.loop.getNowNs() + ACTIVE_NS;
    router.scheduleFlush(this);
  }

  /** Confirms the feed's frozen sources too. No event from before the token may wait anywhere. */
  void confirmTransitFeed(String feed, long token) {
    if (!router.hasObsoleteOrigin(this)) {
      confirmFeed(FeedToken.TRANSIT_FEED_PREFIX + feed, token);
    }
  }

  /** Asks the owner to remove an unnamed feed. The request is not repeated if it is lost. */
  void closeFeed(String feed) {
    unsentClosures.add(feed);
    activateQueue();
  }

  private void activateQueue() {
    route.expectAnswer();
    activeUntilNs = router.loop.getNowNs() + ACTIVE_NS;
    router.scheduleFlush(this);
  }

  /** Returns whether {@link #sendMessages} may have anything to do. */
  boolean hasWork() {
    return !waitingBatches.isEmpty()
        || !openLanes.isEmpty()
        || !unsentQueries.isEmpty()
        || !unsentConfirmations.isEmpty()
        || !unsentClosures.isEmpty()
        || route.needsSearch();
  }

  /** Returns whether batches of either kind are queued up for an owner that answers. */
  boolean isBackfillCongested() {
    return (!route.isStalled() || route.hasResponsiveOwner())
        && (isDelayed(waitingBatches.peek())
            || (!sentBatches.isEmpty() && isDelayed(sentBatches.values().iterator().next())));
  }

  private boolean isDelayed(@Nullable Batch batch) {
    return batch != null && router.loop.getNowNs() - batch.oldestNs() > MAX_BACKFILL_DELAY_NS;
  }

  boolean isActive() {
    return bufferedCount > 0 || router.loop.getNowNs() < activeUntilNs;
  }

  /** Sends what the route and the limits allow. */
  void sendMessages() {
    if (route.isSearching()) {
      searchFeed = tokenListeners.isEmpty() ? "" : Collections.min(tokenListeners.keySet());
    }
    if (!route.searchOwner(searchFeed) && route.isStalled()) {
      sealBatches();
      while (!waitingBatches.isEmpty()) {
        Batch batch = waitingBatches.remove();
        batch.lane().completeBatch(batch, ALL_MOVED, 0, 0);
      }
    }
    NodeChannel channel = route.findOpenChannel();
    if (channel == null) {
      unsentConfirmations.keySet().removeIf(feed -> route.isStalled());
      sentConfirmations.keySet().removeIf(feed -> route.isStalled());
      return;
    }
    sendConfirmations(channel);
    for (String feed : unsentClosures) {
      channel.startMessage(IngestMessage.CLOSE_FEED, partitionId).writeString(feed);
    }
    unsentClosures.clear();
    for (String feed : unsentQueries) {
      channel.sendQuery(partitionId, feed);
    }
    unsentQueries.clear();
    sendBatches(channel);
    sendConfirmations(channel);
  }

  private void sendConfirmations(NodeChannel channel) {
    unsentConfirmations.forEach((feed, token) ->
        channel
            .startMessage(IngestMessage.CONFIRM_FEED, partitionId)
            .writeString(feed)
            .writeLong(token));
    unsentConfirmations.forEach((feed, token) ->
        sentConfirmations.put(feed, new SentConfirmation(token, router.loop.getNowNs())));
    unsentConfirmations.clear();
  }

  private void sendBatches(NodeChannel channel) {
    int sentCount = 0;
    int sentBackfillCount = 0;
    // Index 0 is for current events, and 1 for backfill.
    int[] sentCountsPerSource = new int[2];
    for (Batch batch : sentBatches.values()) {
      sentCountsPerSource[batch.isBackfill() ? 1 : 0] += batch.maxEventsPerSource();
      sentCount += batch.getCount();
      sentBackfillCount += batch.isBackfill() ? batch.getCount() : 0;
    }
    if (!window.allowsRound(sentCount - sentBackfillCount)) {
      return;
    }
    long nowNs = router.loop.getNowNs();
    while (window.allowsBatch(false, sentCount - sentBackfillCount)
        && sentBatches.size() < router.loop.varyConstant(MAX_IN_FLIGHT_BATCHES, 4, 16)
        && currentBackoff.allowsBatch(sentCount - sentBackfillCount)
        && channel.prepareSend()) {
      if (nowNs >= nextSealNs) {
        openLanes.removeIf(Lane::trySealForSending);
        nextSealNs = nowNs + channel.batchIntervalNs;
      } else if (!openLanes.isEmpty()) {
        router.scheduleFlush(this);
      }
      Batch batch = waitingBatches.peek();
      if (batch == null
          || (batch.isBackfill()
              && !(window.allowsBatch(true, sentBackfillCount)
                  && backfillBackoff.allowsBatch(sentBackfillCount)))) {
        return;
      }
      if (!batch.isBackfill()) {
        window.limitEventsPerSource(batch.sources());
      }
      if (window.exceedsLimit(batch)) {
        batch.lane().splitBatch(waitingBatches.remove());
        continue;
      }
      int kindIndex = batch.isBackfill() ? 1 : 0;
      if (!window.allowsSourceEvents(batch, sentCountsPerSource[kindIndex])) {
        return;
      }
      sentCountsPerSource[kindIndex] += batch.maxEventsPerSource();
      waitingBatches.remove();
      window.onSent(nowNs);
      sentBatches.put(batch.number(), batch);
      sentCount += batch.getCount();
      sentBackfillCount += batch.isBackfill() ? batch.getCount() : 0;
      channel
          .startMessage(IngestMessage.BATCH, partitionId)
          .writeVarLong(batch.number())
          .writeString(batch.lane().stream.getFeedKey())
          .writeBoolean(batch.isBackfill())
          .writeLong(batch.checksumSum())
          .writeBytes(batch.bytes());
      sendFeedMessage(channel, batch);
    }
  }

  /** Sends what the feed of {@code batch} has to follow it. */
  private void sendFeedMessage(NodeChannel channel, Batch batch) {
    IngestStream stream = batch.lane().stream;
    long token =
        stream.requestFeed == null
            ? FeedToken.NO_TOKEN
            : stream.requestFeed.findTokenAfterBatch(batch.lane());
    if (token != FeedToken.NO_TOKEN) {
      channel
          .startMessage(IngestMessage.CONFIRM_AFTER_BATCH, partitionId)
          .writeVarLong(batch.number())
          .writeLong(token);
    } else if (stream.streamFeed != null && stream.streamFeed.onBatchSent(this)) {
      channel
          .startMessage(IngestMessage.QUERY_AFTER_BATCH, partitionId)
          .writeVarLong(batch.number());
    }
  }

  private void sealBatches() {
    for (Lane lane : openLanes) {
      lane.listed = false;
      lane.sealBatch();
    }
    openLanes.clear();
  }

  void onMessage(NodeChannel source, IngestMessage type, WireReader input) {
    switch (type) {
      case APPLIED -> onApplied(source, input);
      case REFUSED -> onRefused(source, input.readVarLong(), input.readEnum(RESULTS));
      case DEPARTURES -> edits.onDepartures(Departures.read(input));
      case HANDLES_DIFFER -> onHandlesDiffer(source, input);
      case FEED_CLOSED -> {
        String feed = input.readString();
        router.feedClosers.forEach(closer -> closer.onFeedClosed(this, feed));
      }
      case OWNER ->
          onOwner(
              source, input.readString(), input.readEnum(FeedPresence.VALUES), input.readLong());
      case FEED_MOVES -> {
        Set<TokenListener> listeners = tokenListeners.getOrDefault(input.readString(), Set.of());
        List<Integer> destinationIds = input.readList(WireReader::readVarInt);
        destinationIds.forEach(id -> moveHintTimesNs.put(id, router.loop.getNowNs()));
        List.copyOf(listeners).forEach(listener -> listener.onMove(this, destinationIds));
      }
      case FOUND_SOURCES -> {
        int typeIndex = input.readVarInt();
        RouteVerifier verifier =
            router.routeCache.getSourceTable(typeIndex).getVerifier(router, typeIndex);
        verifier.forwarder.onSourcesFound(partitionId, input);
      }
      case NOT_OWNER -> {
        if (route.onNotOwner(source, input.readString())) {
          if (route.followHint()) {
            resendToNewOwner();
          }
          router.scheduleFlush(this);
        }
      }
      default -> throw new MalformedDataException("a node sent the ingest message " + type);
    }
  }

  private void onApplied(NodeChannel source, WireReader input) {
    long number = input.readVarLong();
    int resultCount = input.readVarInt();
    int offset = input.skipBytes(resultCount);
    Batch batch = sentBatches.get(number);
    for (int index = 0; index < resultCount; index++) {
      if ((input.getArray()[offset + index] & 0xFF) >= RESULTS.length) {
        throw new MalformedDataException("batch " + number + " has an unknown result");
      }
    }
    if (batch != null && resultCount != 0 && resultCount != batch.getCount()) {
      throw new MalformedDataException(
          "batch "
              + number
              + " has "
              + resultCount
              + " results for "
              + batch.getCount()
              + " events");
    }
    if (route.usesChannel(source)) {
      route.recordProgress(bufferedCount > (batch == null ? 0 : batch.getCount()));
    }
    if (batch != null) {
      sentBatches.remove(number);
      window.onApplied(batch.getCount(), bufferedCount, router.loop.getNowNs());
      (batch.isBackfill() ? backfillBackoff : currentBackoff).onApplied();
      if (!waitingBatches.isEmpty() || !openLanes.isEmpty()) {
        router.scheduleFlush(this);
      }
      boolean isFirstBatch = batch.lane().appliedNs == Long.MIN_VALUE;
      batch.lane().appliedNs = router.loop.getNowNs();
      if (resultCount == 0) {
        batch.lane().completeBatch(batch, ALL_SAVED, 0, 0);
      } else {
        batch.lane().completeBatch(batch, input.getArray(), offset, 1);
      }
      if (isFirstBatch) {
        batch.lane().stream.onFirstBatchApplied();
      }
    }
  }

  private void onRefused(NodeChannel source, long number, EventResult reason) {
    Batch batch = route.usesChannel(source) ? sentBatches.remove(number) : null;
    if (batch == null) {
      return;
    }
    if (reason == EventResult.MOVED) {
      batch.lane().completeBatch(batch, ALL_MOVED, 0, 0);
      return;
    }
    waitingBatches.add(batch);
    if (reason != EventResult.OVERLOADED) {
      route.suspendRoute();
      router.scheduleFlush(this);
    } else if (batch.isBackfill()) {
      // The owner is working on other backfill, so the route has not stalled.
      route.recordProgress(true);
      backfillBackoff.onRefused();
    } else {
      currentBackoff.onRefused();
    }
  }

  private void onHandlesDiffer(NodeChannel source, WireReader input) {
    long number = input.readVarLong();
    int[] checksums = new int[input.readIndex(EventBatchCodec.MAX_EVENT_COUNT + 1)];
    Arrays.setAll(checksums, index -> input.readInt());
    Batch batch = route.usesChannel(source) ? sentBatches.get(number) : null;
    if (batch == null) {
      return;
    }
    if (checksums.length != batch.getCount()) {
      throw new MalformedDataException(
          "batch %d has %d checksums for %d events"
              .formatted(number, checksums.length, batch.getCount()));
    }
    sentBatches.remove(number);
    batch.lane().relocateOutdatedHandles(batch, checksums);
    route.recordProgress(bufferedCount > 0);
    router.scheduleFlush(this);
  }

  private void onOwner(NodeChannel source, String feed, FeedPresence presence, long token) {
    edits.onToken(token, router.loop.getNowNs());
    boolean repeatsQueries =
        feed.isEmpty()
            || route.findOpenChannel() != source
            || (route.isSearching() && feed.equals(searchFeed));
    if (route.onOwner(source)) {
      resendToNewOwner();
    }
    if (!route.usesChannel(source)) {
      return;
    }
    sentConfirmations.clear();
    if (bufferedCount == 0) {
      route.recordProgress(false);
    }
    Set<TokenListener> listeners = tokenListeners.remove(feed);
    if (repeatsQueries) {
      unsentQueries.addAll(tokenListeners.keySet().stream().sorted().toList());
      router.scheduleFlush(this);
    }
    if (listeners != null) {
      listeners.forEach(listener -> listener.onToken(this, presence, token));
    }
  }

  private void resendToNewOwner() {
    window.onNewOwner();
    currentBackoff.reset();
    requeueBatches();
    long minSendTimeNs = router.loop.getNowNs() - MAX_CONFIRMATION_RESEND_AGE_NS;
    sentConfirmations.values().removeIf(sent -> sent.sendTimeNs() < minSendTimeNs);
    sentConfirmations.forEach((feed, sent) -> unsentConfirmations.putIfAbsent(feed, sent.token()));
  }

  void onChannelClosed(NodeChannel channel) {
    if (route.usesChannel(channel)) {
      route.suspendRoute();
      if (channel.hasTimedOut()) {
        window.onTimeout();
      }
      requeueBatches();
      if (isActive()) {
        router.scheduleFlush(this);
      }
    }
  }

  private void requeueBatches() {
    waitingBatches.addAll(sentBatches.values());
    sentBatches.clear();
  }
}
