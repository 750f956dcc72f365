package io.tieline.protocol.ingest;

import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.PartitionVersions;
import io.tieline.protocol.cluster.SiteMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the partitions that have sources of a {@link Feed}. A restarted gateway does not know what
 * it wrote before, and moved sources bring their feed along, so every partition is asked at the
 * start. After a topology change, those that have gained sources are asked, in case the feed has
 * missed their origin's {@link IngestMessage#FEED_MOVES}. Other changes of the map must not repeat
 * that.
 *
 * <p>A node of the client's site asks the owners on its own connections, except those of a small
 * site at the start. Otherwise each of thousands of gateways would connect to every owner.
 */
final class FeedDiscovery {
  /** Asking directly costs a connection, so further partitions are asked at 40 a second. */
  private static final int FIRST_DIRECT_COUNT = 64;

  private static final int DIRECT_COUNT_PER_STEP = 4;

  /** The most partitions of the client's own site that the first discovery asks directly. */
  private static final int MAX_SMALL_SITE_PARTITION_COUNT = 8;

  private static final long RELAY_RETRY_NS = 250_000_000L;

  /** The client may have a path that its site's nodes lack. */
  private static final long RELAY_TIMEOUT_NS = 10_000_000_000L;

  /**
   * The part of a site's map that changes when sources move. Moves of replicas leave it equal.
   *
   * @param stableHandleCounts the handle counts of the last stable topology. A partition's count
   *     grows with each source that it gains
   */
  private record SiteTopology(
      long version,
      boolean stable,
      long epochNumber,
      List<Integer> partitionIds,
      PartitionVersions stableHandleCounts) {
    static SiteTopology create(SiteMap site, @Nullable SiteTopology former) {
      return new SiteTopology(
          site.topologyVersion(),
          site.topologyStable(),
          site.epoch().number(),
          site.partitions().stream().map(PartitionInfo::id).toList(),
          site.topologyStable()
              ? site.summary().handleCounts()
              : former == null ? PartitionVersions.EMPTY : former.stableHandleCounts);
    }

    /** A change that has only been announced has moved no source. */
    List<Integer> listCandidateIds(SiteMap site, @Nullable SiteTopology former) {
      if (former == null
          || version < former.version
          || epochNumber != former.epochNumber
          || !partitionIds.equals(former.partitionIds)) {
        return partitionIds;
      }
      PartitionVersions handleCounts = site.summary().handleCounts();
      return version == former.version && (!stable || former.stable)
          ? List.of()
          : partitionIds.stream()
              .filter(id -> handleCounts.getVersion(id) != former.stableHandleCounts.getVersion(id))
              .toList();
    }
  }

  private final IngestRouter router;
  private final IntConsumer candidateListener;
  private final Set<Integer> relayedIds = new LinkedHashSet<>();
  private final Set<Integer> directIds = new LinkedHashSet<>();
  private List<SiteTopology> topologies = List.of();
  private boolean started;
  private long relayStartNs;
  private long nextRelayNs;

  /** {@code candidateListener} gets the id of each partition that the feed must ask itself. */
  FeedDiscovery(IngestRouter router, IntConsumer candidateListener) {
    this.router = router;
    this.candidateListener = candidateListener;
  }

  /** Records the topology of {@code map}, and returns the partitions that may have new sources. */
  List<Integer> updateTopologies(ClusterMap map) {
    List<SiteTopology> formerTopologies = topologies;
    topologies = new ArrayList<>();
    List<Integer> candidateIds = new ArrayList<>();
    for (SiteMap site : map.getSites()) {
      SiteTopology former =
          site.getIndex() < formerTopologies.size() ? formerTopologies.get(site.getIndex()) : null;
      topologies.add(SiteTopology.create(site, former));
      candidateIds.addAll(topologies.get(site.getIndex()).listCandidateIds(site, former));
    }
    return candidateIds;
  }

  /** Adds {@code candidateIds} to the partitions that are still to be asked. */
  void startDiscovery(ClusterMap map, List<Integer> candidateIds) {
    String siteName = router.directory.getSiteName();
    SiteMap ownSite = map.findSite(siteName);
    int ownPartitionCount = ownSite == null ? 0 : ownSite.partitions().size();
    boolean hasRelay = ownPartitionCount > 0;
    boolean relaysOwnSite = started || ownPartitionCount > MAX_SMALL_SITE_PARTITION_COUNT;
    started = true;
    List<Integer> ids = new ArrayList<>();
    relayedIds.removeIf(id -> map.findPartition(id) == null);
    directIds.removeIf(id -> map.findPartition(id) == null);
    if (relayedIds.isEmpty()) {
      relayStartNs = router.loop.getNowNs();
    }
    for (int id : candidateIds) {
      boolean relayed = map.getHomeSite(id).name().equals(siteName) ? relaysOwnSite : hasRelay;
      (relayed ? relayedIds : ids).add(id);
    }
    if (ids.size() > FIRST_DIRECT_COUNT) {
      // Feeds that start together begin with different owners.
      Collections.rotate(ids, router.loop.getRandom().nextInt(ids.size()));
    }
    directIds.addAll(ids);
    askDirectly(FIRST_DIRECT_COUNT);
    nextRelayNs = router.loop.getNowNs();
  }

  /** Call this every 100 ms. */
  void runStep(String feedKey) {
    long nowNs = router.loop.getNowNs();
    if (nowNs - relayStartNs >= RELAY_TIMEOUT_NS) {
      directIds.addAll(relayedIds);
      relayedIds.clear();
    }
    askDirectly(DIRECT_COUNT_PER_STEP);
    if (relayedIds.isEmpty() || nowNs < nextRelayNs) {
      return;
    }
    NodeChannel relay = router.selectRelay();
    if (relay == null) {
      askOwnPartition();
    } else {
      nextRelayNs = nowNs + RELAY_RETRY_NS;
      relayedIds.forEach(
          id -> relay.startMessage(IngestMessage.RELAY_QUERY, id).writeString(feedKey));
      relay.flushFrame();
    }
  }

  /** Asks a random partition of the client's site, whose owner can then be the relay. */
  private void askOwnPartition() {
    ClusterMap map = router.directory.getMap();
    List<Integer> ids =
        relayedIds.stream()
            .filter(id ->
                map != null && map.getHomeSite(id).name().equals(router.directory.getSiteName()))
            .toList();
    if (!ids.isEmpty()) {
      Integer id = ids.get(router.loop.getRandom().nextInt(ids.size()));
      relayedIds.remove(id);
      candidateListener.accept(id);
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
