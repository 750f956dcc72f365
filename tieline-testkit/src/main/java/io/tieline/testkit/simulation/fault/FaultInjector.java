package io.tieline.testkit.simulation.fault;

import io.tieline.testkit.simulation.cluster.SimulatedClient;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedHost;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.simulation.oracle.Disruptions;
import io.tieline.testkit.simulation.workload.Workload;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Starts faults of the given kinds at random times. Every fault is repaired by the end. */
public final class FaultInjector {
  private static final double MIN_DURATION_NS = 20e6;
  private static final double MAX_DURATION_NS = 12e9;
  private static final long IMAGE_INTERVAL_NS = 3_000_000_000L;

  /** The time in which a topology change finds that a site is unreachable. */
  private static final long SITE_PROBE_NS = 4_000_000_000L;

  private final FaultContext context;
  private final NodeFaults nodeFaults;
  private final NetworkFaults networkFaults;
  private final NodeOperations operations;
  private final @Nullable TopologyChanges topologyChanges;
  private final @Nullable Workload workload;

  /** Without a {@code workload}, faults of clients and of the topology are not available. */
  public FaultInjector(
      SimulatedCluster cluster, @Nullable Workload workload, Disruptions disruptions) {
    this.workload = workload;
    context = new FaultContext(cluster, disruptions);
    nodeFaults = new NodeFaults(context);
    networkFaults = new NetworkFaults(context);
    operations = new NodeOperations(context);
    new SiteConfirmations(cluster).schedulePoll();
    topologyChanges = workload == null ? null : new TopologyChanges(context, workload.getGrid());
  }

  /** Schedules the faults of the next {@code phaseNs}, on average {@code meanGapNs} apart. */
  public void scheduleFaults(List<FaultKind> kinds, long meanGapNs, long phaseNs) {
    // Overlaps in one site find the most, so that site gets most of the faults.
    String focusSite = context.pickElement(context.cluster.listSites());
    for (long startNs = context.random.nextLong(phaseNs / 3);
        startNs < phaseNs;
        startNs += (long) (meanGapNs * context.random.nextExponential())) {
      FaultKind kind = context.pickElement(kinds);
      String site =
          context.random.nextInt(3) > 0
              ? focusSite
              : context.pickElement(context.cluster.listSites());
      double drawnNs =
          MIN_DURATION_NS
              * Math.pow(
                  Math.max(MAX_DURATION_NS, phaseNs) / MIN_DURATION_NS,
                  Math.sqrt(context.random.nextDouble()));
      long probeNs = kind == FaultKind.SITE_SPLIT_WITH_CHANGES ? SITE_PROBE_NS : 0;
      long durationNs = Math.min((long) drawnNs + probeNs, phaseNs - startNs);
      context.world.schedule(
          startNs,
          () ->
              injectFault(
                  kind, context.pickElement(context.cluster.listNodesOrOthers(site)), durationNs));
    }
    for (long timeNs = 0;
        kinds.contains(FaultKind.OLD_DISK) && timeNs < phaseNs;
        timeNs += context.random.nextLong(IMAGE_INTERVAL_NS)) {
      context.world.schedule(
          timeNs, () -> context.cluster.listNodes().forEach(nodeFaults::captureDiskImage));
    }
  }

  public SiteFaults createSiteFaults() {
    return new SiteFaults(context);
  }

  /** Kills the operator's commands. The nodes finish what those have committed. */
  public void interruptOperations() {
    context.interruptOperations();
  }

  public int getFaultCount() {
    return context.getFaultCount();
  }

  /** Names a site in which an operator's command has not finished; empty if there is none. */
  public String findUnfinishedOperation() {
    return context.cluster.listSites().stream()
        .filter(context::hasRunningOperation)
        .findFirst()
        .map(site -> "an operator's command in " + site + " has not finished")
        .orElse("");
  }

  /** Returns whether a fault has destroyed synced data on a node of {@code site}. */
  public boolean hasDamagedDisk(String site) {
    return nodeFaults.hasDamagedDisk(site);
  }

  /** Starts one fault now, at {@code node} or at its site or that site's clients. */
  public void injectFault(FaultKind kind, SimulatedNode node, long durationNs) {
    String site = node.getSite();
    context.selectFault(kind, site, durationNs);
    switch (kind) {
      case KILL -> nodeFaults.crashNode(node, SimulatedNode::kill);
      case POWER_LOSS -> nodeFaults.crashNode(node, SimulatedNode::losePower);
      case SITE_POWER_LOSS -> nodeFaults.cutSitePower(site);
      case SITE_POWER_LOSS_WITH_ABSENT_NODE -> new FiveVoterFaults(context).cutSitePower(node);
      case TWO_NODE_CRASH -> new FiveVoterFaults(context).crashTwoNodes(node);
      case RACK_CRASH -> new FiveVoterFaults(context).crashRack(node);
      case RESTART_BESIDE_DEAD_NODE -> new FiveVoterFaults(context).restartBesideDeadNode(node);
      case PAUSE -> nodeFaults.pauseNode(node);
      case EMPTY_DISK -> nodeFaults.damageDisk(node, target -> target.getDisk().erase());
      case OLD_DISK -> nodeFaults.damageDisk(node, nodeFaults::restoreOldDisk);
      case FLIPPED_BIT -> nodeFaults.damageDisk(node, target -> target.getDisk().flipRandomBit());
      case MISSING_FILE ->
          nodeFaults.damageDisk(node, target -> target.getDisk().deleteRandomFile());
      case FULL_DISK -> nodeFaults.failWrites(node, node.getDisk()::setFull);
      case FAILED_SYNC -> nodeFaults.failWrites(node, node.getDisk()::setFailsNextSync);
      case STALLED_SYNC -> nodeFaults.stallSyncs(node);
      case CLOCK_STEP -> nodeFaults.stepClock(context.pickElement(listHosts(node)));
      case CLOCK_DRIFT -> nodeFaults.driftClock(context.pickElement(listHosts(node)));
      case SITE_SPLIT -> networkFaults.splitSites(false);
      case ONE_WAY_SITE_SPLIT -> networkFaults.splitSites(true);
      case SITE_SPLIT_WITH_CHANGES ->
          Objects.requireNonNull(topologyChanges)
              .changeBothSides(site, networkFaults.splitSites(false));
      case SITE_PAIR_CUT -> networkFaults.cutSitePair();
      case FLAPPING_SITE -> {
        context.exemptCrossSiteLinks();
        networkFaults.flapBoundary(site);
      }
      case DEGRADED_SITE_LINK -> {
        context.exemptCrossSiteLinks();
        networkFaults.degradeBoundary(site);
      }
      case NODE_ISOLATION -> {
        context.exemptNodeOutage(node);
        networkFaults.isolateHost(node);
      }
      case ONE_WAY_NODE_ISOLATION -> networkFaults.isolateOneWay(node);
      case NODE_PAIR_CUT -> networkFaults.cutNodePair(node);
      case FLAPPING_NODE -> {
        context.exemptSite(site);
        networkFaults.flapBoundary(node.getName());
      }
      case DEGRADED_NODE_LINK -> {
        context.exemptSite(site);
        networkFaults.degradeBoundary(node.getName());
      }
      case SLOW_NODE -> {
        // The duration's last bits are random, and using them keeps the other draws of a seed.
        if (durationNs % 4 == 1) {
          nodeFaults.denyCores(node);
        } else {
          networkFaults.slowDownNode(node);
        }
      }
      case CONNECTION_RESET -> {
        context.exemptNodeOutage(node);
        context.beginFault(node, () -> {});
        node.getLoop().resetConnections();
      }
      case GRACEFUL_RESTART -> operations.restartGracefully(node);
      case LEADERSHIP_TRANSFER -> operations.transferLeadership(node);
      case TOPOLOGY_CHANGE -> Objects.requireNonNull(topologyChanges).changeTopology(site);
      case VIEW_MOVE -> Objects.requireNonNull(topologyChanges).moveView(site);
      case PARTITION_SPLIT -> Objects.requireNonNull(topologyChanges).splitPartitions(site);
      case FORCED_RECOVERY -> new ForcedRecoveries(context, nodeFaults).forceRecovery(node);
      case ADD_NODE -> operations.addNode(site);
      case DRAIN_NODE -> operations.drainNode(node);
      case REMOVE_NODE -> operations.removeNode(node);
      case READER_PAUSE, READER_SLEEP, READER_RESTART, SLOW_READER -> {
        SimulatedClient reader =
            findClient(Objects.requireNonNull(workload).getReadingClients(), site);
        long recoveryNs =
            kind == FaultKind.SLOW_READER ? Disruptions.RECOVERY_NS : Disruptions.CLIENT_START_NS;
        context.disruptions.exemptHost(reader.getName(), context.getEndNs() + recoveryNs);
        injectClientFault(kind, reader);
      }
      case GATEWAY_PAUSE, GATEWAY_RESTART, GATEWAY_CUT -> {
        context.disruptions.exemptSite(site, context.getEndNs() + Disruptions.RECOVERY_NS);
        injectClientFault(kind, findClient(Objects.requireNonNull(workload).getGateways(), site));
      }
    }
  }

  private List<SimulatedHost> listHosts(SimulatedNode node) {
    return workload == null
        ? List.of(node)
        : List.of(
            node,
            findClient(workload.getReadingClients(), node.getSite()),
            findClient(workload.getGateways(), node.getSite()));
  }

  private void injectClientFault(FaultKind kind, SimulatedClient client) {
    switch (kind) {
      case READER_PAUSE, GATEWAY_PAUSE -> context.pauseHost(client);
      case READER_SLEEP -> {
        if (client.isRunning()
            && !client.getLoop().isPaused()
            && client.getLoop().canMeasureSleep()) {
          client.getLoop().sleep();
          context.beginFault(client, client.getLoop()::resume);
        }
      }
      case READER_RESTART, GATEWAY_RESTART -> {
        client.kill();
        context.beginFault(client, client::start);
      }
      case SLOW_READER -> networkFaults.degradeBoundary(client.getName());
      default -> networkFaults.isolateHost(client);
    }
  }

  private static SimulatedClient findClient(List<SimulatedClient> clients, String site) {
    return clients.stream()
        .filter(client -> client.getSite().equals(site))
        .findFirst()
        .orElseThrow();
  }
}
