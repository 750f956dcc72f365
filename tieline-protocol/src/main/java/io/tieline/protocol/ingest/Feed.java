package io.tieline.protocol.ingest;

import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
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
 * <p>A restarted gateway does not know what it wrote before, so the feed starts by asking every
 * partition, and drops those that have none of its sources until it writes to them or a topology
 * changes. Asking connects to every owner, so other changes of the map must not repeat it.
 */
final class Feed implements PartitionQueue.TokenListener {
  private static final long TOKEN_INTERVAL_NS = 100_000_000L;
  private static final long RECENT_WRITE_NS = 2_000_000_000L;
  private static final int MAX_TOKEN_COUNT = 32;

  /**
   * Asking costs a connection, so a large cluster's further partitions are asked at 40 a second.
   */
  private static final int FIRST_DISCOVERY_COUNT = 64;

  private static final int DISCOVERY_COUNT_PER_INTERVAL = 4;

  /** The part of a site's map that changes when sources move. Moves of replicas leave it equal. */
  private record SiteTopology(long version, boolean stable, List<Integer> partitionIds) {
    static SiteTopology create(SiteMap site) {
      return new SiteTopology(
          site.topologyVersion(),
          site.topologyStable(),
          site.partitions().stream().map(PartitionInfo::id).toList());
    }
  }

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

  /** Whether a stream of the present instance has closed with unacknowledged events. */
  boolean hasDroppedEvents;

  private final IngestRouter router;
  private final boolean unnamed;
  private final Map<PartitionQueue, ArrayDeque<Token>> tokens = new LinkedHashMap<>();
  private @Nullable ClusterMap checkedMap;
  private List<SiteTopology> discoveredTopologies = List.of();
  private ArrayDeque<PartitionQueue> unaskedQueues = new ArrayDeque<>();
  private long nextRequestNs;

  Feed(IngestRouter router, String name, boolean unnamed) {
    this.router = router;
    this.name = name;
    this.unnamed = unnamed;
    key = createKey();
    ClusterMap map = router.directory.getMap();
    if (unnamed && map != null) {
      // No partition has a feed whose name is new.
      discoveredTopologies = listTopologies(map);
    }
  }

  private static List<SiteTopology> listTopologies(ClusterMap map) {
    return map.getSites().stream().map(SiteTopology::create).toList();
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
              "a writer of the feed '"
                  + name
                  + "' closed with unacknowledged events; the feed's sources are held until they report again");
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
      // Moved sources bring their feed along, and their views wait for its confirmation.
      List<SiteTopology> topologies = listTopologies(map);
      if (!topologies.equals(discoveredTopologies)) {
        discoveredTopologies = topologies;
        tokens.keySet().removeIf(queue -> map.findPartition(queue.partitionId) == null);
        List<PartitionQueue> queues = new ArrayList<>(router.listQueues(map));
        if (queues.size() > FIRST_DISCOVERY_COUNT) {
          // Feeds that start together begin with different owners.
          Collections.rotate(queues, router.loop.getRandom().nextInt(queues.size()));
        }
        unaskedQueues = new ArrayDeque<>(queues);
        askPartitions(FIRST_DISCOVERY_COUNT);
      }
    }
    askPartitions(DISCOVERY_COUNT_PER_INTERVAL);
    for (IngestStream stream : streams) {
      for (Lane lane : stream.getLanes()) {
        if (lane.appliedNs > nowNs - RECENT_WRITE_NS) {
          addPartition(lane.queue);
        }
      }
    }
  }

  private void askPartitions(int maxCount) {
    for (int count = 0; count < maxCount && !unaskedQueues.isEmpty(); count++) {
      addPartition(unaskedQueues.remove());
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
      queues.addAll(unaskedQueues);
      lastStream.getLanes().forEach(lane -> queues.add(lane.queue));
      router.feedClosers.add(new FeedCloser(router, key, queues));
    }
  }
}
