package io.tieline.protocol.ingest;

import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/**
 * Finds the partitions that have sources of a {@link Feed}. A restarted gateway does not know what
 * it wrote before, and moved sources bring their feed along, so every partition is asked at the
 * start and after each topology change. Other changes of the map must not repeat that.
 *
 * <p>A node of the client's site asks the other sites' owners on its own connections. Otherwise
 * each of thousands of gateways would connect to every owner.
 */
final class FeedDiscovery {
  /** Asking directly costs a connection, so further partitions are asked at 40 a second. */
  private static final int FIRST_DIRECT_COUNT = 64;

  private static final int DIRECT_COUNT_PER_STEP = 4;
  private static final long RELAY_RETRY_NS = 250_000_000L;

  /** The client may have a path that its site's nodes lack. */
  private static final long RELAY_TIMEOUT_NS = 10_000_000_000L;

  /** The part of a site's map that changes when sources move. Moves of replicas leave it equal. */
  private record SiteTopology(long version, boolean stable, List<Integer> partitionIds) {
    static SiteTopology create(SiteMap site) {
      return new SiteTopology(
          site.topologyVersion(),
          site.topologyStable(),
          site.partitions().stream().map(PartitionInfo::id).toList());
    }
  }

  private final IngestRouter router;
  private final IntConsumer candidateListener;
  private final Set<Integer> relayedIds = new LinkedHashSet<>();
  private final ArrayDeque<Integer> directIds = new ArrayDeque<>();
  private List<SiteTopology> topologies = List.of();
  private long relayStartNs;
  private long nextRelayNs;

  /** {@code candidateListener} gets the id of each partition that the feed must ask itself. */
  FeedDiscovery(IngestRouter router, IntConsumer candidateListener) {
    this.router = router;
    this.candidateListener = candidateListener;
  }

  /** Records the topology of {@code map}, and returns whether it has changed. */
  boolean updateTopologies(ClusterMap map) {
    List<SiteTopology> former = topologies;
    topologies = map.getSites().stream().map(SiteTopology::create).toList();
    return !topologies.equals(former);
  }

  void startDiscovery(ClusterMap map) {
    String siteName = router.directory.getSiteName();
    boolean hasRelay =
        map.getSites().stream()
            .anyMatch(site -> site.name().equals(siteName) && !site.partitions().isEmpty());
    List<Integer> ids = new ArrayList<>();
    relayedIds.clear();
    for (SiteMap site : map.getSites()) {
      site.partitions()
          .forEach(partition ->
              (hasRelay && !site.name().equals(siteName) ? relayedIds : ids).add(partition.id()));
    }
    if (ids.size() > FIRST_DIRECT_COUNT) {
      // Feeds that start together begin with different owners.
      Collections.rotate(ids, router.loop.getRandom().nextInt(ids.size()));
    }
    directIds.clear();
    directIds.addAll(ids);
    askDirectly(FIRST_DIRECT_COUNT);
    relayStartNs = router.loop.getNowNs();
    nextRelayNs = relayStartNs;
  }

  /** Call this every 100 ms. */
  void runStep(String feedKey) {
    long nowNs = router.loop.getNowNs();
    if (nowNs - relayStartNs >= RELAY_TIMEOUT_NS) {
      directIds.addAll(relayedIds);
      relayedIds.clear();
    }
    askDirectly(DIRECT_COUNT_PER_STEP);
    NodeChannel relay = relayedIds.isEmpty() || nowNs < nextRelayNs ? null : router.selectRelay();
    if (relay != null) {
      nextRelayNs = nowNs + RELAY_RETRY_NS;
      relayedIds.forEach(
          id -> relay.startMessage(IngestMessage.RELAY_QUERY, id).writeString(feedKey));
      relay.flushFrame();
    }
  }

  private void askDirectly(int maxCount) {
    for (int count = 0; count < maxCount && !directIds.isEmpty(); count++) {
      candidateListener.accept(directIds.remove());
    }
  }

  /** Returns whether the answer was awaited. */
  boolean onRelayedAnswer(int partitionId) {
    return relayedIds.remove(partitionId);
  }

  /** Returns the partitions that may have the feed, and that the listener has not had. */
  List<Integer> listOpenIds() {
    return Stream.concat(directIds.stream(), relayedIds.stream()).toList();
  }
}
