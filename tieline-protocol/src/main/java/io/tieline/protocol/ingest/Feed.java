package io.tieline.protocol.ingest;

import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.SiteMap;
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
 * <p>The feed drops a partition that has none of its sources, until it writes there or its {@link
 * FeedDiscovery} finds some.
 */
final class Feed implements PartitionQueue.TokenListener {
  private static final long TOKEN_INTERVAL_NS = 100_000_000L;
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

  final List<IngestStream> streams = new ArrayList<>();
  final String name;

  /** The {@link FeedKey} of the present instance. */
  String key;

  /** Whether a stream of the present instance has dropped or missed events. */
  boolean hasDroppedEvents;

  private final IngestRouter router;
  private final boolean unnamed;
  private final Map<PartitionQueue, ArrayDeque<Token>> tokens = new LinkedHashMap<>();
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
    if (nowNs >= nextRequestNs) {
      nextRequestNs = nowNs + TOKEN_INTERVAL_NS - nowNs % TOKEN_INTERVAL_NS;
      updatePartitions(nowNs);
      tokens.keySet().forEach(queue -> queue.requestToken(key, this));
    }
    long watermarkNs = Long.MAX_VALUE;
    for (IngestStream stream : streams) {
      watermarkNs = Math.min(watermarkNs, stream.getWatermarkNs());
    }
    for (Map.Entry<PartitionQueue, ArrayDeque<Token>> entry : tokens.entrySet()) {
      for (Token token : entry.getValue()) {
        if (token.barrierNs == Long.MAX_VALUE && watermarkNs > token.receivedNs) {
          token.barrierNs = nowNs;
        }
      }
      confirmTokens(entry.getKey(), entry.getValue());
    }
  }

  /** Requests a token ahead of the first batch, so that its acknowledgement can be confirmed. */
  void onLaneOpened(PartitionQueue queue) {
    addPartition(queue);
    queue.requestToken(key, this);
  }

  private void addPartition(PartitionQueue queue) {
    tokens.computeIfAbsent(queue, unused -> new ArrayDeque<>());
  }

  private void updatePartitions(long nowNs) {
    ClusterMap map = router.directory.getMap();
    if (map != null && map != checkedMap) {
      checkedMap = map;
      List<SiteMap> changedSites = discovery.updateTopologies(map);
      if (!changedSites.isEmpty()) {
        tokens.keySet().removeIf(queue -> map.findPartition(queue.partitionId) == null);
        discovery.startDiscovery(map, changedSites);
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

  private void confirmTokens(PartitionQueue queue, ArrayDeque<Token> pending) {
    while (!pending.isEmpty() && pending.element().barrierNs != Long.MAX_VALUE) {
      Token token = pending.element();
      boolean acknowledged = true;
      boolean refused = router.hasObsoleteOrigin(queue);
      for (IngestStream stream : streams) {
        acknowledged &= stream.isAcknowledged(queue, token.value, token.barrierNs);
        Lane lane = stream.findLane(queue.queueIndex);
        refused |= lane != null && lane.refusalNs >= token.receivedNs;
      }
      if (!acknowledged) {
        return;
      }
      pending.remove();
      if (!refused) {
        queue.confirmFeed(key, token.value);
      }
    }
  }

  @Override
  public void onToken(PartitionQueue queue, FeedPresence presence, long value) {
    ArrayDeque<Token> pending = tokens.get(queue);
    if (presence == FeedPresence.ABSENT && !hasPendingEvents(queue)) {
      tokens.remove(queue);
    } else if (pending != null) {
      if (pending.size() == MAX_TOKEN_COUNT) {
        pending.removeLast();
      }
      pending.add(new Token(value, router.loop.getNowNs()));
    }
  }

  private boolean hasPendingEvents(PartitionQueue queue) {
    return streams.stream()
        .map(stream -> stream.findLane(queue.queueIndex))
        .anyMatch(lane -> lane != null && lane.findOldestNs() != Long.MAX_VALUE);
  }

  /** Forgets the tokens, because events that preceded them were dropped. */
  void discardTokens() {
    tokens.values().forEach(ArrayDeque::clear);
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
