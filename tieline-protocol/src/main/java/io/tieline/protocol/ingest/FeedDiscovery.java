package io.tieline.protocol.ingest;

import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the partitions that have sources of a {@link Feed}. A restarted gateway does not know what
 * it wrote before, and moved sources bring their feed along, so every partition is asked at the
 * start, and a site's partitions after each topology change there. Other changes of the map must
 * not repeat that.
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

    /** A change that has only been announced has moved no source. */
    boolean mayHaveNewSources(SiteTopology former) {
      return version != former.version
          || (stable && !former.stable)
          || !partitionIds.equals(former.partitionIds);
    }
  }

  private final IngestRouter router;
  private final IntConsumer candidateListener;
  private final Set<Integer> relayedIds = new LinkedHashSet<>();
  private final Set<Integer> directIds = new LinkedHashSet<>();
  private List<SiteTopology> topologies = List.of();
  private long relayStartNs;
  private long nextRelayNs;

  /** {@code candidateListener} gets the id of each partition that the feed must ask itself. */
  FeedDiscovery(IngestRouter router, IntConsumer candidateListener) {
    this.router = router;
    this.candidateListener = candidateListener;
  }

  /** Records the topology of {@code map}, and returns the sites that may have new sources. */
  List<SiteMap> updateTopologies(ClusterMap map) {
    List<SiteTopology> former = topologies;
    topologies = map.getSites().stream().map(SiteTopology::create).toList();
    return IntStream.range(0, topologies.size())
        .filter(index ->
            index >= former.size() || topologies.get(index).mayHaveNewSources(former.get(index)))
        .mapToObj(map.getSites()::get)
        .toList();
  }

  /** Adds the partitions of {@code changedSites} to those that are still to be asked. */
  void startDiscovery(ClusterMap map, List<SiteMap> changedSites) {
    String siteName = router.directory.getSiteName();
    boolean hasRelay =
        map.getSites().stream()
            .anyMatch(site -> site.name().equals(siteName) && !site.partitions().isEmpty());
    List<Integer> ids = new ArrayList<>();
    relayedIds.removeIf(id -> map.findPartition(id) == null);
    directIds.removeIf(id -> map.findPartition(id) == null);
    for (SiteMap site : changedSites) {
      site.partitions()
          .forEach(partition ->
              (hasRelay && !site.name().equals(siteName) ? relayedIds : ids).add(partition.id()));
    }
    if (ids.size() > FIRST_DIRECT_COUNT) {
      // Feeds that start together begin with different owners.
      Collections.rotate(ids, router.loop.getRandom().nextInt(ids.size()));
    }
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
    Iterator<Integer> ids = directIds.iterator();
    for (int count = 0; count < maxCount && ids.hasNext(); count++) {
      candidateListener.accept(ids.next());
      ids.remove();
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
