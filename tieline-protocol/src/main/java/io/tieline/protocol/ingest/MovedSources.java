package io.tieline.protocol.ingest;

import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.EditVersions;
import io.tieline.protocol.cluster.SiteMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the sources of a table that the latest topology changes may have moved.
 *
 * <p>A source leaves a partition only in an edit of that partition, and every site that publishes
 * the change lists that edit's version. So a route is unaffected if the map shows no new edit of
 * its partition, or if the partition has listed the {@link Departures} of all those edits without
 * the route's handle.
 */
final class MovedSources {
  private final IngestRouter router;
  private final SourceTable sources;

  /**
   * The last map with only stable sites from before the latest change; null if there is none, or a
   * later one has an unexplained version.
   */
  private @Nullable ClusterMap baseMap;

  private ClusterMap map;

  /** The indexes of the queues to which the table has had a route. */
  private final BitSet usedQueues = new BitSet();

  private final BitSet selectedSources = new BitSet();

  /** What {@link #selectedSources} derives from: by queue index, {@link #listDepartures}. */
  private List<@Nullable List<Departures>> departuresByQueue = List.of();

  /** {@code sources} must have no route yet. */
  MovedSources(IngestRouter router, SourceTable sources, ClusterMap map) {
    this.router = router;
    this.sources = sources;
    this.map = map;
    baseMap = isStable(map) ? map : null;
  }

  private static boolean isStable(ClusterMap map) {
    return map.getSites().stream().allMatch(SiteMap::topologyStable);
  }

  /** Follows a change of the topology versions. */
  void updateMap(ClusterMap next) {
    List<SiteMap> sites = map.getSites();
    boolean continuous =
        next.sumEpochs() == map.sumEpochs()
            && next.getSites().size() == sites.size()
            && IntStream.range(0, sites.size())
                .allMatch(index -> isSuccessor(next.getSites().get(index), sites.get(index)));
    if (!continuous) {
      baseMap = null;
    } else if (isStable(map)) {
      baseMap = map;
    }
    map = next;
  }

  /** A site that has finished a change lists the edits with which it took part. */
  private static boolean isSuccessor(SiteMap site, SiteMap former) {
    long version = site.topologyVersion();
    return version == former.topologyVersion()
        || (version > former.topologyVersion()
            && (!site.topologyStable()
                || site.partitions().stream()
                    .anyMatch(
                        info -> site.summary().editVersions().getVersion(info.id()) == version)));
  }

  /** Returns whether the map lists the edit {@code editVersion} of a partition, or a later one. */
  boolean isPublished(int partitionId, long editVersion) {
    return findEditVersion(map, partitionId) >= editVersion;
  }

  /** Call this after the source got a route. */
  void onLocated(int source) {
    long route = sources.getRoute(source);
    int queueIndex = (int) (route >>> 32);
    usedQueues.set(queueIndex);
    selectedSources.set(
        source,
        queueIndex < departuresByQueue.size()
            && mayInclude(departuresByQueue.get(queueIndex), (int) route));
  }

  /**
   * Returns a read-only set. It reads the table only if a partition with routes has other
   * departures than at the last call, and then also selects the sources without a route.
   */
  BitSet selectSources() {
    List<@Nullable List<Departures>> present = new ArrayList<>();
    boolean[] affectedQueues = new boolean[usedQueues.length()];
    for (int index = 0; index < affectedQueues.length; index++) {
      List<Departures> departures =
          usedQueues.get(index) ? listDepartures(router.getQueueByIndex(index)) : List.of();
      present.add(departures);
      affectedQueues[index] = departures == null || !departures.isEmpty();
    }
    if (!present.equals(departuresByQueue)) {
      departuresByQueue = present;
      selectedSources.clear();
      if (present.stream().anyMatch(departures -> departures == null || !departures.isEmpty())) {
        scanRoutes(affectedQueues);
      }
    }
    return selectedSources;
  }

  private void scanRoutes(boolean[] affectedQueues) {
    for (int source = 0, count = sources.getCount(); source < count; source++) {
      long route = sources.getRoute(source);
      int queueIndex = (int) (route >>> 32);
      if (route == SourceTable.NO_ROUTE
          || (affectedQueues[queueIndex]
              && mayInclude(departuresByQueue.get(queueIndex), (int) route))) {
        selectedSources.set(source);
      }
    }
  }

  /** Returns null if any source may have left the partition since {@link #baseMap}. */
  private @Nullable List<Departures> listDepartures(PartitionQueue queue) {
    if (baseMap == null) {
      return null;
    }
    long baseVersion = findEditVersion(baseMap, queue.partitionId);
    long version = findEditVersion(map, queue.partitionId);
    return version < baseVersion || map.findPartition(queue.partitionId) == null
        ? null
        : queue.edits.listDepartures(baseVersion, version, router.loop.getNowNs());
  }

  private static boolean mayInclude(@Nullable List<Departures> edits, int handle) {
    for (int index = 0; edits != null && index < edits.size(); index++) {
      if (edits.get(index).containsHandle(handle)) {
        return true;
      }
    }
    return edits == null;
  }

  private static long findEditVersion(ClusterMap map, int partitionId) {
    return EditVersions.findPublished(map, partitionId).editVersion();
  }
}
