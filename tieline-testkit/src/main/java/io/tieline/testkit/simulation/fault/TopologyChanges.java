package io.tieline.testkit.simulation.fault;

import io.tieline.api.ActorAddress;
import io.tieline.api.ViewDefinition;
import io.tieline.core.topology.ClusterTopology;
import io.tieline.core.topology.PartitionSplitter;
import io.tieline.core.topology.TopologyEditor;
import io.tieline.core.topology.TopologyPlan;
import io.tieline.core.topology.TopologyPlanner;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.testkit.simulation.workload.GridModel;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Live changes of the topology, one at a time. Every actor exists before and after each. */
final class TopologyChanges {

  private final FaultContext context;
  private final GridModel grid;
  private boolean changing;

  TopologyChanges(FaultContext context, GridModel grid) {
    this.context = context;
    this.grid = grid;
  }

  /** Moves meters and transformers to other parents, in any site. */
  void changeTopology(String site) {
    applyChange(
        site,
        current -> {
          grid.moveRandomActors(context.random);
          TopologyPlan plan = TopologyPlanner.planChange(current, grid.getGraph());
          if (!plan.isEmpty()) {
            grid.recordTopology(plan.version());
          }
          return plan;
        });
  }

  /** Moves a view, with its meters, to a random partition of its site. */
  void moveView(String site) {
    applyChange(
        site,
        current -> {
          ActorAddress address =
              context.pickElement(
                  grid.getGraph().views().stream().map(ViewDefinition::address).toList());
          int partitionId = Objects.requireNonNull(current.locateViews().get(address));
          List<PartitionInfo> partitions = current.map().getHomeSite(partitionId).partitions();
          grid.beginViewMove(address);
          return TopologyPlanner.planMove(
              current, Map.of(address, context.pickElement(partitions).id()));
        });
  }

  /** Splits partitions until the site has one for each node. */
  void splitPartitions(String site) {
    long startNs = context.world.getTimeNs();
    startChange(
        site,
        (admin, map) -> {
          grid.beginSplit(site);
          return new PartitionSplitter(admin, map, message -> {})
              .splitSite(site)
              .handle((result, failure) -> {
                // A split is refused, before it changes anything, while too few nodes are ready.
                if (failure != null
                    && !(String.valueOf(failure.getMessage()).contains("ready nodes")
                        && context.hadFaultSince(site, startNs))) {
                  throw new CompletionException(failure);
                }
                return true;
              });
        });
  }

  private void applyChange(String site, Function<ClusterTopology, TopologyPlan> planner) {
    startChange(
        site,
        (admin, map) -> {
          TopologyEditor editor = new TopologyEditor(admin, map);
          return admin
              .retryStep(
                  "reach every site",
                  attempt ->
                      editor
                          .readTopologyOnce(id -> true)
                          .thenApply(current -> {
                            if (!current.unreachableSites().isEmpty()) {
                              throw new AdminException("a site is unreachable");
                            }
                            return current;
                          }))
              .thenCompose(current -> editor.applyPlan(planner.apply(current)));
        });
  }

  private void startChange(
      String site, BiFunction<AdminClient, ClusterMap, CompletableFuture<?>> command) {
    if (changing || context.hasRunningOperation(site)) {
      return;
    }
    context.beginFault(site, () -> {});
    changing = true;
    CompletableFuture<?> change =
        command.apply(context.createAdminClient(site), context.cluster.getNewestMap(site));
    context.trackOperation(
        site,
        change.thenRun(() -> {
          changing = false;
          grid.endChange(context.world.getTimeNs());
        }));
  }
}
