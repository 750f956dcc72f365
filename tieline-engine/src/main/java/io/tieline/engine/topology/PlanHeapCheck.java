package io.tieline.engine.topology;

import io.tieline.api.ActorAddress;
import io.tieline.engine.catalog.operation.HeapCheck;
import io.tieline.engine.catalog.operation.HeapCheck.ActorCounts;
import io.tieline.engine.partition.change.PartitionEdit;
import io.tieline.engine.partition.change.PartitionTopology;
import io.tieline.engine.partition.change.ViewEntry;
import io.tieline.engine.topology.planning.TopologyPlan;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.NodeStatus;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies {@link HeapCheck} to the nodes that gain sources in a topology change. */
final class PlanHeapCheck {
  /**
   * A smaller gain is not checked, so that a routine change never waits for a node that is down.
   */
  private static final int MIN_GAINED_SOURCE_COUNT = 1_000;

  private PlanHeapCheck() {}

  /** Skips a node that does not answer, and a reconciliation, which restores committed changes. */
  static CompletableFuture<?> checkPlan(AdminClient admin, TopologyPlan plan) {
    if (plan.edits().values().stream().anyMatch(edit -> edit.recovery() != null)
        || plan.edits().values().stream()
                .flatMap(edit -> edit.views().stream())
                .mapToLong(view -> view.sourceIds().size())
                .sum()
            < MIN_GAINED_SOURCE_COUNT) {
      return CompletableFuture.completedFuture(true);
    }
    return admin
        .computeInBackground(() -> countActorsOfGainingNodes(plan))
        .thenCompose(countsByNode -> checkNodes(admin, plan.base().map(), countsByNode));
  }

  private static CompletableFuture<?> checkNodes(
      AdminClient admin, ClusterMap map, Map<String, ActorCounts> countsByNode) {
    List<NodeInfo> nodes =
        map.listNodes().stream().filter(node -> countsByNode.containsKey(node.name())).toList();
    return AdminClient.collectResults(nodes, node -> admin.getStatus(node.endpoint()))
        .thenAccept(statuses -> {
          for (NodeStatus status : statuses) {
            HeapCheck.checkActorCounts(
                status,
                countsByNode.getOrDefault(status.node().name(), ActorCounts.NONE),
                map.getSettings());
          }
        });
  }

  private static Map<String, ActorCounts> countActorsOfGainingNodes(TopologyPlan plan) {
    Map<String, Long> gainsByNode = new HashMap<>();
    Map<String, ActorCounts> countsByNode = new HashMap<>();
    plan.base()
        .partitions()
        .forEach((id, part) -> {
          PartitionInfo partition = plan.base().map().findPartition(id);
          PartitionEdit edit = plan.edits().get(id);
          long gain = edit == null ? 0 : countGainedSources(part.topology(), edit);
          ActorCounts counts =
              new ActorCounts(
                  part.topology().sourceCount() + gain, countViews(part.topology(), edit));
          for (String name : partition == null ? List.<String>of() : partition.replicas()) {
            gainsByNode.merge(name, gain, Long::sum);
            countsByNode.merge(name, counts, ActorCounts::addCounts);
          }
        });
    countsByNode
        .keySet()
        .removeIf(name -> gainsByNode.getOrDefault(name, 0L) < MIN_GAINED_SOURCE_COUNT);
    return countsByNode;
  }

  /**
   * {@code base} and an edit in place may list only some views. Those that such an edit removes
   * still count.
   */
  private static long countViews(PartitionTopology base, @Nullable PartitionEdit edit) {
    if (edit == null) {
      return base.viewCount();
    }
    Set<ActorAddress> added = new HashSet<>();
    edit.views().forEach(view -> added.add(view.address()));
    if (!edit.inPlace() && !edit.keepsLinks()) {
      return added.size();
    }
    base.views().forEach(view -> added.remove(view.address()));
    return (long) base.viewCount() + added.size();
  }

  /** Returns a lower bound on the net gain, since the departures include views. */
  private static long countGainedSources(PartitionTopology base, PartitionEdit edit) {
    Set<ActorAddress> gained = new HashSet<>(streamSources(edit.views()).toList());
    streamSources(base.views()).forEach(gained::remove);
    return (long) gained.size() - edit.departures().size();
  }

  private static Stream<ActorAddress> streamSources(List<ViewEntry> views) {
    return views.stream()
        .flatMap(
            view -> view.sourceIds().stream().map(id -> new ActorAddress(view.sourceType(), id)));
  }
}
