package io.tieline.testkit.simulation;

import io.tieline.engine.catalog.operation.MembershipEditor;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.standby.operation.Backup;
import io.tieline.engine.standby.operation.BackupWriter;
import io.tieline.engine.standby.operation.ClusterRestorer;
import io.tieline.engine.standby.operation.HistoryWaiter;
import io.tieline.engine.standby.operation.SiteMove;
import io.tieline.engine.standby.operation.SiteTakeover;
import io.tieline.engine.topology.LossAcknowledgement;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.planning.ClusterTopology;
import io.tieline.engine.topology.planning.TopologyPlan;
import io.tieline.engine.topology.planning.TopologyPlanner;
import io.tieline.grid.actors.GridTypes;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.simulation.fault.FaultKind;
import io.tieline.testkit.simulation.fault.TwoSidedChange;
import io.tieline.testkit.simulation.oracle.Disruptions;
import io.tieline.testkit.simulation.oracle.SalvageChecker;
import io.tieline.testkit.simulation.oracle.ViewHistory;
import io.tieline.testkit.simulation.oracle.Violation;
import io.tieline.testkit.simulation.workload.GridModel;
import io.tieline.testkit.simulation.workload.Workload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The history workload, during which an operator takes over a destroyed site, moves a site or
 * restores the cluster. Other faults continue meanwhile. Every safety check applies throughout; the
 * lost or moved site must be available only afterward.
 */
final class SiteLossSimulation implements SeedRun {
  private static final long SECOND_NS = 1_000_000_000L;

  /** The time after the last fault in which an operator's command must succeed. */
  private static final long COMMAND_TIMEOUT_NS = 30 * SECOND_NS;

  /** Exceeds the time after which an owner logs a missing segment as lost. */
  private static final long LOSS_TIMEOUT_NS = 25 * SECOND_NS;

  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final Scenario scenario;
  final Simulation simulation;
  private final SimulatedCluster cluster;
  private final Workload workload;

  /** The site that is lost or moved, and another one, where the operator is. */
  final String site;

  final String operatorSite;
  private long faultEndNs;
  private boolean isRecovering;
  private boolean isRestored;
  private boolean lacksSegments;
  private @Nullable SalvageChecker salvageChecker;

  SiteLossSimulation(SimulatedWorld world, Scenario scenario) {
    this.world = world;
    this.scenario = scenario;
    random = world.getRandom().split();
    simulation = new Simulation(world, scenario, false);
    cluster = simulation.getCluster();
    workload = simulation.getWorkload();
    List<String> sites = new ArrayList<>(cluster.listSites());
    site = sites.remove(random.nextInt(sites.size()));
    operatorSite = sites.get(random.nextInt(sites.size()));
  }

  @Override
  public long runFaults() {
    // The standbys make their first copies.
    world.runFor(random.nextLong(3 * SECOND_NS, 8 * SECOND_NS));
    long phaseNs = scenario.faultPhaseMs() * 1_000_000;
    faultEndNs = world.getTimeNs() + phaseNs;
    simulation
        .getFaults()
        .scheduleFaults(scenario.faultKinds(), scenario.meanFaultGapMs() * 1_000_000, phaseNs);
    world.runFor(random.nextLong(phaseNs * 3 / 4));
    switch (random.nextInt(8)) {
      case 0 -> restoreCluster(writeBackup());
      case 1 -> takeOverSite(writeBackup());
      case 2, 3 -> moveThereAndBack();
      default -> takeOverSite(null);
    }
    return checkRecovery();
  }

  long checkRecovery() {
    isRecovering = false;
    return simulation.checkRecovery();
  }

  @Override
  public int getFaultCount() {
    return simulation.getFaultCount() + 1;
  }

  @Override
  public long getOperationCount() {
    return simulation.getOperationCount();
  }

  /** Delays the operator's repairs until a fault of {@code durationNs} from now has ended. */
  void extendFaultPhase(long durationNs) {
    faultEndNs = Math.max(faultEndNs, world.getTimeNs() + durationNs);
  }

  private void moveThereAndBack() {
    beginRecovery(List.of(site));
    moveSite(site, operatorSite);
    world.runFor(random.nextLong(3 * SECOND_NS));
    if (random.nextBoolean()) {
      moveSite(site, site);
    }
    waitForOtherFaults();
  }

  private void moveSite(String movedSite, String destination) {
    simulation.getDisruptions().recordSiteRelocation(movedSite);
    runCommand(
        "move " + movedSite + " to " + destination,
        () ->
            new SiteMove(
                    createAdminClient(), cluster.getNewestMap(movedSite), movedSite, destination)
                .moveSite());
  }

  /**
   * Lets {@link #site} host the operator's site for a while. One of its nodes is down from then on,
   * and so keeps a map in which the site may have no standby.
   */
  void leaveNodeWithOutdatedMap() {
    beginRecovery(List.of(site, operatorSite));
    moveSite(operatorSite, site);
    world.runFor(random.nextLong(SECOND_NS));
    List<SimulatedNode> nodes = cluster.listNodes(site);
    nodes.get(random.nextInt(nodes.size())).disconnectPower();
    moveSite(operatorSite, operatorSite);
    // The command returns only then, and the former host may be destroyed next.
    runCommand(
        "wait for the history of " + operatorSite,
        () -> {
          ClusterMap map = cluster.getNewestMap(operatorSite);
          SiteMap moved = Objects.requireNonNull(map.findSite(operatorSite));
          return HistoryWaiter.waitForHistory(createAdminClient(), map, moved, _ -> {});
        });
  }

  private void takeOverSite(@Nullable Backup backup) {
    List<SimulatedNode> formerNodes = cluster.listNodes(site);
    // In a third of the scenarios, the operator salvages the site's disks.
    if (scenario.inSiteDelayUs() % 3 == 0) {
      salvageChecker = new SalvageChecker(cluster, workload.getGrid().listMeters(), formerNodes);
    }
    repairLoss(destroyAndTakeOverSite(backup));
    if (random.nextBoolean()) {
      restartFormerNodes(formerNodes);
    }
    if (random.nextInt(3) == 0) {
      for (SimulatedNode node : cluster.addNodes(site, 3)) {
        runCommand(
            "add " + node,
            () ->
                new MembershipEditor(createAdminClient(), getMap(), message -> {})
                    .addNode(node.getInfo()));
      }
      moveSite(site, site);
    }
  }

  /** Returns the Unix time in ms through which the copy is complete. */
  long destroyAndTakeOverSite(@Nullable Backup backup) {
    List<SimulatedNode> formerNodes = cluster.listNodes(site);
    destroySites(List.of(site));
    formerNodes.forEach(SimulatedNode::markRemoved);
    SiteTakeover.Result result =
        runCommand(
            "take over " + site + (backup == null ? "" : " from the backup"),
            () -> new SiteTakeover(createAdminClient(), getMap(), site, backup).takeOverSite());
    // Only a damaged disk of the standby explains a missing segment.
    if (backup != null || !simulation.getFaults().hasDamagedDisk(result.hostSite())) {
      return result.completeUnixMs();
    }
    SiteTakeover.Result audited =
        runCommand("audit " + site, () -> SiteTakeover.auditHistory(createAdminClient(), result));
    lacksSegments = !audited.missingSegments().isEmpty();
    return audited.completeUnixMs();
  }

  void restartFormerNodes(List<SimulatedNode> formerNodes) {
    world.writeLog("fault", "the former nodes of " + site + " return");
    formerNodes.forEach(SimulatedNode::restorePower);
    if (!world.runUntil(
        () -> formerNodes.stream().filter(this::checkFormerNode).count() == 0, 5 * SECOND_NS)) {
      throw new Violation("P2", "a former node of " + site + " still runs 5 s after its return");
    }
  }

  /** Returns whether {@code node} still runs. */
  boolean checkFormerNode(SimulatedNode node) {
    PartitionHost host = node.getNode().getPartitionHost();
    if (node.isRunning()
        && host.listPartitionIds().stream().anyMatch(id -> host.findOwner(id) != null)) {
      throw new Violation(
          "P2", "a second owner runs on the former node " + node.getName() + " of " + site);
    }
    return node.isRunning();
  }

  /** The new cluster runs on the same addresses. Its id differs, so the clients restart. */
  private void restoreCluster(Backup backup) {
    waitForOtherFaults();
    destroySites(cluster.listSites());
    List<SimulatedClient> clients =
        Stream.concat(workload.getGateways().stream(), workload.getReadingClients().stream())
            .toList();
    clients.forEach(SimulatedClient::kill);
    workload.getGrid().listViews().forEach(ViewHistory::forgetVersions);
    world.runFor(2 * SECOND_NS);
    List<SimulatedNode> nodes = cluster.listNodes();
    for (SimulatedNode node : nodes) {
      node.getDisk().erase();
      node.restorePower();
    }
    faultEndNs = world.getTimeNs() + 2 * SECOND_NS;
    simulation.getFaults().scheduleFaults(List.of(FaultKind.POWER_LOSS), SECOND_NS, 2 * SECOND_NS);
    List<NodeInfo> infos = nodes.stream().map(SimulatedNode::getInfo).toList();
    cluster.setInitialMap(
        runCommand(
            "restore",
            () -> new ClusterRestorer(createAdminClient(), backup, infos).restoreCluster()));
    clients.forEach(SimulatedClient::start);
    isRestored = true;
    repairLoss(backup.getCompleteUnixMs());
  }

  private Backup writeBackup() {
    return Backup.open(
        runCommand(
                "back up",
                () ->
                    new BackupWriter(
                            createAdminClient(), getMap(), new MemoryStorage(new HashMap<>()))
                        .writeBackup())
            .storage());
  }

  void destroySites(List<String> sites) {
    beginRecovery(sites);
    world.writeLog("fault", "destroying " + sites);
    sites.forEach(name -> cluster.listNodes(name).forEach(SimulatedNode::disconnectPower));
    workload.beginLoss(sites);
  }

  /** Replays the readings from the reported time on, and applies the topology file again. */
  void repairLoss(long completeUnixMs) {
    long completeNs = SimulatedWorld.convertToTrueTimeNs(completeUnixMs);
    world.writeLog("fault", "the copy is complete through " + completeNs / 1_000_000 + " ms");
    workload.getGrid().listMeters().forEach(meter -> meter.limitLoss(completeNs));
    world.runFor(random.nextLong(3 * SECOND_NS));
    if (salvageChecker != null) {
      world.runFor(Math.max(0, faultEndNs - world.getTimeNs()));
      salvageChecker.salvageAndCheck(operatorSite);
    }
    if (lacksSegments) {
      world.runFor(Math.max(0, faultEndNs - world.getTimeNs()) + LOSS_TIMEOUT_NS);
      runCommand(
          "acknowledge the loss",
          () -> LossAcknowledgement.acknowledgeLosses(createAdminClient(), getMap()));
    }
    workload.replayReadings(completeNs - random.nextLong(2 * SECOND_NS));
    world.runFor(Math.max(0, faultEndNs - world.getTimeNs()));
    GridModel grid = workload.getGrid();
    // The surviving sites have archived each finished change.
    boolean mayLackChange =
        !simulation.getFaults().findUnfinishedOperation().isEmpty()
            || (isRestored
                && grid.listViews().stream().anyMatch(view -> view.getChangeEndNs() >= completeNs));
    // A command may still be waiting for the destroyed nodes.
    simulation.getFaults().interruptOperations();
    runCommand(
        "apply the topology",
        () ->
            new TopologyEditor(createAdminClient(), getMap())
                .applyChange(id -> true, current -> planRepair(current, mayLackChange)));
    grid.endChange(world.getTimeNs(), cluster.listSites());
  }

  private TopologyPlan planRepair(ClusterTopology current, boolean mayLackChange) {
    TopologyPlan plan =
        TopologyPlanner.planChange(
            TwoSidedChange.requireRepairedSites(current), workload.getGrid().getGraph());
    if (!mayLackChange
        && plan.diff().listGroups().stream()
            .anyMatch(
                group -> List.of(GridTypes.METER, GridTypes.TRANSFORMER).contains(group.type()))) {
      throw new Violation(
          "topology",
          "an archived change, or one from before the reported time, is lost: "
              + plan.diff().listGroups());
    }
    if (!plan.isEmpty()) {
      workload.getGrid().recordTopology(plan.version());
    }
    return plan;
  }

  private void beginRecovery(List<String> sites) {
    isRecovering = true;
    simulation.getDisruptions().recordSiteRelocation(site);
    extendExemptions(sites);
  }

  private void extendExemptions(List<String> sites) {
    long untilNs = world.getTimeNs() + Disruptions.RECOVERY_NS;
    for (String name : sites) {
      simulation.getDisruptions().exemptSite(name, untilNs);
      simulation.getDisruptions().recordOwnerTimeLoss(name, untilNs);
    }
    if (isRecovering) {
      world.schedule(SECOND_NS / 10, () -> extendExemptions(sites));
    }
  }

  void waitForOtherFaults() {
    world.runFor(Math.max(0, faultEndNs - world.getTimeNs()));
    if (!world.runUntil(
        () -> simulation.getFaults().findUnfinishedOperation().isEmpty(), COMMAND_TIMEOUT_NS)) {
      throw new Violation("operation", simulation.getFaults().findUnfinishedOperation());
    }
  }

  /** Repeats a command that is refused, as an operator would. */
  private <T> T runCommand(String description, Supplier<CompletableFuture<T>> command) {
    long deadlineNs = Math.max(faultEndNs, world.getTimeNs()) + COMMAND_TIMEOUT_NS;
    String problem = "";
    while (world.getTimeNs() < deadlineNs) {
      world.writeLog("fault", "command: " + description);
      CompletableFuture<T> result = command.get();
      if (world.runUntil(result::isDone, deadlineNs - world.getTimeNs())
          && !result.isCompletedExceptionally()) {
        return result.join();
      }
      problem = result.isDone() ? result.exceptionNow().toString() : "no result";
      world.writeLog("fault", problem);
      world.runFor(SECOND_NS);
    }
    throw new Violation("operation", "cannot " + description + ": " + problem);
  }

  AdminClient createAdminClient() {
    return cluster.createAdminClient(operatorSite);
  }

  ClusterMap getMap() {
    return cluster.getNewestMap(site);
  }
}
