package io.tieline.engine.history;

import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.PartitionInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A {@link QuotaForecast} that follows a series of moves of replicas, at a low cost for each. */
public final class ReplicaMoveForecast {
  private final QuotaForecast present;
  private final Map<String, Double> presentUsages;
  private final Map<String, Double> usages;
  private final Map<Integer, PartitionInfo> presentPartitions = new HashMap<>();
  private final Map<Integer, PartitionInfo> partitions;

  public ReplicaMoveForecast(ClusterMap map, List<HistoryCapacity> capacities) {
    present = new QuotaForecast(map, capacities);
    presentUsages = present.computeUsages();
    usages = new HashMap<>(presentUsages);
    map.getSites().stream()
        .flatMap(site -> site.partitions().stream())
        .forEach(partition -> presentPartitions.put(partition.id(), partition));
    partitions = new HashMap<>(presentPartitions);
  }

  /**
   * Returns whether any partition would expire history if {@code target} joined {@code moved},
   * which lists it already. The capacity of {@code target} must be known. A node that has not
   * reported its own may be empty or full, and the move must be safe in both cases.
   */
  public boolean expiresHistory(PartitionInfo moved, String target) {
    Map<String, Double> newUsages = new HashMap<>(usages);
    return addUsage(newUsages, moved.id(), target) > 1
        && partitions.values().stream()
            .map(partition -> partition.id() == moved.id() ? moved : partition)
            .filter(partition -> partition.replicas().contains(target))
            .anyMatch(partition ->
                exceedsQuotas(partition, newUsages, 0)
                    || exceedsQuotas(partition, newUsages, Double.POSITIVE_INFINITY));
  }

  private boolean exceedsQuotas(
      PartitionInfo partition, Map<String, Double> newUsages, double unknownUsage) {
    double presentUsage =
        QuotaForecast.findMajorityUsage(
            presentUsages,
            Objects.requireNonNull(presentPartitions.get(partition.id())),
            unknownUsage);
    return QuotaForecast.findMajorityUsage(newUsages, partition, unknownUsage)
        > Math.max(1, (1 + QuotaForecast.TOLERATED_GROWTH) * presentUsage);
  }

  /** The node that leaves {@code moved} keeps its usage, since it still has the files. */
  public void addMove(PartitionInfo moved, String target) {
    partitions.replace(moved.id(), moved);
    if (present.hasNode(target)) {
      addUsage(usages, moved.id(), target);
    }
  }

  private double addUsage(Map<String, Double> usagesByNode, int partitionId, String nodeName) {
    return usagesByNode.merge(
        nodeName,
        (double) present.getPartitionBytes(partitionId)
            / Math.max(1, present.computeQuotaBytes(nodeName)),
        Double::sum);
  }
}
