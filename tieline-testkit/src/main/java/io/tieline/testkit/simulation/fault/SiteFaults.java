package io.tieline.testkit.simulation.fault;

import io.tieline.api.ActorAddress;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.testkit.simulation.cluster.SimulatedNetwork;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.simulation.oracle.Disruptions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Faults of a site whose effects only a workload that knows the values at the meters can check. */
public final class SiteFaults {
  /** Exceeds the leader timeout. */
  private static final long DEPOSITION_DELAY_NS = 400_000_000;

  private static final long POLL_INTERVAL_NS = 100_000_000;

  private final FaultContext context;
  private final Set<String> rollingBackSites = new HashSet<>();
  private boolean isMoving;

  SiteFaults(FaultContext context) {
    this.context = context;
  }

  /** Makes the node's wall clock wrong from now on, also after restarts. This exempts nothing. */
  public void setClockError(SimulatedNode node, long errorMs) {
    context.selectFault(FaultKind.CLOCK_STEP, node.getSite(), 0);
    context.beginFault(node + " by " + errorMs + " ms", () -> {});
    node.addStartListener(() -> node.getLoop().stepWallClock(errorMs));
  }

  /**
   * Cuts a partition's owner from one peer, and then from the others, which elect that peer at
   * once. Clients still reach the former owner.
   */
  public void deposeOwner(String site, long durationNs) {
    List<PartitionInfo> partitions =
        context.cluster.getNewestMap(site).getSites().stream()
            .filter(siteMap -> siteMap.name().equals(site))
            .findFirst()
            .orElseThrow()
            .partitions();
    SimulatedNode owner =
        partitions.isEmpty()
            ? null
            : context.cluster.findOwner(context.pickElement(partitions).id());
    if (owner == null) {
      return;
    }
    context.selectFault(FaultKind.NODE_ISOLATION, site, durationNs);
    context.exemptSite(site);
    context.exemptCrossSiteLinks();
    long delayNs = 0;
    for (SimulatedNode peer : context.cluster.listNodes(site)) {
      if (peer != owner) {
        scheduleCut(Set.of(owner.getName(), peer.getName()), delayNs, durationNs);
        delayNs = Math.min(durationNs, DEPOSITION_DELAY_NS);
      }
    }
  }

  private void scheduleCut(Set<String> pair, long startDelayNs, long endDelayNs) {
    context.world.schedule(
        startDelayNs,
        () -> {
          SimulatedNetwork.Rule rule =
              context
                  .cluster
                  .getNetwork()
                  .block(SimulatedNetwork.selectPaths(pair, pair).and((from, to) -> from != to));
          context.world.schedule(endDelayNs - startDelayNs, rule::remove);
        });
  }

  /** Cuts all nodes of {@code site} but one off. */
  public void isolateNodes(String site, long durationNs) {
    context.selectFault(FaultKind.NODE_ISOLATION, site, durationNs);
    context.exemptSite(site);
    List<SimulatedNode> nodes = new ArrayList<>(context.cluster.listNodes(site));
    nodes.remove(context.pickElement(nodes));
    nodes.forEach(new NetworkFaults(context)::isolateHost);
  }

  /**
   * Copies all disks of {@code site} now. Towards the end of {@code durationNs}, stops the site,
   * puts the copies back and calls {@code listener}.
   */
  public void rollBackSite(String site, long durationNs, Runnable listener) {
    if (!rollingBackSites.add(site)) {
      return;
    }
    List<SimulatedNode> nodes = context.cluster.listNodes(site);
    List<Map<String, byte[]>> images =
        nodes.stream().map(node -> node.getDisk().captureImage()).toList();
    long imageMs = context.world.getTimeNs() / 1_000_000;
    long downtimeNs = context.random.nextLong(durationNs / 3 + 1);
    context.world.schedule(
        durationNs - downtimeNs,
        () -> {
          context.selectFault(FaultKind.OLD_DISK, site, downtimeNs);
          context.exemptSite(site);
          for (int index = 0; index < nodes.size(); index++) {
            nodes.get(index).losePower();
            nodes.get(index).getDisk().restoreImage(images.get(index));
          }
          listener.run();
          context.beginFault(
              "on all nodes of " + site + ", from " + imageMs + " ms,",
              () -> {
                nodes.forEach(SimulatedNode::start);
                rollingBackSites.remove(site);
              });
        });
  }

  /** Moves a view of {@code site}, with its meters, to a random partition there. */
  public void moveView(String site, ActorAddress address) {
    if (isMoving) {
      return;
    }
    isMoving = true;
    context.selectFault(FaultKind.VIEW_MOVE, site, 0);
    context.beginFault(address, () -> {});
    TopologyEditor editor =
        new TopologyEditor(context.createAdminClient(site), context.cluster.getNewestMap(site));
    context.trackOperation(
        site,
        TopologyChanges.moveView(context, editor, address, () -> {})
            .thenRun(() -> isMoving = false));
    exemptMove(site);
  }

  private void exemptMove(String site) {
    long nowNs = context.world.getTimeNs();
    context.disruptions.exemptSite(site, nowNs + Disruptions.RELOCATION_NS);
    context.disruptions.recordOwnerTimeDelay(site, nowNs);
    if (isMoving) {
      context.world.schedule(POLL_INTERVAL_NS, () -> exemptMove(site));
    }
  }
}
