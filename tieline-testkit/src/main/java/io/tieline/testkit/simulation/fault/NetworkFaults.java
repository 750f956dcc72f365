package io.tieline.testkit.simulation.fault;

import static io.tieline.testkit.simulation.cluster.SimulatedNetwork.selectBoundary;
import static io.tieline.testkit.simulation.cluster.SimulatedNetwork.selectPaths;

import io.tieline.testkit.runtime.PathConditions;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.simulation.cluster.SimulatedHost;
import io.tieline.testkit.simulation.cluster.SimulatedNetwork;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;

/** Partitions and poor links, between sites and around single hosts. */
final class NetworkFaults {
  /** The cap is per path, and scaled to the few meters of a simulation. */
  private static final List<PathConditions> SLOW_NODE_CONDITIONS =
      List.of(
          new PathConditions(150_000_000, 0, 0, 0),
          new PathConditions(0, 0, 0.2, 0),
          new PathConditions(0, 0, 0, 30_000));

  private final FaultContext context;
  private final SimulatedNetwork network;

  NetworkFaults(FaultContext context) {
    this.context = context;
    network = context.cluster.getNetwork();
  }

  /**
   * Splits the sites into two sides; four sites split two against two in half of the cases. Returns
   * the sides.
   */
  List<List<String>> splitSites(boolean oneWay) {
    List<String> sites = shuffleSites();
    int sideSize = context.random.nextBoolean() ? sites.size() / 2 : 1;
    Set<String> first = Set.copyOf(sites.subList(0, sideSize));
    Set<String> second = Set.copyOf(sites.subList(sideSize, sites.size()));
    context.exemptCrossSiteLinks();
    context.disruptions.recordCut(first, second, context.world.getTimeNs(), context.getEndNs());
    if (!oneWay) {
      context.disruptions.recordCut(second, first, context.world.getTimeNs(), context.getEndNs());
    }
    block(
        sites.subList(0, sideSize) + " from " + sites.subList(sideSize, sites.size()),
        oneWay ? selectPaths(first, second) : selectBoundary(first));
    return List.of(sites.subList(0, sideSize), sites.subList(sideSize, sites.size()));
  }

  void cutSitePair() {
    if (context.cluster.listSites().size() > 2) {
      context.disruptions.recordPairCut(context.world.getTimeNs(), context.getEndNs());
    } else {
      context.exemptCrossSiteLinks();
    }
    List<String> pair = shuffleSites().subList(0, 2);
    if (context.random.nextBoolean()) {
      cutPair(pair);
    } else {
      block(pair + " one way", selectPaths(pair.subList(0, 1), pair.subList(1, 2)));
    }
  }

  void cutNodePair(SimulatedNode node) {
    List<SimulatedNode> peers = new ArrayList<>(context.cluster.listNodes(node.getSite()));
    peers.remove(node);
    context.exemptSite(node.getSite());
    cutPair(List.of(node.getName(), context.pickElement(peers).getName()));
  }

  void isolateHost(SimulatedHost host) {
    block(host, selectBoundary(List.of(host.getName())));
  }

  void isolateOneWay(SimulatedNode node) {
    context.exemptNodeOutage(node);
    boolean outbound = context.random.nextBoolean();
    block(
        node + (outbound ? " outbound" : " inbound"),
        (from, to) -> (outbound ? from : to).getHost().equals(node.getName()));
  }

  /** Cuts and restores the boundary of a site or host many times. */
  void flapBoundary(String name) {
    long periodNs = context.random.nextLong(50_000_000, 1_500_000_000);
    long blockedNs = context.random.nextLong(periodNs / 10, periodNs);
    BiPredicate<SimulatedLoop, SimulatedLoop> boundary = selectBoundary(List.of(name));
    block(
        name,
        (from, to) -> context.world.getTimeNs() % periodNs < blockedNs && boundary.test(from, to));
  }

  /** Adds delay, reordering, loss or a bandwidth cap to the boundary of a site or host. */
  void degradeBoundary(String name) {
    int choices = context.random.nextInt(1, 16);
    long delayNs = (choices & 1) == 0 ? 0 : context.random.nextLong(600_000_000);
    long jitterNs = (choices & 2) == 0 ? 0 : context.random.nextLong(300_000_000);
    double loss = (choices & 4) == 0 ? 0 : context.random.nextDouble(0.3);
    long bitsPerSecond = (choices & 8) == 0 ? 0 : context.random.nextLong(10_000, 200_000);
    degradePaths(
        name,
        selectBoundary(List.of(name)),
        new PathConditions(delayNs, jitterNs, loss, bitsPerSecond));
  }

  /** Delays, loses or caps what the node sends. */
  void slowDownNode(SimulatedNode node) {
    PathConditions conditions = context.pickElement(SLOW_NODE_CONDITIONS);
    context.exemptNodeOutage(node);
    context.disruptions.recordSlowNode(node.getSite(), node.getName(), context.getEndNs());
    degradePaths(node.getName(), (from, to) -> from.getHost().equals(node.getName()), conditions);
  }

  private void degradePaths(
      String name, BiPredicate<SimulatedLoop, SimulatedLoop> direction, PathConditions extra) {
    SimulatedNetwork.Rule rule =
        network.addRule(
            direction,
            base ->
                new PathConditions(
                    base.delayNs() + extra.delayNs(),
                    base.jitterNs() + extra.jitterNs(),
                    extra.lossProbability(),
                    extra.bitsPerSecond()));
    context.beginFault(name + " " + extra, rule::remove);
  }

  private void cutPair(List<String> pair) {
    block(
        pair,
        selectPaths(pair.subList(0, 1), pair.subList(1, 2))
            .or(selectPaths(pair.subList(1, 2), pair.subList(0, 1))));
  }

  private void block(Object target, BiPredicate<SimulatedLoop, SimulatedLoop> direction) {
    context.beginFault(target, network.block(direction)::remove);
  }

  private List<String> shuffleSites() {
    List<String> sites = new ArrayList<>(context.cluster.listSites());
    Collections.shuffle(sites, context.random);
    return sites;
  }
}
