package io.tieline.protocol.ingest;

import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.Directory;
import io.tieline.protocol.cluster.LookupCodec;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.Timer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Locates again the sources whose cached route leads to a stalled partition and is in {@link
 * OutdatedRoutes}. A former owner that is cut off cannot answer {@link EventResult#MOVED}.
 *
 * <p>A route stays in use until another partition is found to have its source, so the events of a
 * source that has not moved keep their order and keep holding back their feed.
 */
final class RouteVerifier {
  /** With one look-up batch per interval, a router verifies 40,000 routes per second. */
  private static final long LOOKUP_INTERVAL_NS = 100_000_000L;

  private static final long RETRY_INTERVAL_NS = 3_000_000_000L;

  final RoutePrefetcher prefetcher;
  final SourceForwarder forwarder;

  private final IngestRouter router;
  private final int typeIndex;
  private final SourceTable sources;
  private final Timer timer;

  /** The sources whose verification at {@link #topologyVersions} has started. */
  private final BitSet verifiedSources = new BitSet();

  /** The sources whose look-up missed a site other than the stalled partition's. */
  private final BitSet inconclusiveSources = new BitSet();

  private final OutdatedRoutes outdatedRoutes = new OutdatedRoutes();
  private final BitSet pendingSources = new BitSet();
  private final Map<Integer, Long> newLocations = new LinkedHashMap<>();
  private final Map<Integer, Long> importTokens = new HashMap<>();

  /** By partition id: the edit that has given it sources, while {@link #map} lacks that edit. */
  private final Map<Integer, Long> unpublishedImports = new HashMap<>();

  private @Nullable MovedSources movedSources;
  private @Nullable ClusterMap map;
  private List<Long> topologyVersions = List.of();
  private long topologySum;
  private int nextSource;
  private long nextLookupNs;
  private long nextRetryNs;

  RouteVerifier(IngestRouter router, int typeIndex, SourceTable sources) {
    this.typeIndex = typeIndex;
    this.router = router;
    this.sources = sources;
    prefetcher = new RoutePrefetcher(router, typeIndex, sources, this);
    forwarder = new SourceForwarder(router, typeIndex, sources, this);
    timer = router.loop.createTimer(this::runStep);
  }

  OutdatedRoutes getOutdatedRoutes() {
    detectTopologyChange();
    return outdatedRoutes;
  }

  /** Caches a location that a look-up has just returned. */
  void setLocation(int source, long location) {
    detectTopologyChange();
    int queueIndex = router.getQueue(Directory.getPartitionId(location)).queueIndex;
    sources.setRoute(source, (long) queueIndex << 32 | Directory.getHandle(location));
    verifiedSources.clear(source);
    outdatedRoutes.onLocated(source);
    Objects.requireNonNull(movedSources, "a route needs a map").onLocated(source);
  }

  /**
   * Starts to verify the routes of events that wait in the stalled {@code queue}, and returns
   * whether one of them already leads to another partition.
   */
  boolean verifyRoutes(PartitionQueue queue, int[] eventSources, int eventCount) {
    detectTopologyChange();
    if (router.loop.getNowNs() >= nextRetryNs) {
      nextRetryNs = router.loop.getNowNs() + RETRY_INTERVAL_NS;
      verifiedSources.andNot(inconclusiveSources);
      inconclusiveSources.clear();
    }
    boolean moved = false;
    for (int index = 0; index < eventCount; index++) {
      int source = eventSources[index];
      if (hasMoved(source, queue)) {
        moved = true;
      } else if (source != Batch.REDIRECTED
          && outdatedRoutes.isUnconfirmed(source)
          && !verifiedSources.get(source)) {
        verifiedSources.set(source);
        pendingSources.set(source);
        timer.scheduleBy(nextLookupNs);
      }
    }
    return moved;
  }

  /** Returns whether the source has a route, which does not lead to {@code queue}. */
  boolean hasMoved(int source, PartitionQueue queue) {
    long route = source == Batch.REDIRECTED ? SourceTable.NO_ROUTE : sources.getRoute(source);
    return route != SourceTable.NO_ROUTE && route >>> 32 != queue.queueIndex;
  }

  private void detectTopologyChange() {
    ClusterMap current = router.directory.getMap();
    if (current != null && current != map) {
      map = current;
      List<Long> versions = current.getSites().stream().map(SiteMap::getStableVersion).toList();
      if (!versions.equals(topologyVersions) || current.sumTopologyVersions() != topologySum) {
        topologySum = current.sumTopologyVersions();
        topologyVersions = versions;
        onTopologyChanged(current);
      }
    }
  }

  private void onTopologyChanged(ClusterMap current) {
    if (movedSources == null) {
      movedSources = new MovedSources(router, sources, current);
      invalidateRoutes();
      return;
    }
    MovedSources moved = movedSources;
    moved.updateMap(current);
    unpublishedImports
        .entrySet()
        .removeIf(entry -> moved.isPublished(entry.getKey(), entry.getValue()));
    if (unpublishedImports.isEmpty()) {
      outdatedRoutes.clearProvisionalMarks();
    }
    startEpoch(moved.selectSources());
  }

  /** Handles a token whose {@link FeedToken#IMPORT_MASK} says that its owner has new sources. */
  void onImport(PartitionQueue queue, long token) {
    Long previous = importTokens.put(queue.partitionId, token);
    if (previous != null
        && ((previous ^ token) & FeedToken.IMPORT_MASK) == 0
        && Math.abs(token - previous) <= FeedToken.IMPORT_MASK * FeedToken.IMPORT_PERIOD_NS) {
      return;
    }
    detectTopologyChange();
    long editVersion = queue.edits.findEditVersion(token);
    if (movedSources == null || editVersion == Long.MAX_VALUE) {
      invalidateRoutes();
      return;
    }
    startEpoch(movedSources.selectSources());
    if (!movedSources.isPublished(queue.partitionId, editVersion)) {
      // Only the map says which partitions the change has edited.
      unpublishedImports.put(queue.partitionId, editVersion);
      outdatedRoutes.addProvisionalMarks(sources.getCount());
    }
  }

  /** Marks every route as outdated. */
  void invalidateRoutes() {
    BitSet allSources = new BitSet();
    allSources.set(0, sources.getCount());
    startEpoch(allSources);
  }

  private void startEpoch(BitSet outdatedSources) {
    verifiedSources.clear();
    outdatedRoutes.onTopologyChanged(outdatedSources, router.loop.getNowNs());
  }

  private void runStep() {
    if (!newLocations.isEmpty()) {
      // Waiting events move in the same callback, so that no newer event precedes them.
      newLocations.forEach(this::setLocation);
      newLocations.clear();
      router.onRoutesChanged();
    }
    if (!pendingSources.isEmpty() && router.loop.getNowNs() >= nextLookupNs) {
      nextLookupNs = router.loop.getNowNs() + LOOKUP_INTERVAL_NS;
      startLookup();
    }
    if (!pendingSources.isEmpty()) {
      timer.scheduleBy(nextLookupNs);
    }
  }

  private void startLookup() {
    outdatedRoutes.retainUnconfirmed(pendingSources);
    List<Integer> batch = new ArrayList<>();
    while (batch.size() < LookupCodec.MAX_ID_COUNT && !pendingSources.isEmpty()) {
      int source = pendingSources.nextSetBit(nextSource);
      nextSource = source + 1;
      if (source >= 0) {
        pendingSources.clear(source);
        batch.add(source);
      }
    }
    int startEpoch = outdatedRoutes.getEpoch();
    BitSet[] absences = new BitSet[topologyVersions.size()];
    Arrays.setAll(absences, siteIndex -> new BitSet());
    BitSet unchangedIndexes = new BitSet();
    router.directory.locate(
        typeIndex,
        batch.stream().map(sources::getId).toList(),
        new Directory.LocationListener() {
          /**
           * A replica that names the stalled partition may have missed a move, so the search goes
           * on.
           */
          @Override
          public boolean acceptsLocation(int idIndex, long location) {
            if (hasMoved(batch.get(idIndex), router.getQueue(Directory.getPartitionId(location)))) {
              return true;
            }
            unchangedIndexes.set(idIndex);
            return false;
          }

          @Override
          public boolean needsAbsence(int idIndex, int siteIndex) {
            return outdatedRoutes.isUnconfirmed(batch.get(idIndex));
          }

          @Override
          public void onAbsent(int idIndex, int siteIndex) {
            absences[siteIndex].set(idIndex);
            if (startEpoch == outdatedRoutes.getEpoch()) {
              outdatedRoutes.onAbsent(batch.get(idIndex), siteIndex);
            }
          }

          @Override
          public void onLocation(int idIndex, long location) {
            if (startEpoch != outdatedRoutes.getEpoch()) {
              return;
            }
            completeLookup(
                batch.get(idIndex),
                location,
                unchangedIndexes.get(idIndex),
                siteIndex -> absences[siteIndex].get(idIndex));
          }
        });
  }

  /**
   * {@code unchanged} is whether a replica has named the present route, which it may have missed.
   */
  private void completeLookup(
      int source, long location, boolean unchanged, IntPredicate absentInSite) {
    long route = sources.getRoute(source);
    if (route == SourceTable.NO_ROUTE) {
      return;
    }
    int partitionId = router.getQueueByIndex((int) (route >>> 32)).partitionId;
    if (location >= 0) {
      newLocations.put(source, location);
      timer.scheduleBy(router.loop.getNowNs());
      return;
    }
    int routeSiteIndex = PartitionInfo.getSiteIndex(partitionId);
    boolean absentElsewhere = true;
    boolean stableElsewhere = true;
    for (int siteIndex = 0; siteIndex < topologyVersions.size(); siteIndex++) {
      if (siteIndex != routeSiteIndex) {
        absentElsewhere &= absentInSite.test(siteIndex);
        stableElsewhere &= topologyVersions.get(siteIndex) != 0;
      }
    }
    if (unchanged && absentElsewhere) {
      outdatedRoutes.onConfirmed(source);
    } else if (!absentElsewhere || !stableElsewhere) {
      inconclusiveSources.set(source);
      if (unchanged) {
        outdatedRoutes.onAbsent(source, routeSiteIndex);
      }
    }
  }
}
