package io.tieline.testkit.simulation.fault;

import io.tieline.testkit.runtime.SimulatedDisk;
import io.tieline.testkit.simulation.cluster.SimulatedHost;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Faults of processes and disks. Any number of nodes may crash or lose power at once. Synced data
 * is destroyed on only one node of a site until that site has settled, as P1 assumes.
 */
final class NodeFaults {
  private static final long MAX_CLOCK_STEP_MS = 3_600_000;
  private static final double MAX_DRIFT = 500e-6;
  private static final List<Long> STALL_LENGTHS_NS =
      List.of(20_000_000L, 120_000_000L, 300_000_000L);

  /** The catalog does not judge the speed of a process that has worked for less. */
  private static final long WARM_UP_BUSY_NS = 25_000_000_000L;

  private final FaultContext context;
  private final Set<String> protectedSites = new HashSet<>();
  private final Set<String> damagedSites = new HashSet<>();
  private final Map<String, SimulatedNode> damagedNodesBySite = new HashMap<>();
  private final Map<String, List<Map<String, byte[]>>> diskImagesByNode = new HashMap<>();

  NodeFaults(FaultContext context) {
    this.context = context;
  }

  /** Keeps the present disk of {@code node} for a later {@link #restoreOldDisk}. */
  void captureDiskImage(SimulatedNode node) {
    diskImagesByNode
        .computeIfAbsent(node.getName(), name -> new ArrayList<>())
        .add(node.getDisk().captureImage());
  }

  void crashNode(SimulatedNode node, Consumer<SimulatedNode> crash) {
    context.exemptNodeOutage(node);
    crash.accept(node);
    context.beginFault(node, node::start);
  }

  void cutSitePower(String site) {
    context.exemptSite(site);
    List<SimulatedNode> nodes = context.cluster.listNodes(site);
    for (SimulatedNode node : nodes) {
      context.exemptHost(node);
      node.losePower();
      context.world.schedule(
          context.random.nextLong(context.getDurationNs() / 2, context.getDurationNs() + 1),
          node::start);
    }
    context.beginFault(site, () -> {});
  }

  void pauseNode(SimulatedNode node) {
    context.exemptNodeOutage(node);
    context.pauseHost(node);
  }

  /** Lets the node run at about half speed, in stalls from far below a leader timeout to above. */
  void denyCores(SimulatedNode node) {
    long stallNs = context.pickElement(STALL_LENGTHS_NS);
    context.exemptNodeOutage(node);
    context.disruptions.recordSlowNode(node.getSite(), node.getName(), context.getEndNs());
    if (node.isRunning()) {
      node.getLoop().addBusyTime(WARM_UP_BUSY_NS);
      node.getLoop().stallRepeatedly(stallNs, 2 * stallNs + 1_000_000, context.getDurationNs());
    }
    context.beginFault(node + " in stalls of " + stallNs / 1_000_000 + " ms", () -> {});
  }

  /** Turns every later damage of a disk in {@code site} into a crash. */
  void protectDisks(String site) {
    protectedSites.add(site);
  }

  void damageDisk(SimulatedNode candidate, Consumer<SimulatedNode> damage) {
    if (context.isSettled(candidate.getSite())) {
      damagedNodesBySite.remove(candidate.getSite());
    }
    SimulatedNode node = damagedNodesBySite.computeIfAbsent(candidate.getSite(), site -> candidate);
    crashNode(node, context.random.nextBoolean() ? SimulatedNode::kill : SimulatedNode::losePower);
    if (!protectedSites.contains(node.getSite())) {
      damage.accept(node);
      damagedSites.add(node.getSite());
    }
  }

  boolean hasDamagedDisk(String site) {
    return damagedSites.contains(site);
  }

  void restoreOldDisk(SimulatedNode node) {
    node.getDisk()
        .restoreImage(
            context.pickElement(diskImagesByNode.getOrDefault(node.getName(), List.of(Map.of()))));
  }

  /** The node stops at its next write, whenever that is, so the whole duration is exempt. */
  void failWrites(SimulatedNode node, Consumer<Boolean> failureSwitch) {
    context.exemptSite(node.getSite());
    context.exemptHost(node);
    failureSwitch.accept(true);
    context.beginFault(
        node,
        () -> {
          failureSwitch.accept(false);
          node.start();
        });
  }

  void stallSyncs(SimulatedNode node) {
    context.exemptNodeOutage(node);
    SimulatedDisk disk = node.getDisk();
    disk.stallSyncs(context.getDurationNs());
    context.beginFault(node, () -> {});
  }

  /** A forward step looks like a sleep to the host's own readers, until their next proof. */
  void stepClock(SimulatedHost host) {
    long stepMs =
        context.random.nextLong(-MAX_CLOCK_STEP_MS, MAX_CLOCK_STEP_MS)
            >> context.random.nextInt(12);
    if (stepMs >= 0 || !host.getLoop().wouldStepBackHideSleep()) {
      context.exemptHost(host);
      context.disruptions.recordClockStep(stepMs);
      host.getLoop().stepWallClock(stepMs);
      if (host instanceof SimulatedNode) {
        context.recordNodeClockStep(host.getSite(), stepMs);
        context.disruptions.recordNodeClockStep(host.getSite(), host.getName(), stepMs);
      }
      context.beginFault(host + " by " + stepMs + " ms", () -> {});
    }
  }

  void driftClock(SimulatedHost host) {
    if (!host.getLoop().isAsleep()) {
      host.getLoop().setClockRate(context.random.nextBoolean() ? 1 + MAX_DRIFT : 1 - MAX_DRIFT);
      context.beginFault(host, () -> {});
    }
  }
}
