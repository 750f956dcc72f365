package io.tieline.testkit.simulation.fault;

import io.tieline.admin.recovery.RecoveryPlan;
import io.tieline.admin.recovery.RecoveryPlanner;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.topology.LossAcknowledgement;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * One node dies and a second restarts, and an operator repeats {@code force-recover} while other
 * faults continue. Two intact disks remain, so no acknowledged reading may be lost. If the site
 * then waits for an unreachable one, the operator runs {@code skip-verification}.
 */
final class ForcedRecoveries {
  private static final long MAX_RETRY_DELAY_NS = 800_000_000L;

  /** The time after the fault's end in which the site may verify itself without the operator. */
  private static final long VERIFICATION_TIMEOUT_NS = 5_000_000_000L;

  private static final long STATUS_INTERVAL_NS = 500_000_000L;

  private final FaultContext context;
  private final NodeFaults nodeFaults;

  ForcedRecoveries(FaultContext context, NodeFaults nodeFaults) {
    this.context = context;
    this.nodeFaults = nodeFaults;
  }

  void forceRecovery(SimulatedNode deadNode) {
    String site = deadNode.getSite();
    if (!context.isSettled(site)) {
      return;
    }
    List<SimulatedNode> peers = new ArrayList<>(context.cluster.listNodes(site));
    peers.remove(deadNode);
    SimulatedNode restartedNode = context.pickElement(peers);
    SiteMap map = Objects.requireNonNull(context.cluster.getNewestMap(site).findSite(site));
    List<String> stoppedNames = List.of(deadNode.getName(), restartedNode.getName());
    List<PartitionInfo> groups =
        map.listGroups().stream()
            .filter(group -> group.replicas().containsAll(stoppedNames))
            .toList();
    // A recovered group has a single voter at first, and then survives the loss of no disk.
    nodeFaults.protectDisks(site);
    context.exemptSite(site);
    nodeFaults.crashNode(deadNode, SimulatedNode::losePower);
    context.exemptHost(restartedNode);
    restartedNode.kill();
    restartedNode.start();
    new Operator(
            new RecoveryPlanner(context.createAdminClient(site)),
            map,
            groups,
            deadNode,
            deadNode.getLoop())
        .scheduleAttempt();
    context.world.schedule(
        context.getDurationNs() + VERIFICATION_TIMEOUT_NS, () -> checkVerification(site));
  }

  private void checkVerification(String site) {
    if (context.cluster.listNodes(site).stream().anyMatch(ForcedRecoveries::recommendsSkip)) {
      context.world.writeLog("fault", "skip-verification " + site);
      LossAcknowledgement.skipVerification(
          context.createAdminClient(site), context.cluster.getNewestMap(site), site);
    } else if (context.disruptions.isSiteExempt(site, context.world.getTimeNs())) {
      context.world.schedule(STATUS_INTERVAL_NS, () -> checkVerification(site));
    }
  }

  private static boolean recommendsSkip(SimulatedNode node) {
    PartitionHost host = node.getNode().getPartitionHost();
    return node.isRunning()
        && host.listPartitionIds().stream()
            .anyMatch(id -> host.findTopologyProblem(id).contains("skip-verification"));
  }

  private final class Operator {
    private final RecoveryPlanner planner;
    private final SiteMap map;
    private final List<PartitionInfo> groups;
    private final SimulatedNode deadNode;
    private final SimulatedLoop deadProcess;

    Operator(
        RecoveryPlanner planner,
        SiteMap map,
        List<PartitionInfo> groups,
        SimulatedNode deadNode,
        SimulatedLoop deadProcess) {
      this.planner = planner;
      this.map = map;
      this.groups = groups;
      this.deadNode = deadNode;
      this.deadProcess = deadProcess;
    }

    void scheduleAttempt() {
      context.world.schedule(
          context.random.nextLong(MAX_RETRY_DELAY_NS),
          () -> {
            if (deadNode.getLoop() == deadProcess) {
              planner
                  .createPlans(map.nodes(), groups, map.epoch().number())
                  .thenAccept(plans -> plans.forEach(this::confirmPlan));
              scheduleAttempt();
            }
          });
    }

    /** As the command demands, the only missing member is one that is known to be stopped. */
    private void confirmPlan(RecoveryPlan plan) {
      if (plan.source() != null
          && deadNode.getLoop() == deadProcess
          && plan.unreachableMembers().equals(List.of(deadNode.getName()))) {
        planner.forceRecovery(plan.source());
      }
    }
  }
}
