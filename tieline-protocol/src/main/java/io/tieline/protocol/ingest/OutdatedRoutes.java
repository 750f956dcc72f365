package io.tieline.protocol.ingest;

import io.tieline.protocol.cluster.PartitionInfo;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * The sources that a topology change may have moved, or that a replica has located, and whose route
 * no owner has confirmed since. Such a source may be in any partition, even if a replica has just
 * named one, so its events hold back their feed everywhere: until its partition applies one, a
 * complete search finds no other partition, or a site's owners deny having it. The partition that a
 * source has left is exempt, since it has most of the gateway's other sources.
 */
final class OutdatedRoutes {
  static final int CACHED_SITE_COUNT = 8;

  private static final int MAX_DEPARTURE_COUNT = 65_536;

  /** By source: the edit that has frozen it or taken it out of its former partition. */
  private final Map<Integer, Departures> departures = new HashMap<>();

  private final BitSet sources = new BitSet();

  /** The sources that a look-up has located in this epoch. */
  private final BitSet locatedSources = new BitSet();

  /** The sources that are outdated only while the map lacks a change that an owner has reported. */
  private final BitSet provisionalSources = new BitSet();

  private final Map<Integer, BitSet> absentSourcesBySite = new HashMap<>();

  /** The number of topology changes. Within an epoch, only a new route becomes outdated. */
  private int epoch;

  private long epochStartNs;

  /** Marks the routes of {@code movedSources} as outdated. */
  void onTopologyChanged(BitSet movedSources, long nowNs) {
    sources.or(movedSources);
    provisionalSources.andNot(movedSources);
    locatedSources.clear();
    absentSourcesBySite.clear();
    epoch++;
    epochStartNs = nowNs;
  }

  /**
   * Marks the other routes of the {@code sourceCount} sources too, until {@link
   * #clearProvisionalMarks}. Call it directly after {@link #onTopologyChanged}.
   */
  void addProvisionalMarks(int sourceCount) {
    BitSet otherSources = (BitSet) sources.clone();
    otherSources.flip(0, sourceCount);
    provisionalSources.or(otherSources);
    sources.or(otherSources);
  }

  void clearProvisionalMarks() {
    sources.andNot(provisionalSources);
    provisionalSources.clear();
  }

  int getEpoch() {
    return epoch;
  }

  boolean hasRoutes() {
    return !sources.isEmpty();
  }

  /** Returns whether the source's route predates the epoch, and no owner has confirmed it. */
  boolean containsSource(int source) {
    return sources.get(source) && !locatedSources.get(source);
  }

  boolean isUnconfirmed(int source) {
    return sources.get(source);
  }

  void retainUnconfirmed(BitSet candidates) {
    candidates.and(sources);
  }

  void onLocated(int source) {
    markOutdated(source);
    locatedSources.set(source);
  }

  void onConfirmed(int source) {
    sources.clear(source);
  }

  /** Marks a route that a lagging replica has just returned, before any event takes it. */
  void markOutdated(int source) {
    sources.set(source);
    provisionalSources.clear(source);
    locatedSources.clear(source);
    absentSourcesBySite.values().forEach(absentSources -> absentSources.clear(source));
  }

  /** Call this when {@code queue} has refused an event of {@code source} with {@code handle}. */
  void recordDeparture(int source, PartitionQueue queue, int handle) {
    Departures edit = queue.edits.findDeparture(handle);
    if (edit != null) {
      if (departures.size() >= MAX_DEPARTURE_COUNT) {
        departures.clear();
      }
      departures.put(source, edit);
    }
  }

  boolean hasDeparture(int source) {
    return !departures.isEmpty() && departures.containsKey(source);
  }

  /** Returns whether a confirmation of {@code token} to {@code queue} cannot cover the source. */
  boolean hasLeft(int source, PartitionQueue queue, long token) {
    Departures edit = departures.get(source);
    return edit != null && queue.edits.excludesReturn(edit, token);
  }

  void onAbsent(int source, int siteIndex) {
    getAbsentSources(siteIndex).set(source);
  }

  boolean isAbsent(int source, int siteIndex) {
    return getAbsentSources(siteIndex).get(source);
  }

  /** Call this for a batch whose partition had all of its sources. */
  void onBatchApplied(Batch batch) {
    if (hasRoutes() && batch.oldestNs() >= epochStartNs) {
      for (int source : batch.sources()) {
        if (source != Batch.REDIRECTED && sources.get(source)) {
          sources.clear(source);
        }
      }
    }
  }

  /** Returns whether a source of {@code batch} may be in the partition of {@code queue}. */
  boolean mayHaveMovedTo(PartitionQueue queue, long token, Batch batch) {
    return mayBeInSite(PartitionInfo.getSiteIndex(queue.partitionId), batch)
        && mayHaveMovedTo(queue, token, batch.sources(), batch.getCount());
  }

  /** Caches a negative result. */
  boolean mayBeInSite(int siteIndex, Batch batch) {
    boolean cached = siteIndex < CACHED_SITE_COUNT;
    if (cached && batch.checkedEpochs()[siteIndex] == epoch) {
      return false;
    }
    boolean result = anyMayBeInSite(siteIndex, batch.sources(), batch.getCount(), source -> true);
    if (cached && !result) {
      batch.checkedEpochs()[siteIndex] = epoch;
    }
    return result;
  }

  boolean mayHaveMovedTo(PartitionQueue queue, long token, int[] eventSources, int eventCount) {
    return anyMayBeInSite(
        PartitionInfo.getSiteIndex(queue.partitionId),
        eventSources,
        eventCount,
        source -> !hasLeft(source, queue, token));
  }

  boolean anyMayBeInSite(int siteIndex, int[] eventSources, int eventCount, IntPredicate filter) {
    BitSet absentSources = getAbsentSources(siteIndex);
    for (int index = 0; index < eventCount; index++) {
      int source = eventSources[index];
      if (source != Batch.REDIRECTED
          && sources.get(source)
          && !absentSources.get(source)
          && filter.test(source)) {
        return true;
      }
    }
    return false;
  }

  private BitSet getAbsentSources(int siteIndex) {
    return absentSourcesBySite.computeIfAbsent(siteIndex, key -> new BitSet());
  }
}
