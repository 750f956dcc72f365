package io.tieline.testkit.simulation.fault;

import io.tieline.engine.catalog.operation.MembershipEditor;
import io.tieline.engine.catalog.operation.UnsalvagedHistoryException;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.raft.GroupStatus;
import io.tieline.raft.Replica;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.simulation.oracle.Disruptions;
import io.tieline.testkit.simulation.oracle.RemovalRefusalChecker;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** What an operator does to a running cluster. Alone, none of it may make a site unavailable. */
final class NodeOperations {
  private static final int REPLICA_COUNT = 3;

  /** Keeps one of the nodes that the site's clients were configured with. */
  private static final int MAX_OPERATIONS_PER_SITE = 2;

  private final FaultContext context;
  private final SimulatedCluster cluster;
  private final Map<String, Integer> operationCounts = new HashMap<>();
  private final Map<String, Long> transferTimesNs = new HashMap<>();

  NodeOperations(FaultContext context) {
    this.context = context;
    cluster = context.cluster;
  }

  void addNode(String site) {
    startOperation(site, site, editors -> addNewNode(editors, site));
  }

  /** Drains a node and returns it to service. */
  void drainNode(SimulatedNode node) {
    startOperation(
        node.getSite(),
        node,
        editors ->
            ensureSpareNode(editors, node.getSite())
                .thenCompose(ignored -> editors.get().drainNode(node.getName()))
                .thenCompose(ignored -> editors.get().addNode(node.getInfo())));
  }

  /** The removed node keeps running. One with a deposed history returns to service instead. */
  void removeNode(SimulatedNode node) {
    startOperation(
        node.getSite(),
        node,
        editors -> {
          context.disruptions.exemptHost(node.getName(), Long.MAX_VALUE);
          return ensureSpareNode(editors, node.getSite())
              .thenCompose(ignored -> editors.get().removeNode(node.getName()))
              .thenRun(node::markRemoved)
              .exceptionallyCompose(failure -> {
                if (!(AdminClient.unwrapFailure(failure)
                    instanceof UnsalvagedHistoryException refusal)) {
                  return CompletableFuture.failedFuture(failure);
                }
                RemovalRefusalChecker.checkRefusal(refusal, node.getDisk().getFiles());
                return editors.get().addNode(node.getInfo()).thenRun(() -> {});
              });
        });
  }

  /** Stops a node as SIGTERM does. */
  void restartGracefully(SimulatedNode node) {
    SimulatedLoop loop = node.getLoop();
    long endNs = context.getEndNs();
    context.exemptNodeOutage(node);
    context.beginFault(
        node,
        () -> {
          if (node.getLoop() == loop) {
            node.kill();
          }
          node.start();
        });
    loop.execute(() ->
        node.getNode()
            .prepareShutdown(() -> {
              if (context.world.getTimeNs() < endNs) {
                context.world.schedule(0, () -> loop.crash(true));
              }
            }));
  }

  /** Moves each group that the node leads to a random voter, which exposes diverged replicas. */
  void transferLeadership(SimulatedNode node) {

    // Each new owner needs new proofs from its feeds, so only a single transfer must be invisible.
    long nowNs = context.world.getTimeNs();
    Long previousNs = transferTimesNs.put(node.getSite(), nowNs);
    if (previousNs != null && nowNs - previousNs < Disruptions.CLIENT_START_NS) {
      context.disruptions.exemptSite(node.getSite(), nowNs + Disruptions.CLIENT_START_NS);
    }
    context.beginFault(node, () -> {});
    node.getLoop()
        .execute(() -> {
          for (GroupStatus status : node.getNode().getReplicationHost().getStatuses()) {
            if (status.leading()) {
              Replica replica =
                  Objects.requireNonNull(
                      node.getNode().getReplicationHost().findReplica(status.groupId()));
              String target = context.pickElement(status.voters());
              // A slow node that is made the owner transfers again.
              if (context.disruptions.isSlowNode(target, nowNs)) {
                context.disruptions.exemptSite(node.getSite(), nowNs + Disruptions.CLIENT_START_NS);
              }
              replica.transferLeadership(target);
            }
          }
        });
  }

  private void startOperation(
      String site,
      Object target,
      Function<Supplier<MembershipEditor>, CompletableFuture<?>> operation) {
    if (!context.hasRunningOperation(site)
        && operationCounts.merge(site, 1, Integer::sum) <= MAX_OPERATIONS_PER_SITE) {
      context.beginFault(target, () -> {});
      // Each step is a command of its own, which fetches the map anew.
      AdminClient admin = context.createAdminClient(site);
      context.trackOperation(
          site,
          operation.apply(
              () -> new MembershipEditor(admin, cluster.getNewestMap(site), message -> {})));
    }
  }

  private CompletableFuture<?> ensureSpareNode(Supplier<MembershipEditor> editors, String site) {
    return cluster.listNodes(site).size() > REPLICA_COUNT
        ? CompletableFuture.completedFuture(true)
        : addNewNode(editors, site);
  }

  private CompletableFuture<?> addNewNode(Supplier<MembershipEditor> editors, String site) {
    return editors.get().addNode(cluster.addNodes(site, 1).getFirst().getInfo());
  }
}
