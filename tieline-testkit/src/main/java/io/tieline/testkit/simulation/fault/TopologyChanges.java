package io.tieline.testkit.simulation.fault;

import io.tieline.api.ActorAddress;
import io.tieline.engine.topology.PartitionSplitter;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.planning.TopologyPlan;
import io.tieline.engine.topology.planning.TopologyPlanner;
import io.tieline.grid.actors.GridTypes;
import io.tieline.grid.topology.Transformer;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.testkit.grid.ChangeFile;
import io.tieline.testkit.simulation.workload.GridModel;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;

/** Live changes of the topology, one at a time. Every actor exists before and after each. */
final class TopologyChanges {

  private final FaultContext context;
  private final GridModel grid;
  private boolean changing;

  TopologyChanges(FaultContext context, GridModel grid) {
    this.context = context;
    this.grid = grid;
  }

  /** Moves meters and transformers to other parents, in any site, once all are reachable. */
  void changeTopology(String site) {
    if (context.random.nextBoolean()) {
      startChange(site, this::applyChangeFile);
      return;
    }
    startChange(
        site,
        (admin, map) -> {
          grid.moveRandomActors(context.random, context.cluster.listSites(), true);
          return new TopologyEditor(admin, map)
              .applyChange(
                  id -> true,
                  current -> {
                    TwoSidedChange.requireRepairedSites(current);
                    TopologyPlan plan = TopologyPlanner.planChange(current, grid.getGraph());
                    if (!plan.isEmpty()) {
                      grid.recordTopology(plan.version());
                    }
                    return plan;
                  });
        });
  }

  /** Runs {@code topology apply --changes}. A file that moves only meters is planned in place. */
  private CompletableFuture<?> applyChangeFile(AdminClient admin, ClusterMap map) {
    List<Transformer> before = grid.listTransformers();
    grid.moveRandomActors(context.random, map.listSiteNames(), context.random.nextInt(4) == 0);
    var changes =
        ChangeFile.createChanges(
            before,
            grid.listTransformers(),
            map.listSiteNames(),
            map.getSettings().applicationSettings());
    TopologyEditor editor = new TopologyEditor(admin, map);
    return admin.retryStep(
        "apply the changes",
        attempt ->
            editor
                .planChangesOnce(changes)
                .thenCompose(plan -> {
                  if (!plan.isEmpty()
                      && plan.diff().listGroups().stream()
                          .allMatch(group -> group.type().equals(GridTypes.METER))) {
                    grid.recordLinks(plan.version());
                  } else if (!plan.isEmpty()) {
                    grid.recordTopology(plan.version());
                  }
                  return editor
                      .commitPlanOnce(plan)
                      .thenCompose(change -> editor.waitUntilFinished(plan, change));
                })
                .thenAccept(TopologyChanges::requireFinished));
  }

  /** The command exits with 1 if a recovery has lost its change, and the operator repeats it. */
  private static void requireFinished(boolean finished) {
    if (!finished) {
      throw new AdminException("a later change has replaced the change of the file");
    }
  }

  /** Applies one file on both {@code sides} of a cut at once. */
  void changeBothSides(String site, List<List<String>> sides) {
    startChange(site, (admin, map) -> new TwoSidedChange(context, grid, sides).run(admin, map));
  }

  /** Moves a view, with its meters, to a random partition of its site. */
  void moveView(String site) {
    ActorAddress address = context.pickElement(grid.getGraph().views()).address();
    startChange(
        site,
        (admin, map) ->
            moveView(
                context,
                new TopologyEditor(admin, map),
                address,
                () -> grid.beginViewMove(address)));
  }

  /** Calls {@code planListener} whenever the move is planned. */
  static CompletableFuture<?> moveView(
      FaultContext context, TopologyEditor editor, ActorAddress address, Runnable planListener) {
    return editor.applyChange(
        id -> true,
        current -> {
          Integer partitionId = current.locateViews().get(address);
          if (partitionId == null) {
            throw new AdminException(address + " is unreachable");
          }
          List<PartitionInfo> partitions = current.map().getHomeSite(partitionId).partitions();
          planListener.run();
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
          grid.endChange(context.world.getTimeNs(), context.cluster.listSites());
        }));
  }
}
