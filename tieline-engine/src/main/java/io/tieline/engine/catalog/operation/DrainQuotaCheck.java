package io.tieline.engine.catalog.operation;

import io.tieline.engine.catalog.placement.ReplicaPolicy;
import io.tieline.engine.history.QuotaForecast;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.NodeStatus;
import io.tieline.protocol.admin.ReplicaStatus;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Refuses a drain after which the remaining nodes would expire history or exceed their heaps. The
 * catalog chooses them by loads that change, so this estimates its choice: the allowed node with
 * the least history.
 */
final class DrainQuotaCheck {
  private final QuotaForecast present;
  private final List<SiteMap> sites;
  private final HeapForecast heaps;
  private final Set<String> answeringNodes;
  private final ReplicaPolicy policy;
  private final List<String> remainingNodes;
  private final Map<String, Long> bytesByNode = new HashMap<>();

  private DrainQuotaCheck(
      QuotaForecast present, List<NodeStatus> statuses, ClusterMap map, SiteMap marked) {
    this.present = present;
    sites =
        map.getSites().stream().filter(site -> site.getHostName().equals(marked.name())).toList();
    Map<String, NodeStatus> statusesByNode = new HashMap<>();
    Map<Integer, Long> sourceCounts = new HashMap<>();
    for (NodeStatus status : statuses) {
      statusesByNode.put(status.node().name(), status);
      for (ReplicaStatus replica : status.replicas()) {
        sourceCounts.merge(replica.groupId(), (long) replica.sourceCount(), Math::max);
      }
    }
    heaps =
        new HeapForecast(
            map.getSettings(), sites, statusesByNode::get, id -> sourceCounts.getOrDefault(id, 0L));
    answeringNodes = statusesByNode.keySet();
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
        .thenAcceptBoth(
            AdminClient.collectResults(marked.nodes(), node -> admin.getStatus(node.endpoint())),
            (present, statuses) -> {
              ClusterMap drained =
                  new DrainQuotaCheck(present, statuses, map, marked).placeReplicas(map);
              String deficits =
                  present.withChanges(drained, Map.of()).describeGrowthDeficits(present);
              if (!deficits.isEmpty()) {
                throw new IllegalStateException(
                    "without %s, the nodes of site %s have no room for its history, so the drain would expire the oldest of it; nothing was changed:%s"
                        .formatted(nodeName, marked.name(), deficits + QuotaForecast.REMEDY));
              }
            });
  }

  private ClusterMap placeReplicas(ClusterMap map) {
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
    PartitionInfo kept = new PartitionInfo(partition.id(), List.copyOf(candidates));
    remainingNodes.stream()
        .filter(name -> !partition.replicas().contains(name) && present.hasNode(name))
        .sorted(Comparator.comparingLong(name -> bytesByNode.getOrDefault(name, 0L)))
        .forEach(candidates::add);
    List<String> replicas = selectReplicas(partition, kept, candidates);
    replicas.forEach(name -> addBytes(name, partition, 1));
    replicas.stream()
        .filter(name -> !kept.replicas().contains(name))
        .forEach(name -> heaps.addReplica(partition, name));
    return new PartitionInfo(partition.id(), replicas);
  }

  /** Throws if the drain would leave {@code partition} with fewer replicas for lack of heap. */
  private List<String> selectReplicas(
      PartitionInfo partition, PartitionInfo kept, List<String> candidates) {
    List<String> smallNodes =
        candidates.stream()
            .filter(name ->
                !kept.replicas().contains(name)
                    && answeringNodes.contains(name)
                    && !heaps.fitsReplica(kept, name))
            .toList();
    List<String> replicas =
        policy.selectReplicas(
            candidates.stream().filter(name -> !smallNodes.contains(name)).toList());
    if (replicas.size()
        < Math.min(partition.replicas().size(), policy.selectReplicas(candidates).size())) {
      throw new IllegalStateException(
          "the drain needs another replica of partition %d, whose sources would exceed the heap of %s; nothing was changed. Restart such a node with a larger -Xmx in TIELINE_JAVA_OPTIONS, or add nodes"
              .formatted(partition.id(), String.join(", ", smallNodes)));
    }
    return replicas;
  }

  private void addBytes(String nodeName, PartitionInfo partition, int sign) {
    bytesByNode.merge(nodeName, sign * present.getPartitionBytes(partition.id()), Long::sum);
  }
}
