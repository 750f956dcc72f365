package io.tieline.testkit.simulation.fault;

import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.simulation.oracle.Disruptions;
import io.tieline.testkit.simulation.oracle.Violation;
import java.util.List;

/**
 * Faults of several nodes that a settled site with five voters must survive. In any other site they
 * exempt their whole duration.
 */
record FiveVoterFaults(FaultContext context) {
  private static final int VOTER_COUNT = 5;
  private static final long POLL_INTERVAL_NS = 100_000_000;

  void crashTwoNodes(SimulatedNode node) {
    crashNodes(List.of(node, context.pickElement(listPeers(node))), hasFiveVoters(node.getSite()));
  }

  /** Crashes the host of a node without a rack. */
  void crashRack(SimulatedNode node) {
    crashNodes(
        context.cluster.listNodes(node.getSite()).stream()
            .filter(other -> other == node || other.getInfo().sharesRackWith(node.getInfo()))
            .toList(),
        hasFiveVoters(node.getSite()));
  }

  /** Crashes {@code node}, and restarts another node of its site while it is down. */
  void restartBesideDeadNode(SimulatedNode node) {
    String site = node.getSite();
    boolean tolerated = hasFiveVoters(site);
    int faultNumber = context.getFaultNumber(site);
    long delayNs = context.random.nextLong(context.getDurationNs() + 1);
    long downtimeNs = context.random.nextLong(context.getDurationNs() - delayNs + 1);
    SimulatedNode peer = context.pickElement(listPeers(node));
    crashNodes(List.of(node), tolerated);
    context.world.schedule(
        delayNs,
        () -> {
          boolean isOnlyFault = context.getFaultNumber(site) == faultNumber;
          context.selectFault(FaultKind.RESTART_BESIDE_DEAD_NODE, site, downtimeNs);
          crashNodes(List.of(peer), tolerated && isOnlyFault);
        });
  }

  /** With five voters, {@code absentNode} does not start before the others have resumed. */
  void cutSitePower(SimulatedNode absentNode) {
    String site = absentNode.getSite();
    boolean tolerated = hasFiveVoters(site);
    int faultNumber = context.getFaultNumber(site);
    long downtimeNs = context.random.nextLong(context.getDurationNs() / 4 + 1);
    long deadlineNs = context.world.getTimeNs() + downtimeNs + Disruptions.RECOVERY_NS;
    context.exemptSite(site);
    for (SimulatedNode node : context.cluster.listNodes(site)) {
      context.exemptHost(node);
      node.losePower();
    }
    for (SimulatedNode peer : listPeers(absentNode)) {
      context.world.schedule(context.random.nextLong(downtimeNs + 1), peer::start);
    }
    context.beginFault(
        absentNode,
        tolerated ? () -> startAfterPeers(absentNode, faultNumber, deadlineNs) : absentNode::start);
  }

  private void startAfterPeers(SimulatedNode node, int faultNumber, long deadlineNs) {
    if (context.getFaultNumber(node.getSite()) != faultNumber
        || listPeers(node).stream().allMatch(SimulatedNode::isReady)) {
      node.start();
    } else if (context.world.getTimeNs() > deadlineNs) {
      throw new Violation("P5", "the site has not resumed from its power loss without " + node);
    } else {
      context.world.schedule(
          POLL_INTERVAL_NS, () -> startAfterPeers(node, faultNumber, deadlineNs));
    }
  }

  private void crashNodes(List<SimulatedNode> nodes, boolean tolerated) {
    context.exemptOutage(nodes.getFirst().getSite(), tolerated);
    nodes.forEach(context::exemptHost);
    nodes.forEach(context.random.nextBoolean() ? SimulatedNode::kill : SimulatedNode::losePower);
    context.beginFault(nodes, () -> nodes.forEach(SimulatedNode::start));
  }

  private boolean hasFiveVoters(String site) {
    return context.isSettled(site)
        && context.cluster.listNodes(site).stream()
            .flatMap(node -> node.getNode().getReplicationHost().getStatuses().stream())
            .allMatch(status -> status.voters().size() == VOTER_COUNT);
  }

  private List<SimulatedNode> listPeers(SimulatedNode node) {
    return context.cluster.listNodes(node.getSite()).stream()
        .filter(other -> other != node)
        .toList();
  }
}
