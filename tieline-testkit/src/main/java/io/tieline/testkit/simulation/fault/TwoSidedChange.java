package io.tieline.testkit.simulation.fault;

import io.tieline.api.ViewDefinition;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.planning.ClusterTopology;
import io.tieline.engine.topology.planning.TopologyPlan;
import io.tieline.engine.topology.planning.TopologyPlanner;
import io.tieline.grid.topology.Transformer;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.testkit.simulation.oracle.ViewHistory;
import io.tieline.testkit.simulation.oracle.Violation;
import io.tieline.testkit.simulation.workload.GridModel;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * An operator on each side of a cut applies the same file. In some runs the file has a move across
 * the cut, and in some each operator also adds the same new meter to their own site. Afterward no
 * meter may be in two partitions, and the nodes must have relinked every view by themselves.
 */
public final class TwoSidedChange {
  private static final String NEW_ID = "new";

  /** Few of a round's random moves stay within a side. */
  private static final int MOVE_ROUND_COUNT = 10;

  private final FaultContext context;
  private final GridModel grid;
  private final List<List<String>> sides;
  private final boolean addsMeter;
  private final Set<String> changedSites = new HashSet<>();

  TwoSidedChange(FaultContext context, GridModel grid, List<List<String>> sides) {
    this.context = context;
    this.grid = grid;
    this.sides = sides;
    addsMeter = context.random.nextInt(4) == 0;
  }

  /** Throws {@link AdminException} until every site is reachable and none has skipped another. */
  public static ClusterTopology requireRepairedSites(ClusterTopology current) {
    if (!current.unreachableSites().isEmpty()
        || current.map().getSites().stream()
            .anyMatch(site -> !site.summary().skippedSites().isEmpty())) {
      throw new AdminException("a site is unreachable, or has not been relinked");
    }
    return current;
  }

  CompletableFuture<?> run(AdminClient admin, ClusterMap map) {
    List<Transformer> former = grid.listTransformers();
    // In a grid this small, a moved transformer often makes the change wait for the heal.
    boolean movesTransformers = context.random.nextBoolean();
    for (int round = movesTransformers ? 2 : MOVE_ROUND_COUNT; round > 0; round--) {
      sides.forEach(side -> grid.moveRandomActors(context.random, side, movesTransformers));
    }
    if (context.random.nextInt(4) == 0) {
      grid.moveRandomActors(context.random, context.cluster.listSites(), true);
    }
    // A site that is cut off numbers its change without the other sites' newest versions.
    grid.recordPartialTopologies(
        site ->
            Objects.requireNonNull(context.cluster.getNewestMap(site).findSite(site))
                .topologyVersion(),
        former);
    TopologyEditor editor = new TopologyEditor(admin, map);
    return AdminClient.runForEach(sides, side -> applyFile(side.getFirst()))
        .thenCompose(ignored -> editor.applyChange(id -> true, this::planRemainder))
        .thenCompose(ignored ->
            admin.retryStep(
                "read the result",
                attempt ->
                    editor
                        .readTopologyOnce(id -> false)
                        .thenApply(TwoSidedChange::requireRepairedSites)))
        .thenAccept(this::recordVersions);
  }

  private CompletableFuture<Void> applyFile(String site) {
    List<Transformer> transformers = new ArrayList<>(grid.listTransformers());
    if (addsMeter) {
      String id = NEW_ID + "-" + site;
      transformers.add(new Transformer(id, id, id, site, 0, List.of(NEW_ID)));
    }
    // The operator knows only what a node of the site knows.
    ClusterMap map =
        context.cluster.listNodes(site).stream()
            .map(node -> node.getNode().getDirectory().getMap())
            .filter(Objects::nonNull)
            .findFirst()
            .orElseGet(() -> context.cluster.getNewestMap(site));
    return new TopologyEditor(context.createAdminClient(site), map, site)
        .applyChange(
            id -> true,
            current ->
                TopologyPlanner.planChange(checkOwners(current), grid.buildGraph(transformers)))
        .thenAccept(plan -> {
          List<String> sites =
              plan.base().listReachableSites().stream().map(SiteMap::name).toList();
          context.world.writeLog("fault", "applied " + plan.edits().size() + " edits in " + sites);
          changedSites.addAll(sites);
          grid.endChange(context.world.getTimeNs(), sites);
        });
  }

  /** Removes the new meter, and changes a site that other faults kept both operators from. */
  private TopologyPlan planRemainder(ClusterTopology current) {
    TopologyPlan plan =
        TopologyPlanner.planChange(checkOwners(requireRepairedSites(current)), grid.getGraph());
    if (!plan.isEmpty() && !addsMeter && changedSites.containsAll(context.cluster.listSites())) {
      throw new Violation(
          "topology",
          "after the repair the cluster differs from the file: " + plan.diff().listGroups());
    }
    return plan;
  }

  private static ClusterTopology checkOwners(ClusterTopology current) {
    Set<String> ids = new HashSet<>();
    for (ViewDefinition view : current.toGraph().views()) {
      for (String id : view.sourceIds()) {
        if (!ids.add(id)) {
          throw new Violation(
              "P2", "meter " + id + " is owned twice, the second time in " + view.site());
        }
      }
    }
    return current;
  }

  /** From its final topology version on, each view has only the meters of the file. */
  private void recordVersions(ClusterTopology current) {
    current.partitions().values().stream()
        .flatMap(part -> part.topology().views().stream())
        .filter(entry -> !entry.isRemote())
        .forEach(entry -> {
          ViewHistory view = grid.getView(entry.address());
          view.recordMeters(entry.topologyVersion(), view.getMeters());
        });
  }
}
