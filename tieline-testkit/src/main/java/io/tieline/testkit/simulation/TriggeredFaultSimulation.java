package io.tieline.testkit.simulation;

import io.tieline.admin.recovery.RecoveryPlan;
import io.tieline.admin.recovery.RecoveryPlanner;
import io.tieline.engine.history.HistoryLease;
import io.tieline.engine.partition.change.ChangeStatus.Phase;
import io.tieline.engine.partition.replica.PartitionState;
import io.tieline.engine.recovery.SiteConfirmation;
import io.tieline.engine.standby.CheckpointClient;
import io.tieline.engine.standby.operation.Backup;
import io.tieline.engine.standby.operation.HistoryDownloader;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.CheckpointInfo;
import io.tieline.protocol.admin.SiteCopy;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.store.Segment;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNetwork;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.simulation.fault.FaultInjector;
import io.tieline.testkit.simulation.fault.FaultKind;
import io.tieline.testkit.simulation.oracle.Disruptions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;

/**
 * The history workload with one of six schedules, whose faults follow a state of the protocol.
 * Independent random times rarely coincide with such a state, which lasts about 100 ms.
 */
final class TriggeredFaultSimulation implements SeedRun {
  private static final long SECOND_NS = 1_000_000_000L;
  private static final long TRIGGER_TIMEOUT_NS = 10 * SECOND_NS;

  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final SiteLossSimulation siteLoss;
  private final SimulatedCluster cluster;
  private final FaultInjector faults;

  /** The faults of {@link #restartVotersThatARecoveryLeftOut}, which bypass {@link #faults}. */
  private int recoveryFaultCount;

  TriggeredFaultSimulation(SimulatedWorld world, Scenario scenario) {
    this.world = world;
    random = world.getRandom().split();
    siteLoss = new SiteLossSimulation(world, scenario);
    cluster = siteLoss.simulation.getCluster();
    faults = siteLoss.simulation.getFaults();
  }

  @Override
  public long runFaults() {
    // The standbys make their first copies.
    world.runFor(3 * SECOND_NS);
    if (cluster.listNodes(siteLoss.site).size() == 5) {
      restartVotersThatARecoveryLeftOut();
      return siteLoss.checkRecovery();
    }
    switch (random.nextInt(5)) {
      case 0 -> destroySiteDuringChange();
      case 1 -> restoreCopyFromDuringChange();
      case 2 -> restartFormerNodesForOutdatedReaders();
      case 3 -> restartFormerNodesWithOutdatedMap();
      default -> crashNodesAfterIsolatedRestart();
    }
    return siteLoss.checkRecovery();
  }

  @Override
  public int getFaultCount() {
    return siteLoss.getFaultCount() + recoveryFaultCount;
  }

  @Override
  public long getOperationCount() {
    return siteLoss.getOperationCount();
  }

  private void destroySiteDuringChange() {
    ClusterMap map = siteLoss.getMap();
    cluster.waitForResult(
        siteLoss
            .createAdminClient()
            .changeSettings(map, map.getSites().getFirst(), Map.of("standby_interval_ms", "1000")));
    if (random.nextBoolean()) {
      startOperation(
          random.nextInt(4) == 0 ? FaultKind.PARTITION_SPLIT : FaultKind.TOPOLOGY_CHANGE);
      siteLoss.waitForOtherFaults();
    }
    startOperation(FaultKind.TOPOLOGY_CHANGE);
    waitForPhase(
        cluster.listSites().get(random.nextInt(cluster.listSites().size())),
        drawPhase(Phase.PREPARED, Phase.SITE_RELEASED));
    world.runFor(random.nextLong(SECOND_NS / 10));
    long completeUnixMs = siteLoss.destroyAndTakeOverSite(null);
    if (cluster.listSites().size() > 2 && random.nextBoolean()) {
      isolateNodes(
          cluster.listNodes(siteLoss.operatorSite), random.nextLong(4 * SECOND_NS, 8 * SECOND_NS));
    }
    siteLoss.repairLoss(completeUnixMs);
  }

  private void restoreCopyFromDuringChange() {
    startOperation(FaultKind.TOPOLOGY_CHANGE);
    waitForPhase(siteLoss.site, drawPhase(Phase.PREPARED, Phase.SEALED));
    Backup copy = copySite();
    waitForPhase(siteLoss.site, Phase.SITE_RELEASED);
    world.runFor(random.nextLong(SECOND_NS / 8));
    siteLoss.repairLoss(siteLoss.destroyAndTakeOverSite(copy));
  }

  private void restartFormerNodesForOutdatedReaders() {
    List<SimulatedNode> formerNodes = cluster.listNodes(siteLoss.site);
    List<SimulatedClient> readers =
        siteLoss.simulation.getWorkload().getReadingClients().stream()
            .filter(client -> client.getSite().equals(siteLoss.site))
            .toList();
    readers.forEach(client -> client.getLoop().pause());
    siteLoss.repairLoss(siteLoss.destroyAndTakeOverSite(null));
    for (int remaining = 2; remaining > 0; remaining--) {
      startOperation(FaultKind.TOPOLOGY_CHANGE);
      siteLoss.waitForOtherFaults();
    }
    isolateNodes(formerNodes, random.nextLong(SECOND_NS / 4, SECOND_NS));
    world.schedule(SECOND_NS / 8, () -> readers.forEach(client -> client.getLoop().resume()));
    siteLoss.restartFormerNodes(formerNodes);
  }

  private void restartFormerNodesWithOutdatedMap() {
    List<SimulatedNode> formerNodes = cluster.listNodes(siteLoss.site);
    siteLoss.leaveNodeWithOutdatedMap();
    siteLoss.repairLoss(siteLoss.destroyAndTakeOverSite(copySite()));
    isolateNodes(formerNodes, random.nextLong(SECOND_NS, 3 * SECOND_NS));
    siteLoss.restartFormerNodes(formerNodes);
  }

  /**
   * The four voters are a quorum, so only the standby's register keeps them from electing an owner.
   */
  private void restartVotersThatARecoveryLeftOut() {
    List<SimulatedNode> leftOutNodes = new ArrayList<>(cluster.listNodes(siteLoss.site));
    SimulatedNode survivor = leftOutNodes.remove(random.nextInt(leftOutNodes.size()));
    long completeUnixMs = SimulatedWorld.convertToWallClockMs(world.getTimeNs() - SECOND_NS);
    siteLoss.destroySites(List.of(siteLoss.site));
    survivor.restorePower();
    world.runFor(random.nextLong(3 * SECOND_NS, 5 * SECOND_NS));
    SiteMap site = Objects.requireNonNull(siteLoss.getMap().findSite(siteLoss.site));
    RecoveryPlanner planner = new RecoveryPlanner(siteLoss.createAdminClient());
    for (RecoveryPlan plan :
        cluster.waitForResult(
            planner.createPlans(site.nodes(), site.listGroups(), site.epoch().number()))) {
      world.writeLog("fault", "force-recover " + plan);
      recoveryFaultCount++;
      cluster.waitForResult(planner.forceRecovery(Objects.requireNonNull(plan.source())));
    }
    cluster.waitUntil("the recovered node is ready", TRIGGER_TIMEOUT_NS, survivor::isReady);
    world.runFor(random.nextLong(SECOND_NS));

    long isolationNs = random.nextLong(2 * SECOND_NS, 5 * SECOND_NS);
    separateNodes(List.of(survivor), leftOutNodes, isolationNs);
    recoveryFaultCount++;
    leftOutNodes.forEach(SimulatedNode::restorePower);
    world.runUntil(
        () -> leftOutNodes.stream().filter(siteLoss::checkFormerNode).count() == 0, isolationNs);
    siteLoss.repairLoss(completeUnixMs);
  }

  /** Forces another election as the first leaders of a restarted and confirmed site start. */
  private void crashNodesAfterIsolatedRestart() {
    Disruptions disruptions = siteLoss.simulation.getDisruptions();
    disruptions.exemptSite(siteLoss.site, world.getTimeNs() + 20 * SECOND_NS);
    List<SimulatedNode> nodes = cluster.listNodes(siteLoss.site);
    long outageNs = random.nextLong(SECOND_NS, 3 * SECOND_NS);
    isolateNodes(nodes, outageNs + 3 * SECOND_NS);
    faults.injectFault(FaultKind.SITE_POWER_LOSS, nodes.getFirst(), outageNs);
    world.runFor(outageNs);
    var _ =
        SiteConfirmation.confirmSite(
            cluster.createAdminClient(siteLoss.site), siteLoss.getMap(), siteLoss.site);
    world.runFor(random.nextLong(SECOND_NS / 5, 3 * SECOND_NS / 2));
    faults.injectFault(
        random.nextBoolean() ? FaultKind.KILL : FaultKind.TWO_NODE_CRASH,
        nodes.get(random.nextInt(nodes.size())),
        random.nextLong(SECOND_NS / 20, SECOND_NS));
    world.runFor(4 * SECOND_NS);
  }

  private void startOperation(FaultKind kind) {
    faults.injectFault(
        kind,
        cluster
            .listNodes(kind == FaultKind.PARTITION_SPLIT ? siteLoss.site : siteLoss.operatorSite)
            .getFirst(),
        1);
  }

  private Phase drawPhase(Phase first, Phase last) {
    return Phase.values()[random.nextInt(first.ordinal(), last.ordinal() + 1)];
  }

  /** Runs until a partition of {@code site} has reached {@code phase}, or the change has ended. */
  private void waitForPhase(String site, Phase phase) {
    List<PartitionInfo> partitions =
        Objects.requireNonNull(siteLoss.getMap().findSite(site)).partitions();
    world.runUntil(
        () ->
            faults.findUnfinishedOperation().isEmpty()
                || partitions.stream().anyMatch(partition -> hasReached(partition.id(), phase)),
        TRIGGER_TIMEOUT_NS);
  }

  private boolean hasReached(int partitionId, Phase phase) {
    SimulatedNode owner = cluster.findOwner(partitionId);
    PartitionState state =
        owner == null ? null : owner.getNode().getPartitionHost().findOwnedState(partitionId);
    Phase current = state == null ? Phase.FINISHED : state.getChange().getStatus().phase();
    return current != Phase.FINISHED && !current.isBefore(phase);
  }

  /** Copies the site now, as its standby would. Unlike a backup, that waits for no change. */
  private Backup copySite() {
    ClusterMap map = siteLoss.getMap();
    AdminClient admin = cluster.createAdminClient(siteLoss.site);
    CheckpointClient client = new CheckpointClient(admin, siteLoss::getMap);
    int siteIndex = map.listSiteNames().indexOf(siteLoss.site);
    // A merged segment is otherwise deleted, and a stopped replica cannot confirm its absence.
    HistoryLease lease =
        HistoryLease.createForDownload(
            admin,
            map,
            map.getSites().get(siteIndex).partitions().stream().map(PartitionInfo::id).toList());
    lease.renewLease();
    CheckpointClient.LocatedCopy located =
        cluster.waitForResult(
            admin.retryStep(
                "copy the site",
                attempt -> client.captureSite(siteIndex, 0, random.nextInt(1, 4))));
    SiteCopy copy = located.copy();
    Map<String, byte[]> files = new HashMap<>();
    for (CheckpointInfo checkpoint : copy.checkpoints()) {
      files.put(
          checkpoint.getFileNameIn(copy.id()),
          cluster.waitForResult(
              client.downloadCheckpoint(
                  located.getEndpoint(checkpoint), checkpoint.getFileIdIn(copy.id()), checkpoint)));
    }
    MemoryStorage storage = new MemoryStorage(files);
    List<Segment> segments =
        copy.checkpoints().stream()
            .flatMap(checkpoint ->
                CheckpointClient.decodeCatalog(
                    checkpoint, storage.readFile(checkpoint.getFileNameIn(copy.id())))
                    .segments()
                    .stream())
            .toList();
    List<Segment> written =
        cluster.waitForResult(
            new HistoryDownloader(admin, map, storage).downloadSegments(segments));
    lease.close();
    return new Backup(
        storage, map, Collections.nCopies(map.getSites().size(), copy), written, List.of());
  }

  /** Cuts {@code nodes} from all other nodes. Clients still reach both sides. */
  private void isolateNodes(List<SimulatedNode> nodes, long durationNs) {
    separateNodes(
        nodes,
        cluster.listNodes().stream().filter(node -> !nodes.contains(node)).toList(),
        durationNs);
  }

  private void separateNodes(
      List<SimulatedNode> nodes, List<SimulatedNode> others, long durationNs) {
    List<String> names = nodes.stream().map(SimulatedNode::getName).toList();
    List<String> otherNames = others.stream().map(SimulatedNode::getName).toList();
    world.writeLog("fault", "isolating " + names + " for " + durationNs / 1_000_000 + " ms");
    SimulatedNetwork.Rule rule =
        cluster
            .getNetwork()
            .block(
                SimulatedNetwork.selectPaths(names, otherNames)
                    .or(SimulatedNetwork.selectPaths(otherNames, names)));
    world.schedule(durationNs, rule::remove);
    siteLoss.extendFaultPhase(durationNs);
  }
}
