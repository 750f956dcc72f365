package io.tieline.protocol.ingest;

import io.tieline.api.ActorSchema;
import io.tieline.api.EventSchema;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.Directory;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.HeapShare;
import io.tieline.runtime.MemoryBudget;
import io.tieline.runtime.Timer;
import io.tieline.runtime.wire.MalformedDataException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Delivers events to the owners of their sources. It serves the Java client, a node's HTTP layer
 * and the simulator, and belongs to one event loop.
 *
 * <p>An event passes through an {@link IngestStream}, which looks its source up in the {@link
 * SourceTable} or asks the {@link SourceLocator}; a {@link Lane}, which encodes it into a {@link
 * Batch}; its partition's {@link PartitionQueue}, which follows the {@link OwnerRoute}; and a
 * {@link NodeChannel}. Sending happens in rounds that are one linger apart, with one frame per
 * node. Resending is always safe, because owners detect duplicates.
 */
public final class IngestRouter {
  private static final long MAX_LINGER_NS = 50_000_000L;
  private static final long ROUND_LEAD_NS = 1_500_000L;
  private static final long ACTIVE_TICK_NS = 25_000_000L;
  private static final long IDLE_TICK_NS = 1_000_000_000L;
  private static final long MAX_LOOKUP_PAUSE_NS = 3_000_000_000L;

  /** The change in the number of buffered events after which the budgets are updated. */
  private static final int BUDGET_UPDATE_EVENT_COUNT = 1024;

  /** The memory of a buffered event whose source is being located. */
  private static final int LOCATING_EVENT_BYTES = 200;

  /** Events that no owner takes at present are refused unless 1/4 of the buffer is free. */
  private static final int ADMISSION_RESERVE_DIVISOR = 4;

  /** Those of stalled partitions are evicted until 1/8 of the buffer is free. */
  private static final int EVICTION_RESERVE_DIVISOR = 8;

  /** The look-ups of closed streams continue for 1/4 as many ids as the buffer has events. */
  private static final int ABANDONED_ID_DIVISOR = 4;

  private static final PartitionQueue.TokenListener TOKEN_DISCARDER =
      (queue, presence, token) -> {};

  final EventLoop loop;
  final Directory directory;
  final BatchBuilder.Pool builders;
  final RouteCache routeCache;
  final List<FeedCloser> feedClosers = new ArrayList<>();

  /** The start times of the look-ups that have outlived their request without any answer. */
  final Map<Object, Long> overdueLookups = new LinkedHashMap<>();

  final DiscoverySchedule discoverySchedule = new DiscoverySchedule();
  final FeedSearches feedSearches = new FeedSearches();
  final RollbackDetector rollbackDetector = new RollbackDetector();
  private final RouterOptions options;
  private final Timer flushTimer;
  private final Timer tickTimer;

  private final @Nullable MemoryBudget bufferBudget;
  private final Map<Integer, UnknownSources> unknownSources = new HashMap<>();
  private final List<PartitionQueue> queues = new ArrayList<>();
  private final Map<Integer, PartitionQueue> queuesByPartition = new HashMap<>();
  private final Map<NodeInfo, NodeChannel> channels = new LinkedHashMap<>();
  private final Map<String, Feed> feeds = new LinkedHashMap<>();
  private final ArrayDeque<Runnable> roundTasks = new ArrayDeque<>();
  private final ArrayDeque<PartitionQueue> unflushedQueues = new ArrayDeque<>();
  private final List<NodeChannel> unflushedChannels = new ArrayList<>();
  private int bufferedCount;
  private int chargedCount;
  private int abandonedIdCount;
  private int maxBufferedCount;
  private long nextFlushNs;
  private volatile Set<Integer> congestedPartitionIds = Set.of();

  /** Creates a router with the default options, and a smaller buffer if the heap requires that. */
  public IngestRouter(EventLoop loop, Directory directory) {
    this(
        loop,
        directory,
        new RouterOptions(
            HeapShare.ROUTER_BUFFER.computeCount(
                loop.getMaxHeapBytes(),
                LOCATING_EVENT_BYTES,
                RouterOptions.DEFAULT.maxBufferedEvents()),
            RouterOptions.DEFAULT.minLingerNs(),
            RouterOptions.DEFAULT.framesPerSecond()),
        loop.getHeapBudget().createBudget(HeapShare.ROUTER_BUFFER, 0));
  }

  public IngestRouter(EventLoop loop, Directory directory, RouterOptions options) {
    this(loop, directory, options, null);
  }

  private IngestRouter(
      EventLoop loop,
      Directory directory,
      RouterOptions options,
      @Nullable MemoryBudget bufferBudget) {
    this.loop = loop;
    this.directory = directory;
    this.options = options;
    this.bufferBudget = bufferBudget;
    maxBufferedCount = options.maxBufferedEvents();
    routeCache = new RouteCache(loop);
    builders = new BatchBuilder.Pool(loop.getMaxHeapBytes());
    flushTimer = loop.createTimer(this::flushRound);
    tickTimer = loop.createTimer(this::runTick);
  }

  /**
   * Opens a stream that retries without a deadline. The directory must have a map. While a current
   * stream of a feed is open, the router confirms that feed.
   *
   * @param feed a name, {@link FeedToken#UNNAMED_FEED}, or empty for none
   * @param backfill whether the events yield to current ones and do not hold back the feed
   */
  public IngestStream openStream(
      int typeIndex, String feed, boolean backfill, ResultListener listener) {
    checkFeed(feed);
    boolean unnamed = feed.equals(FeedToken.UNNAMED_FEED);
    String name = feed;
    if (unnamed) {
      name = backfill ? "" : feed + HexFormat.of().toHexDigits(loop.getRandom().nextLong());
    }
    IngestStream stream = new IngestStream(this, typeIndex, name, backfill, listener);
    // All streams of a type share their source numbers, whenever each was opened.
    stream.sources.pinSources();
    if (!name.isEmpty() && !backfill) {
      stream.streamFeed = feeds.computeIfAbsent(name, key -> new Feed(this, key, unnamed));
      stream.streamFeed.streams.add(stream);
      scheduleTick(ACTIVE_TICK_NS);
    }
    return stream;
  }

  /**
   * Sends a request's events and calls {@code callback} later, within the request's timeout plus
   * {@link RequestFeed#getReplyDelayNs}. The directory must have a map.
   */
  public void submit(IngestRequest request, Consumer<IngestReply> callback) {
    checkFeed(request.feed());
    updateBudgets();
    new PendingRequest(this, getMap(), request, callback).scheduleStep();
  }

  /**
   * Asks a partition's owner about a client's feed, and returns the action that cancels the query.
   * It is not repeated if it is lost.
   */
  public Runnable relayQuery(int partitionId, String feedKey, Consumer<FeedPresence> callback) {
    ClusterMap map = directory.getMap();
    if (map == null || map.findPartition(partitionId) == null) {
      return () -> {};
    }
    PartitionQueue queue = getQueue(partitionId);
    PartitionQueue.TokenListener listener =
        (replyingQueue, presence, token) -> callback.accept(presence);
    queue.requestToken(feedKey, listener);
    return () -> queue.removeTokenListener(feedKey, listener);
  }

  /** Returns a channel to a responsive owner in the client's site, if there is one. */
  @Nullable NodeChannel selectRelay() {
    ClusterMap map = getMap();
    List<PartitionQueue> candidates =
        queues.stream()
            .filter(queue ->
                map.findPartition(queue.partitionId) != null
                    && map.getHomeSite(queue.partitionId).name().equals(directory.getSiteName())
                    && !queue.route.isSearching())
            .toList();
    // The connection of an idle queue may have been closed.
    List<PartitionQueue> active = candidates.stream().filter(PartitionQueue::isActive).toList();
    List<PartitionQueue> relays = active.isEmpty() ? candidates : active;
    return relays.isEmpty()
        ? null
        : relays.get(loop.getRandom().nextInt(relays.size())).route.findOpenChannel();
  }

  void onRelayedPresence(int partitionId, String feedKey, FeedPresence presence) {
    Feed feed = feeds.get(FeedKey.extractName(feedKey));
    if (feed != null) {
      feed.onRelayedPresence(partitionId, presence);
    }
  }

  /** Runs {@code task} just before the next round of frames; the events that it offers join it. */
  public void runBeforeRound(Runnable task) {
    roundTasks.add(task);
    flushTimer.scheduleBy(nextFlushNs);
  }

  /** Returns whether an owner that is not stalled has yet to retire a closed, unnamed feed. */
  public boolean isClosingFeeds() {
    return feedClosers.stream().anyMatch(FeedCloser::expectsAnswer);
  }

  /**
   * Returns whether further backfill would probably wait until its deadline, at one of the
   * partitions of its feed's {@code token}, or without those at any. Any thread may call this.
   */
  public boolean isBackfillCongested(@Nullable FeedToken token) {
    return token == null || token.ownerTokens().isEmpty()
        ? !congestedPartitionIds.isEmpty()
        : !Collections.disjoint(congestedPartitionIds, token.ownerTokens().keySet());
  }

  /** Returns the number of events that have no result yet. */
  public int getBufferedCount() {
    return bufferedCount;
  }

  /** Returns the key of this router's instance of the feed {@code name}, or an empty string. */
  String findFeedKey(String name) {
    Feed feed = feeds.get(name);
    return feed == null ? "" : feed.key;
  }

  private static void checkFeed(String feed) {
    if (!feed.isEmpty()) {
      FeedToken.checkFeedName(feed);
    }
  }

  ClusterMap getMap() {
    ClusterMap map = directory.getMap();
    if (map == null) {
      throw new IllegalStateException("the cluster map has not arrived yet");
    }
    return map;
  }

  private void flushRound() {
    nextFlushNs = loop.getNowNs() + options.minLingerNs();
    for (int remaining = roundTasks.size(); remaining > 0; remaining--) {
      roundTasks.remove().run();
    }
    for (int remaining = unflushedQueues.size(); remaining > 0; remaining--) {
      PartitionQueue queue = unflushedQueues.remove();
      queue.listed = false;
      queue.sendMessages();
    }
    long budgetNs = unflushedChannels.size() * 1_000_000_000L / options.framesPerSecond();
    long lingerNs = Math.max(options.minLingerNs(), Math.min(MAX_LINGER_NS, budgetNs));
    nextFlushNs =
        unflushedChannels.isEmpty() && roundTasks.isEmpty() && unflushedQueues.isEmpty()
            ? 0
            : computeFlushTimeNs(lingerNs);
    unflushedChannels.forEach(NodeChannel::flushFrame);
    unflushedChannels.clear();
    flushTimer.cancel();
    if (!roundTasks.isEmpty() || !unflushedQueues.isEmpty()) {
      flushTimer.scheduleBy(nextFlushNs);
    }
    scheduleTick(ACTIVE_TICK_NS);
  }

  /**
   * Rounds the end of a linger to the nearest half period of the owners' rounds, less a lead. With
   * synchronized clocks, a frame then arrives just before each round; nothing else depends on them.
   */
  private long computeFlushTimeNs(long lingerNs) {
    long endNs = loop.getNowNs() + lingerNs;
    long stepNs = EventLoop.ROUND_PERIOD_NS / 2;
    return lingerNs < stepNs
        ? endNs
        : (endNs + ROUND_LEAD_NS + stepNs / 2) / stepNs * stepNs - ROUND_LEAD_NS;
  }

  private void runTick() {
    List.copyOf(feeds.values()).forEach(Feed::advanceTokens);
    feedSearches.removeExpiredSearches(loop.getNowNs());
    channels.values().removeIf(this::releaseIfUnused);
    updateBudgets();
    restoreReserve();
    boolean active = !feeds.isEmpty();
    Set<Integer> congestedIds = new HashSet<>();
    for (PartitionQueue queue : queues) {
      if (queue.isActive()) {
        queue.verifyRoutes(false);
        if (queue.isBackfillCongested()) {
          congestedIds.add(queue.partitionId);
        }
        if (queue.hasWork()) {
          scheduleFlush(queue);
        }
        active = true;
      }
    }
    congestedPartitionIds = congestedIds;
    if (active || !channels.isEmpty()) {
      scheduleTick(active ? ACTIVE_TICK_NS : IDLE_TICK_NS);
    }
  }

  /**
   * A partition takes events before it is known to be stalled, so admission cannot keep a reserve.
   */
  private void restoreReserve() {
    while (getFreeCount() < maxBufferedCount / EVICTION_RESERVE_DIVISOR) {
      PartitionQueue largest =
          queues.stream()
              .max(Comparator.comparingInt(PartitionQueue::countBlockedEvents))
              .orElse(null);
      if (largest == null || largest.countBlockedEvents() == 0) {
        return;
      }
      largest.evictLastBatch();
    }
  }

  /** Returns whether the buffer accepts an event that no owner takes at present. */
  boolean hasSpaceForBlockedEvents() {
    return getFreeCount() > maxBufferedCount / ADMISSION_RESERVE_DIVISOR;
  }

  private boolean releaseIfUnused(NodeChannel channel) {
    if (!channel.checkTimeouts()) {
      return false;
    }
    channel.close();
    return queues.stream().noneMatch(queue -> queue.route.usesChannel(channel));
  }

  private void scheduleTick(long periodNs) {
    tickTimer.scheduleBy(loop.getNowNs() + periodNs - loop.getNowNs() % periodNs);
  }

  void scheduleFlush(PartitionQueue queue) {
    if (!queue.listed) {
      queue.listed = true;
      unflushedQueues.add(queue);
      flushTimer.scheduleBy(nextFlushNs);
    }
  }

  void addUnflushedChannel(NodeChannel channel) {
    if (unflushedChannels.lastIndexOf(channel) < 0) {
      unflushedChannels.add(channel);
    }
  }

  void onChannelOpened() {
    for (PartitionQueue queue : queues) {
      if (queue.isActive()) {
        queue.route.resetQueryDelay();
        scheduleFlush(queue);
      }
    }
  }

  void onChannelClosed(NodeChannel channel) {
    queues.forEach(queue -> queue.onChannelClosed(channel));
  }

  void onStreamClosed(IngestStream stream) {
    Feed feed = stream.streamFeed;
    if (feed != null && feed.streams.remove(stream)) {
      feed.discardTokens();
      if (feed.streams.isEmpty()) {
        feed.close(stream);
        feeds.remove(feed.name);
      }
    }
  }

  /** Returns whether no feed may be confirmed to {@code queue}; see {@link RollbackDetector}. */
  boolean hasObsoleteOrigin(PartitionQueue queue) {
    int originId = rollbackDetector.findObsoleteOrigin(queue.partitionId, loop.getNowNs());
    if (originId == RollbackDetector.NO_ORIGIN) {
      return false;
    }
    if (rollbackDetector.needsRecheck(queue.partitionId, loop.getNowNs())) {
      // The answer is preceded by the origin's edit versions, if they have changed.
      getQueue(originId).requestToken("", TOKEN_DISCARDER);
    }
    return true;
  }

  int getMaxBufferedCount() {
    return maxBufferedCount;
  }

  int getFreeCount() {
    return maxBufferedCount - bufferedCount;
  }

  void addBufferedEvents(int count) {
    bufferedCount += count;
    if (Math.abs(bufferedCount - chargedCount) >= BUDGET_UPDATE_EVENT_COUNT) {
      updateBudgets();
    }
  }

  /** Returns whether the look-up of {@code idCount} ids may outlive its stream, and counts them. */
  boolean tryReserveAbandonedIds(int idCount) {
    if (abandonedIdCount + idCount > options.maxBufferedEvents() / ABANDONED_ID_DIVISOR) {
      return false;
    }
    abandonedIdCount += idCount;
    return true;
  }

  /**
   * Returns whether new look-ups must wait. A resent request would otherwise queue its ids again
   * behind their first look-up, and keep the site too slow to answer either in time.
   */
  boolean hasOverdueLookups() {
    Iterator<Long> startsNs = overdueLookups.values().iterator();
    while (startsNs.hasNext() && loop.getNowNs() - startsNs.next() > MAX_LOOKUP_PAUSE_NS) {
      startsNs.remove();
    }
    return !overdueLookups.isEmpty();
  }

  void releaseAbandonedIds(int idCount) {
    abandonedIdCount -= idCount;
  }

  private void updateBudgets() {
    chargedCount = bufferedCount;
    routeCache.updateBudget();
    if (bufferBudget != null) {
      bufferBudget.setUsedBytes((long) LOCATING_EVENT_BYTES * bufferedCount);
      maxBufferedCount =
          (int)
              Math.min(
                  options.maxBufferedEvents(), bufferBudget.getLimitBytes() / LOCATING_EVENT_BYTES);
    }
  }

  int countFields(int typeIndex) {
    ActorSchema schema = getMap().getSettings().schemas().get(typeIndex);
    EventSchema events = schema.events();
    if (events == null) {
      throw new IllegalArgumentException("type " + schema.name() + " accepts no events");
    }
    return events.fields().size();
  }

  /** Moves the events that wait for a stalled partition to the new routes of their sources. */
  void onRoutesChanged() {
    queues.forEach(queue -> queue.verifyRoutes(true));
  }

  UnknownSources getUnknownSources(int typeIndex) {
    return unknownSources.computeIfAbsent(typeIndex, key -> new UnknownSources(loop));
  }

  NodeChannel getChannel(NodeInfo node) {
    return channels.computeIfAbsent(node, key -> new NodeChannel(this, key));
  }

  PartitionQueue getQueue(int partitionId) {
    PartitionQueue queue = queuesByPartition.get(partitionId);
    if (queue == null) {
      queue = new PartitionQueue(this, partitionId, queues.size());
      queues.add(queue);
      queuesByPartition.put(partitionId, queue);
    }
    return queue;
  }

  PartitionQueue getRepliedQueue(int partitionId) {
    PartitionQueue queue = queuesByPartition.get(partitionId);
    if (queue == null) {
      throw new MalformedDataException("reply for partition " + partitionId + " without a request");
    }
    return queue;
  }

  PartitionQueue getQueueByIndex(int queueIndex) {
    return queues.get(queueIndex);
  }

  int getQueueCount() {
    return queues.size();
  }

  List<PartitionQueue> listQueues(ClusterMap map) {
    return map.getSites().stream()
        .flatMap(site -> site.partitions().stream())
        .map(partition -> getQueue(partition.id()))
        .toList();
  }
}
