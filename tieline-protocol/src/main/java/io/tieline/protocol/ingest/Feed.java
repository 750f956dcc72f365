package io.tieline.protocol.ingest;

import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.PartitionInfo;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Confirms a feed instance to the owners of its partitions, on behalf of a router's current
 * streams.
 *
 * <p>Each owner is asked for a token every 100 ms. A token that arrived at time {@code r} is echoed
 * after two steps. First every stream's watermark passes {@code r}, so all that the gateway had by
 * then is in the router; that moment is the token's barrier. Then every event for the partition
 * from before the barrier gets its result. A gateway that is cut off or behind cannot finish these
 * steps.
 *
 * <p>A frame costs an owner more than its content. While batches go to a partition at that interval
 * or faster, the confirmation and the query therefore share their frames, and the token shares that
 * of the reply.
 *
 * <p>The feed drops a partition that has none of its sources, until it writes there or its {@link
 * FeedDiscovery} finds some.
 */
final class Feed implements PartitionQueue.TokenListener {
  private static final long TOKEN_INTERVAL_NS = 100_000_000L;

  /** A message is sent this much earlier or later if it can then share the frame of a batch. */
  private static final long BATCH_TOLERANCE_NS = 30_000_000L;

  private static final long MAX_BATCH_INTERVAL_NS = TOKEN_INTERVAL_NS + BATCH_TOLERANCE_NS;
  private static final long RECENT_WRITE_NS = 2_000_000_000L;
  private static final int MAX_TOKEN_COUNT = 32;

  private static final class Token {
    final long value;
    final long receivedNs;
    long barrierNs = Long.MAX_VALUE;

    Token(long value, long receivedNs) {
      this.value = value;
      this.receivedNs = receivedNs;
    }
  }

  /** The unconfirmed tokens of one partition, and the times of the messages to it. */
  private static final class PartitionTokens {
    final ArrayDeque<Token> pending = new ArrayDeque<>();

    /** The tokens that came with {@link IngestMessage#FEED_MOVES}, for the transit feed. */
    final ArrayDeque<Token> pendingInTransit = new ArrayDeque<>(0);

    boolean moving;
    long lastBatchNs = Long.MIN_VALUE;
    long lastConfirmationNs = Long.MIN_VALUE;

    /** When the next query is due; {@link Long#MIN_VALUE} unless the last one followed a batch. */
    long nextQueryNs = Long.MIN_VALUE;
  }

  final List<IngestStream> streams = new ArrayList<>();
  final String name;

  /** The {@link FeedKey} of the present instance. */
  String key;

  /** Whether a stream of the present instance has dropped or missed events. */
  boolean hasDroppedEvents;

  private final IngestRouter router;
  private final boolean unnamed;
  private final Map<PartitionQueue, PartitionTokens> tokens = new LinkedHashMap<>();
  private @Nullable ClusterMap checkedMap;
  private final FeedDiscovery discovery;
  private long nextRequestNs;

  Feed(IngestRouter router, String name, boolean unnamed) {
    this.router = router;
    this.name = name;
    this.unnamed = unnamed;
    discovery = new FeedDiscovery(router, id -> addPartition(router.getQueue(id)));
    key = createKey();
    ClusterMap map = router.directory.getMap();
    if (unnamed && map != null) {
      // No partition has a feed whose name is new.
      discovery.updateTopologies(map);
    }
  }

  Set<PartitionQueue> getQueues() {
    return tokens.keySet();
  }

  private String createKey() {
    return FeedKey.createKey(name, FeedKey.createInstanceId(router.loop.getRandom()));
  }

  /** Leaves the present instance lost, because its confirmation would cover the dropped events. */
  private void restartIfEventsWereDropped() {
    if (hasDroppedEvents) {
      hasDroppedEvents = false;
      tokens.keySet().forEach(queue -> queue.removeTokenListener(key, this));
      discardTokens();
      key = createKey();
      router
          .loop
          .getLog()
          .logWarning(
              "the feed '"
                  + name
                  + "' may have missed events, or a writer closed with unacknowledged ones; its sources are held until they report again");
    }
  }

  /** Requests and echoes the tokens that are due. */
  void advanceTokens() {
    restartIfEventsWereDropped();
    long nowNs = router.loop.getNowNs();
    boolean startsInterval = nowNs >= nextRequestNs;
    if (startsInterval) {
      nextRequestNs = nowNs + TOKEN_INTERVAL_NS - nowNs % TOKEN_INTERVAL_NS;
      updatePartitions(nowNs);
    }
    long watermarkNs = Long.MAX_VALUE;
    for (IngestStream stream : streams) {
      watermarkNs = Math.min(watermarkNs, stream.getWatermarkNs());
    }
    for (Map.Entry<PartitionQueue, PartitionTokens> entry : tokens.entrySet()) {
      PartitionQueue queue = entry.getKey();
      PartitionTokens partition = entry.getValue();
      boolean expectsBatch =
          nowNs < partition.nextQueryNs + BATCH_TOLERANCE_NS && !queue.route.isSearching();
      if (!expectsBatch && (startsInterval || partition.nextQueryNs != Long.MIN_VALUE)) {
        partition.nextQueryNs = Long.MIN_VALUE;
        queue.requestToken(key, this);
      }
      for (Token token : partition.pending) {
        if (token.barrierNs == Long.MAX_VALUE
            && watermarkNs > token.receivedNs
            && precedesSiteWatermarks(token, PartitionInfo.getSiteIndex(queue.partitionId))) {
          token.barrierNs = nowNs;
        }
      }
      if (!expectsBatch || nowNs >= partition.lastConfirmationNs + MAX_BATCH_INTERVAL_NS) {
        confirmTokens(queue, partition);
      }
      confirmTransitTokens(queue, partition.pendingInTransit);
    }
  }

  private boolean precedesSiteWatermarks(Token token, int siteIndex) {
    for (IngestStream stream : streams) {
      if (stream.getSiteWatermarkNs(siteIndex) <= token.receivedNs) {
        return false;
      }
    }
    return true;
  }

  /**
   * Confirms what can follow the current batch that {@code queue} has just sent, and returns
   * whether to ask for a token with that batch.
   */
  boolean onBatchSent(PartitionQueue queue) {
    PartitionTokens partition = tokens.get(queue);
    if (partition == null || hasDroppedEvents) {
      return false;
    }
    long nowNs = router.loop.getNowNs();
    boolean frequent = nowNs < partition.lastBatchNs + MAX_BATCH_INTERVAL_NS;
    partition.lastBatchNs = nowNs;
    confirmTokens(queue, partition);
    if (!frequent
        || queue.route.isSearching()
        || nowNs + BATCH_TOLERANCE_NS < partition.nextQueryNs) {
      return false;
    }
    partition.nextQueryNs = Math.max(partition.nextQueryNs, nowNs) + TOKEN_INTERVAL_NS;
    queue.addTokenListener(key, this);
    return true;
  }

  /** Requests a token ahead of the first batch, so that its acknowledgement can be confirmed. */
  void onLaneOpened(PartitionQueue queue) {
    addPartition(queue);
    queue.requestToken(key, this);
  }

  private void addPartition(PartitionQueue queue) {
    tokens.computeIfAbsent(queue, unused -> new PartitionTokens());
  }

  private void updatePartitions(long nowNs) {
    ClusterMap map = router.directory.getMap();
    if (map != null && map != checkedMap) {
      checkedMap = map;
      List<Integer> candidateIds = discovery.updateTopologies(map);
      if (!candidateIds.isEmpty()) {
        tokens.keySet().removeIf(queue -> map.findPartition(queue.partitionId) == null);
        discovery.startDiscovery(map, candidateIds);
      }
    }
    discovery.runStep(key);
    for (IngestStream stream : streams) {
      for (Lane lane : stream.getLanes()) {
        if (lane.appliedNs > nowNs - RECENT_WRITE_NS) {
          addPartition(lane.queue);
        }
      }
    }
  }

  void onRelayedPresence(int partitionId, FeedPresence presence) {
    if (discovery.onRelayedAnswer(partitionId) && presence != FeedPresence.ABSENT) {
      onLaneOpened(router.getQueue(partitionId));
    }
  }

  private void confirmTokens(PartitionQueue queue, PartitionTokens partition) {
    ArrayDeque<Token> pending = partition.pending;
    while (!pending.isEmpty() && pending.element().barrierNs != Long.MAX_VALUE) {
      Token token = pending.element();
      boolean acknowledged = true;
      boolean refused = router.hasObsoleteOrigin(queue);
      for (IngestStream stream : streams) {
        acknowledged &= stream.isAcknowledged(queue, token.value, token.barrierNs);
        refused |= stream.findRefusalNs(queue) >= token.receivedNs;
      }
      if (!acknowledged) {
        return;
      }
      pending.remove();
      if (!refused) {
        partition.lastConfirmationNs = router.loop.getNowNs();
        queue.confirmFeed(key, token.value);
      }
    }
  }

  private void confirmTransitTokens(PartitionQueue queue, ArrayDeque<Token> pending) {
    while (!pending.isEmpty() && pending.element().barrierNs != Long.MAX_VALUE) {
      Token token = pending.element();
      if (!precedesSiteWatermarks(token, SourceLocator.ANY_SITE)
          || !streams.stream().allMatch(stream -> stream.hasResultsUpTo(token.barrierNs))) {
        return;
      }
      pending.remove();
      if (streams.stream().allMatch(stream -> stream.refusalNs < token.receivedNs)) {
        queue.confirmTransitFeed(key, token.value);
      }
    }
  }

  @Override
  public void onMove(PartitionQueue queue, List<Integer> destinationIds) {
    PartitionTokens partition = tokens.get(queue);
    if (partition != null) {
      partition.moving = true;
    }
    ClusterMap map = router.directory.getMap();
    for (int id : destinationIds) {
      if (map != null
          && map.findPartition(id) != null
          && !tokens.containsKey(router.getQueue(id))) {
        onLaneOpened(router.getQueue(id));
      }
    }
  }

  @Override
  public void onToken(PartitionQueue queue, FeedPresence presence, long value) {
    PartitionTokens partition = tokens.get(queue);
    if (presence == FeedPresence.ABSENT && !hasPendingEvents(queue)) {
      tokens.remove(queue);
    } else if (partition != null) {
      streams.forEach(stream -> stream.detectImport(queue, value));
      Token token = new Token(value, router.loop.getNowNs());
      addToken(partition.pending, token);
      if (partition.moving) {
        partition.moving = false;
        addToken(partition.pendingInTransit, token);
      } else {
        partition.pendingInTransit.clear();
      }
    }
  }

  private static void addToken(ArrayDeque<Token> pending, Token token) {
    if (pending.size() == MAX_TOKEN_COUNT) {
      pending.removeLast();
    }
    pending.add(token);
  }

  private boolean hasPendingEvents(PartitionQueue queue) {
    return streams.stream()
        .map(stream -> stream.findLane(queue.queueIndex))
        .anyMatch(lane -> lane != null && lane.findOldestNs() != Long.MAX_VALUE);
  }

  /** Forgets the tokens, because events that preceded them were dropped. */
  void discardTokens() {
    for (PartitionTokens partition : tokens.values()) {
      partition.pending.clear();
      partition.pendingInTransit.clear();
    }
  }

  /** Ends the confirmations after {@code lastStream} has closed, and retires an unnamed feed. */
  void close(IngestStream lastStream) {
    tokens.keySet().forEach(queue -> queue.removeTokenListener(key, this));
    if (unnamed) {
      Set<PartitionQueue> queues = new LinkedHashSet<>(tokens.keySet());
      discovery.listOpenIds().forEach(id -> queues.add(router.getQueue(id)));
      lastStream.getLanes().forEach(lane -> queues.add(lane.queue));
      router.feedClosers.add(new FeedCloser(router, key, queues));
    }
  }
}
