package io.tieline.testkit.simulation.fault;

import io.tieline.engine.recovery.SiteConfirmation;
import io.tieline.protocol.admin.StandbyLayout;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.raft.GroupStatus;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.simulation.oracle.Disruptions;
import io.tieline.testkit.simulation.oracle.Violation;
import java.util.List;
import java.util.Objects;

/**
 * Faults of several nodes that a settled site with five voters must survive. In any other site they
 * exempt their whole duration.
 */
record FiveVoterFaults(FaultContext context) {
  private static final int VOTER_COUNT = 5;
  private static final long POLL_INTERVAL_NS = 100_000_000;
  private static final long CONFIRMATION_DELAY_NS = 1_500_000_000;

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

  /**
   * With five voters, {@code absentNode} does not start before the others have resumed. Without a
   * standby they must first wait, and the operator then confirms the site.
   */
  void cutSitePower(SimulatedNode absentNode) {
    String site = absentNode.getSite();
    boolean tolerated = hasFiveVoters(site);
    int faultNumber = context.getFaultNumber(site);
    long downtimeNs = context.random.nextLong(context.getDurationNs() / 4 + 1);
    long deadlineNs = context.world.getTimeNs() + downtimeNs + Disruptions.RECOVERY_NS;
    boolean hasStandby = !tolerated || hasStandby(site);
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
        () -> {
          if (!tolerated) {
            absentNode.start();
          } else if (hasStandby) {
            startAfterPeers(absentNode, faultNumber, deadlineNs);
          } else {
            context.world.schedule(
                CONFIRMATION_DELAY_NS, () -> confirmWithoutNode(absentNode, faultNumber));
          }
        });
  }

  private void confirmWithoutNode(SimulatedNode node, int faultNumber) {
    if (context.getFaultNumber(node.getSite()) == faultNumber) {
      for (SimulatedNode peer : listPeers(node)) {
        for (GroupStatus status : peer.getNode().getReplicationHost().getStatuses()) {
          if (status.voters().contains(node.getName()) && !status.leaderName().isEmpty()) {
            throw new Violation(
                "P2", "a second owner is possible: a leader without a standby or " + node);
          }
        }
      }
      ClusterMap map = context.cluster.getNewestMap(node.getSite());
      for (SiteMap site : map.getSites()) {
        var _ =
            SiteConfirmation.confirmSite(
                context.cluster.createAdminClient(node.getSite()), map, site.name());
      }
    }
    startAfterPeers(node, faultNumber, context.world.getTimeNs() + Disruptions.RECOVERY_NS);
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

  private boolean hasStandby(String site) {
    ClusterMap map = context.cluster.getNewestMap(site);
    return StandbyLayout.findStandbySite(map, Objects.requireNonNull(map.findSite(site)))
        .isPresent();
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
