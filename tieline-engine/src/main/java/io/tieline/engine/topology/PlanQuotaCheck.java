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
  record Transfer(int originId, int destinationId) {}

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
    Map<Transfer, Double> shares = new HashMap<>();
    for (PartitionEdit edit : plan.edits().values()) {
      for (PartitionEdit.Move move : edit.arrivals()) {
        shares.merge(
            new Transfer(move.peerId(), edit.partitionId()),
            1.0 / Math.max(1, countSources(plan, move.peerId())),
            (sum, share) -> Math.min(1, sum + share));
      }
    }
    return checkTransfers(admin, plan.base().map(), shares);
  }

  /** {@code shares} are the parts of their origins' history that the transfers copy. */
  static CompletableFuture<Boolean> checkTransfers(
      AdminClient admin, ClusterMap map, Map<Transfer, Double> shares) {
    Set<String> nodeNames = new HashSet<>();
    for (Transfer transfer : shares.keySet()) {
      nodeNames.addAll(listReplicas(map, transfer.originId()));
      nodeNames.addAll(listReplicas(map, transfer.destinationId()));
    }
    return QuotaForecast.collectForecast(
            admin,
            map,
            map.listNodes().stream().filter(node -> nodeNames.contains(node.name())).toList())
        .thenApply(present -> {
          String deficits =
              present
                  .withChanges(map, estimateBytes(shares, present))
                  .describeGrowthDeficits(present);
          if (!deficits.isEmpty()) {
            throw new IllegalArgumentException(
                "the nodes have no room for the stored readings of the moved sources, so the change would expire their oldest history; no source has moved:"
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

  /** An origin keeps its own copy of the moved readings. */
  private static Map<Integer, Long> estimateBytes(
      Map<Transfer, Double> shares, QuotaForecast present) {
    Map<Integer, Long> bytesByPartition = new HashMap<>();
    shares.forEach((transfer, share) -> {
      int id = transfer.destinationId();
      long movedBytes = (long) (share * present.getPartitionBytes(transfer.originId()));
      bytesByPartition.put(
          id, bytesByPartition.getOrDefault(id, present.getPartitionBytes(id)) + movedBytes);
    });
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
