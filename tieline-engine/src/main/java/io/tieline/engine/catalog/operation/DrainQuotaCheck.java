package io.tieline.engine.catalog.operation;

import io.tieline.engine.catalog.placement.ReplicaPolicy;
import io.tieline.engine.history.QuotaForecast;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Refuses a drain after which the remaining nodes would expire history. The catalog chooses them by
 * loads that change, so this estimates its choice: the allowed node with the least history.
 */
final class DrainQuotaCheck {
  private final QuotaForecast present;
  private final ReplicaPolicy policy;
  private final List<String> remainingNodes;
  private final Map<String, Long> bytesByNode = new HashMap<>();

  private DrainQuotaCheck(QuotaForecast present, SiteMap marked) {
    this.present = present;
    policy = new ReplicaPolicy(marked.nodes(), marked.drainingNodes());
    remainingNodes =
        marked.nodes().stream()
            .map(NodeInfo::name)
            .filter(name -> !marked.drainingNodes().contains(name))
            .toList();
  }

  /** {@code marked} is the node's site with the node as draining. */
  static CompletableFuture<Void> checkDrain(
      AdminClient admin, ClusterMap map, SiteMap marked, String nodeName) {
    return QuotaForecast.collectForecast(admin, map, marked.nodes())
        .thenAccept(present -> {
          ClusterMap drained = new DrainQuotaCheck(present, marked).placeReplicas(map, marked);
          String deficits = present.withChanges(drained, Map.of()).describeGrowthDeficits(present);
          if (!deficits.isEmpty()) {
            throw new IllegalStateException(
                "without %s, the nodes of site %s have no room for its history, so the drain would expire the oldest of it; nothing was changed:%s"
                    .formatted(nodeName, marked.name(), deficits + QuotaForecast.REMEDY));
          }
        });
  }

  private ClusterMap placeReplicas(ClusterMap map, SiteMap marked) {
    List<SiteMap> sites =
        map.getSites().stream().filter(site -> site.getHostName().equals(marked.name())).toList();
    for (SiteMap site : sites) {
      for (PartitionInfo partition : site.partitions()) {
        partition.replicas().forEach(name -> addBytes(name, partition, 1));
      }
    }
    List<SiteMap> placedSites = new ArrayList<>(map.getSites());
    for (SiteMap site : sites) {
      SiteMap placed = site;
      for (PartitionInfo partition : site.partitions()) {
        placed = placed.withGroup(placePartition(partition));
      }
      placedSites.set(site.getIndex(), placed);
    }
    return new ClusterMap(map.getSettings(), placedSites);
  }

  /** A group that shrinks may keep any of its replicas, so this keeps those with the least room. */
  private PartitionInfo placePartition(PartitionInfo partition) {
    partition.replicas().forEach(name -> addBytes(name, partition, -1));
    List<String> candidates = new ArrayList<>();
    remainingNodes.stream()
        .filter(partition.replicas()::contains)
        .sorted(Comparator.comparingLong(present::getLimitBytes))
        .forEach(candidates::add);
    remainingNodes.stream()
        .filter(name -> !partition.replicas().contains(name) && present.hasNode(name))
        .sorted(Comparator.comparingLong(name -> bytesByNode.getOrDefault(name, 0L)))
        .forEach(candidates::add);
    List<String> replicas = policy.selectReplicas(candidates);
    replicas.forEach(name -> addBytes(name, partition, 1));
    return new PartitionInfo(partition.id(), replicas);
  }

  private void addBytes(String nodeName, PartitionInfo partition, int sign) {
    bytesByNode.merge(nodeName, sign * present.getPartitionBytes(partition.id()), Long::sum);
  }
}
