package io.tieline.engine.topology;

import io.tieline.api.ActorAddress;
import io.tieline.engine.history.QuotaForecast;
import io.tieline.engine.history.SourceSample;
import io.tieline.engine.partition.change.PartitionEdit;
import io.tieline.engine.topology.planning.ClusterTopology;
import io.tieline.engine.topology.planning.TopologyPlan;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.StandbyLayout;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.EditVersions;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.ToDoubleBiFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** Refuses a topology change whose moved readings would make their new nodes expire history. */
final class PlanQuotaCheck {
  record Transfer(int originId, int destinationId) {}

  private PlanQuotaCheck() {}

  /**
   * Skips a reconciliation, which restores committed changes. A change that adds few sources to
   * each node is routine: it hardly waits for a node that is down, and its shares have no margin,
   * since the margins of many small transfers would refuse it on nodes that are always full.
   */
  static CompletableFuture<Boolean> checkPlan(AdminClient admin, TopologyPlan plan) {
    if (plan.edits().values().stream().anyMatch(edit -> edit.recovery() != null)
        || plan.edits().values().stream().allMatch(edit -> edit.arrivals().isEmpty())) {
      return CompletableFuture.completedFuture(true);
    }
    Map<Transfer, Set<ActorAddress>> movedActors = new HashMap<>();
    for (PartitionEdit edit : plan.edits().values()) {
      for (PartitionEdit.Move move : edit.arrivals()) {
        movedActors
            .computeIfAbsent(new Transfer(move.peerId(), edit.partitionId()), _ -> new HashSet<>())
            .add(move.address());
      }
    }
    if (hasLargeGain(plan)) {
      return checkTransfers(admin, plan.base(), movedActors);
    }
    ClusterMap map = plan.base().map();
    List<PartitionInfo> partitions =
        movedActors.keySet().stream()
            .flatMap(transfer -> Stream.of(transfer.originId(), transfer.destinationId()))
            .distinct()
            .map(map::findPartition)
            .filter(Objects::nonNull)
            .toList();
    return QuotaForecast.collectMajorityForecast(
            admin, map, listAffectedNodes(plan.base(), movedActors.keySet()), partitions)
        .thenCompose(
            present -> checkShares(admin, map, movedActors, present, SourceSample::measureShare));
  }

  /** {@code movedActors} are sources, or views that move with their sources. */
  static CompletableFuture<Boolean> checkTransfers(
      AdminClient admin, ClusterTopology base, Map<Transfer, Set<ActorAddress>> movedActors) {
    ClusterMap map = base.map();
    return QuotaForecast.collectForecast(admin, map, listAffectedNodes(base, movedActors.keySet()))
        .thenCompose(
            present -> checkShares(admin, map, movedActors, present, SourceSample::estimateShare));
  }

  /**
   * Includes the nodes that keep a standby copy of a destination, which grows too. A change during
   * a network partition does not wait for them.
   */
  private static List<NodeInfo> listAffectedNodes(ClusterTopology base, Set<Transfer> transfers) {
    ClusterMap map = base.map();
    Set<NodeInfo> nodes = new HashSet<>();
    for (Transfer transfer : transfers) {
      SiteMap destination = map.getHomeSite(transfer.destinationId());
      nodes.addAll(map.getHomeSite(transfer.originId()).nodes());
      nodes.addAll(destination.nodes());
      StandbyLayout.findStandbySite(map, destination)
          .filter(base.listReachableSites()::contains)
          .ifPresent(site -> nodes.addAll(site.nodes()));
    }
    return map.listNodes().stream().filter(nodes::contains).toList();
  }

  /** Samples the origins only if their whole history would not fit. */
  private static CompletableFuture<Boolean> checkShares(
      AdminClient admin,
      ClusterMap map,
      Map<Transfer, Set<ActorAddress>> movedActors,
      QuotaForecast present,
      ToDoubleBiFunction<SourceSample, Predicate<ActorAddress>> shareEstimator) {
    if (describeDeficits(present, map, movedActors.keySet(), _ -> 1).isEmpty()) {
      return CompletableFuture.completedFuture(true);
    }
    Map<Integer, SourceSample> samplesByOrigin = new HashMap<>();
    return AdminClient.runForEach(
            movedActors.keySet().stream().map(Transfer::originId).distinct().sorted().toList(),
            id ->
                SourceSample.readSample(admin, map, id)
                    .thenAccept(sample -> samplesByOrigin.put(id, sample)))
        .thenApply(ignored -> {
          String deficits =
              describeDeficits(
                  present,
                  map,
                  movedActors.keySet(),
                  transfer ->
                      shareEstimator.applyAsDouble(
                          Objects.requireNonNull(samplesByOrigin.get(transfer.originId())),
                          Objects.requireNonNull(movedActors.get(transfer))::contains));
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

  /** {@code shares} gives the part of its origin's history that a transfer copies. */
  private static String describeDeficits(
      QuotaForecast present,
      ClusterMap map,
      Set<Transfer> transfers,
      ToDoubleFunction<Transfer> shares) {
    // An origin keeps its own copy of the moved readings.
    Map<Integer, Long> bytesByPartition = new HashMap<>();
    for (Transfer transfer : transfers) {
      int id = transfer.destinationId();
      long movedBytes =
          (long) (shares.applyAsDouble(transfer) * present.getPartitionBytes(transfer.originId()));
      bytesByPartition.put(
          id, bytesByPartition.getOrDefault(id, present.getPartitionBytes(id)) + movedBytes);
    }
    return present.withChanges(map, bytesByPartition).describeGrowthDeficits(present);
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
