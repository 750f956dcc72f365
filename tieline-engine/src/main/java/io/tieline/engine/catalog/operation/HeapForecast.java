package io.tieline.engine.catalog.operation;

import io.tieline.protocol.admin.NodeStatus;
import io.tieline.protocol.admin.ReplicaStatus;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Applies the sources' part of {@link HeapCheck} to a series of moves of replicas. */
public final class HeapForecast {
  private final ClusterSettings settings;
  private final Set<Integer> siteIndexes;
  private final Function<String, @Nullable NodeStatus> statusFinder;
  private final IntToLongFunction sourceCounter;

  /** The sources of the forecast's sites, after the moves so far. */
  private final Map<String, Long> sourceCountsByNode = new HashMap<>();

  /**
   * @param sites those whose replicas move; the nodes' statuses give the sources of the others
   * @param sourceCounter gives the number of sources of a partition id
   */
  public HeapForecast(
      ClusterSettings settings,
      List<SiteMap> sites,
      Function<String, @Nullable NodeStatus> statusFinder,
      IntToLongFunction sourceCounter) {
    this.settings = settings;
    this.statusFinder = statusFinder;
    this.sourceCounter = sourceCounter;
    siteIndexes = sites.stream().map(SiteMap::getIndex).collect(Collectors.toSet());
    for (SiteMap site : sites) {
      site.partitions()
          .forEach(partition -> partition.replicas().forEach(name -> addReplica(partition, name)));
    }
  }

  /**
   * Returns whether {@code target} can join the other replicas of {@code partition}. A heap that is
   * too small by the estimate suffices if one of them runs with no more room.
   */
  public boolean fitsReplica(PartitionInfo partition, String target) {
    NodeStatus status = statusFinder.apply(target);
    double maxUsage =
        partition.replicas().stream()
            .filter(name -> !name.equals(target))
            .map(statusFinder)
            .filter(Objects::nonNull)
            .mapToDouble(replica -> estimateUsage(replica, 0))
            .reduce(1, Math::max);
    return status != null
        && estimateUsage(status, sourceCounter.applyAsLong(partition.id())) <= maxUsage;
  }

  public void addReplica(PartitionInfo partition, String nodeName) {
    sourceCountsByNode.merge(nodeName, sourceCounter.applyAsLong(partition.id()), Long::sum);
  }

  /**
   * Returns the heap that a node needs with {@code addedCount} more sources, divided by its own.
   */
  private double estimateUsage(NodeStatus status, long addedCount) {
    long otherSiteCount =
        status.replicas().stream()
            .filter(replica -> !siteIndexes.contains(PartitionInfo.getSiteIndex(replica.groupId())))
            .mapToLong(ReplicaStatus::sourceCount)
            .sum();
    long sourceCount =
        otherSiteCount + sourceCountsByNode.getOrDefault(status.node().name(), 0L) + addedCount;
    return (double)
            HeapCheck.computeRequiredBytes(new HeapCheck.ActorCounts(sourceCount, 0), settings)
        / status.maxHeapBytes();
  }
}
