package io.tieline.engine.catalog.balance;

import io.tieline.engine.catalog.placement.PlacementLimits;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds a partition that is too hot for balancing to help, because its owner would carry far more
 * than the mean even with nothing else. A split cannot be undone, so the load must keep the owner
 * near saturation. It also finds one that has grown to twice the usual size, outside a peak.
 *
 * <p>Throttling: a site starts one split in each {@link #HOT_DURATION_NS}, and the required time
 * doubles with each attempt on the same partition, whose load may come from a single source.
 */
public final class SplitPolicy {
  /** Starts a split, unless one is running. */
  public interface Splitter {
    void splitPartition(int partitionId, int partCount);
  }

  private static final double MIN_EVENTS_PER_S = 20_000;
  private static final double MIN_LOAD_PER_MEAN = 2;
  private static final long HOT_DURATION_NS = 30_000_000_000L;
  private static final int MAX_DOUBLING_COUNT = 7;
  private static final int MAX_PART_COUNT = 8;
  private static final int MAX_PARTITIONS_PER_NODE = 4;

  private final Splitter splitter;
  private final Map<Integer, Long> hotSinceNs = new HashMap<>();
  private final Map<Integer, Integer> attemptCounts = new HashMap<>();
  private long lastRoundNs;

  SplitPolicy(Splitter splitter) {
    this.splitter = splitter;
  }

  /** Call this in each round in which no group has to move. */
  void checkPartitions(SiteMap site, SiteObserver observer, long nowNs) {
    List<String> nodeNames =
        site.nodes().stream()
            .map(NodeInfo::name)
            .filter(name -> !site.drainingNodes().contains(name))
            .toList();
    List<Integer> ids = site.partitions().stream().map(PartitionInfo::id).toList();
    double meanLoad = ids.stream().mapToDouble(observer::getLoad).sum() / nodeNames.size();
    double hotLoad = Math.max(MIN_EVENTS_PER_S, MIN_LOAD_PER_MEAN * meanLoad);
    if (nowNs - lastRoundNs >= HOT_DURATION_NS) {
      hotSinceNs.clear();
    }
    lastRoundNs = nowNs;
    List<Integer> hotIds =
        site.partitions().stream()
            .filter(group ->
                isOversized(group.id(), observer)
                    || (observer.getLoad(group.id()) >= hotLoad
                        && observer.getUtilization(group.replicas().getFirst()).isNearSaturation()))
            .map(PartitionInfo::id)
            .toList();
    hotSinceNs.keySet().retainAll(hotIds);
    hotIds.forEach(id -> hotSinceNs.putIfAbsent(id, nowNs));
    if (!site.topologyStable()
        || !nodeNames.stream().allMatch(name -> observer.isStable(name) || observer.isDead(name))) {
      return;
    }
    ids.stream()
        .filter(id ->
            ids.size() < MAX_PARTITIONS_PER_NODE * nodeNames.size() || isOversized(id, observer))
        .filter(id -> nowNs - hotSinceNs.getOrDefault(id, nowNs) >= getRequiredDurationNs(id))
        .max(Comparator.comparingDouble(observer::getLoad))
        .ifPresent(id -> {
          hotSinceNs.clear();
          attemptCounts.merge(id, 1, Integer::sum);
          // More than two parts are useful only while some nodes own nothing.
          int maxPartCount = Math.clamp(nodeNames.size() - ids.size() + 1, 2, MAX_PART_COUNT);
          splitter.splitPartition(
              id, Math.clamp((int) (observer.getLoad(id) / meanLoad), 2, maxPartCount));
        });
  }

  private static boolean isOversized(int partitionId, SiteObserver observer) {
    SiteObserver.Owner owner = observer.findOwner(partitionId);
    return owner != null
        && owner.replica().sourceCount() > 2L * PlacementLimits.DEFAULT.maxSourceCount()
        && !observer.isAtPeak();
  }

  private long getRequiredDurationNs(int partitionId) {
    return HOT_DURATION_NS
        << Math.min(MAX_DOUBLING_COUNT, attemptCounts.getOrDefault(partitionId, 0));
  }
}
