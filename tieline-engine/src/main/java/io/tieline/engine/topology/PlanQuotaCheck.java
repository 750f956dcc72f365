package io.tieline.engine.topology;

import io.tieline.engine.history.QuotaForecast;
import io.tieline.engine.partition.change.PartitionEdit;
import io.tieline.engine.topology.planning.ClusterTopology;
import io.tieline.engine.topology.planning.TopologyPlan;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.EditVersions;
import io.tieline.protocol.cluster.PartitionInfo;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Refuses a topology change whose moved readings would make their new nodes expire history. */
final class PlanQuotaCheck {
  private PlanQuotaCheck() {}

  /**
   * Skips a reconciliation, which restores committed changes. It also skips a change that adds few
   * sources to each node, so that a routine one never waits for a node that is down.
   */
  static CompletableFuture<Boolean> checkPlan(AdminClient admin, TopologyPlan plan) {
    if (plan.edits().values().stream().anyMatch(edit -> edit.recovery() != null)
        || !hasLargeGain(plan)) {
      return CompletableFuture.completedFuture(true);
    }
    ClusterMap map = plan.base().map();
    Set<String> nodeNames = new HashSet<>();
    plan.edits().keySet().forEach(id -> nodeNames.addAll(listReplicas(map, id)));
    return QuotaForecast.collectForecast(
            admin,
            map,
            map.listNodes().stream().filter(node -> nodeNames.contains(node.name())).toList())
        .thenApply(present -> {
          String deficits =
              present
                  .withChanges(map, estimateBytes(plan, present))
                  .describeGrowthDeficits(present);
          if (!deficits.isEmpty()) {
            throw new IllegalArgumentException(
                "the nodes have no room for the stored readings of the moved sources, so the change would expire their oldest history; nothing was changed:"
                    + deficits
                    + QuotaForecast.REMEDY);
          }
          return true;
        });
  }

  private static boolean hasLargeGain(TopologyPlan plan) {
    ClusterMap map = plan.base().map();
    Map<String, Double> excessGains = new HashMap<>();
    for (PartitionEdit edit : plan.edits().values()) {
      for (String name : listReplicas(map, edit.partitionId())) {
        excessGains.merge(name, (double) edit.arrivals().size(), Double::sum);
      }
    }
    map.getSites().stream()
        .flatMap(site -> site.partitions().stream())
        .forEach(partition -> {
          double toleratedGain =
              QuotaForecast.TOLERATED_GROWTH * countSources(plan, partition.id());
          partition
              .replicas()
              .forEach(name -> excessGains.merge(name, -toleratedGain, Double::sum));
        });
    return excessGains.values().stream().anyMatch(gain -> gain > 0);
  }

  /** Each moved source brings an equal share of its former partition, which keeps its own copy. */
  private static Map<Integer, Long> estimateBytes(TopologyPlan plan, QuotaForecast present) {
    Map<Integer, Long> bytesByPartition = new HashMap<>();
    for (PartitionEdit edit : plan.edits().values()) {
      Map<Integer, Long> countsByOrigin = new HashMap<>();
      edit.arrivals().forEach(move -> countsByOrigin.merge(move.peerId(), 1L, Long::sum));
      long byteCount = present.getPartitionBytes(edit.partitionId());
      for (Map.Entry<Integer, Long> origin : countsByOrigin.entrySet()) {
        double share =
            (double) origin.getValue()
                / Math.max(origin.getValue(), countSources(plan, origin.getKey()));
        byteCount += (long) (share * present.getPartitionBytes(origin.getKey()));
      }
      bytesByPartition.put(edit.partitionId(), byteCount);
    }
    return bytesByPartition;
  }

  /** For a partition that the plan has not read, the map gives an upper bound. */
  private static long countSources(TopologyPlan plan, int partitionId) {
    ClusterTopology.Part part = plan.base().partitions().get(partitionId);
    return part == null
        ? EditVersions.findPublished(plan.base().map(), partitionId).handleCount()
        : part.topology().sourceCount();
  }

  private static List<String> listReplicas(ClusterMap map, int partitionId) {
    PartitionInfo partition = map.findPartition(partitionId);
    return partition == null ? List.of() : partition.replicas();
  }
}
