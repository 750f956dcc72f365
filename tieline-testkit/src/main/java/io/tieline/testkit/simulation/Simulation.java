package io.tieline.testkit.simulation;

import io.tieline.grid.actors.GridTypes;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.fault.FaultInjector;
import io.tieline.testkit.simulation.fault.FaultKind;
import io.tieline.testkit.simulation.oracle.Disruptions;
import io.tieline.testkit.simulation.oracle.EventChecker;
import io.tieline.testkit.simulation.oracle.ReadBackChecker;
import io.tieline.testkit.simulation.oracle.StoreChecker;
import io.tieline.testkit.simulation.oracle.Violation;
import io.tieline.testkit.simulation.workload.GridModel;
import io.tieline.testkit.simulation.workload.RuleWorkload;
import io.tieline.testkit.simulation.workload.Workload;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * A cluster under a checked workload. One seed initializes it, injects faults, repairs them, and
 * demands that it converges under load and then becomes exact.
 */
public final class Simulation implements SeedRun {
  private static final long NS_PER_MS = 1_000_000;
  private static final long POLL_INTERVAL_NS = 50 * NS_PER_MS;

  /** The extra time for an operator's command, whose moves are throttled. */
  private static final long OPERATION_NS = 20_000 * NS_PER_MS;

  private static final long WARM_UP_NS = 500 * NS_PER_MS;

  /** The check of commands needs true wall clocks and a {@code reading_count} that never falls. */
  private static final List<FaultKind> KINDS_WITHOUT_RULES =
      List.of(
          FaultKind.CLOCK_STEP,
          FaultKind.TOPOLOGY_CHANGE,
          FaultKind.SITE_SPLIT_WITH_CHANGES,
          FaultKind.VIEW_MOVE,
          FaultKind.PARTITION_SPLIT);

  private final SimulatedWorld world;
  private final Scenario scenario;
  private final SimulatedCluster cluster;
  private final Workload workload;
  private final FaultInjector faults;
  private final Disruptions disruptions = new Disruptions();

  /** Initializes the cluster and starts the workload. */
  public Simulation(SimulatedWorld world, Scenario scenario) {
    this(world, scenario, Collections.disjoint(scenario.faultKinds(), KINDS_WITHOUT_RULES));
  }

  Simulation(SimulatedWorld world, Scenario scenario, boolean allowsRules) {
    this.world = world;
    this.scenario = scenario;
    cluster = scenario.startNodes(world);
    GridModel grid =
        new GridModel(
            world.getRandom(),
            scenario.listSites(),
            scenario.regionCount(),
            scenario.getSettings());
    // The readings encode their numbers in powers of up to 10 GW, whatever the rating.
    Map<String, String> settings = new TreeMap<>(scenario.getSettings());
    settings.put(GridTypes.MAX_RATING_FACTOR, "0");
    scenario.initializeCluster(cluster, grid.getGraph(), settings);
    if (allowsRules && world.getRandom().nextInt(3) == 0) {
      RuleWorkload.start(cluster, grid, disruptions);
    }
    workload =
        new Workload(
            cluster,
            grid,
            disruptions,
            scenario.silentAfterMs(),
            scenario.getMinReadingIntervalMs());
    faults = new FaultInjector(cluster, workload, disruptions);
    world.runFor(WARM_UP_NS);
  }

  @Override
  public long runFaults() {
    long phaseNs = scenario.faultPhaseMs() * NS_PER_MS;
    faults.scheduleFaults(scenario.faultKinds(), scenario.meanFaultGapMs() * NS_PER_MS, phaseNs);
    world.runFor(phaseNs);
    long recoveryNs = checkRecovery();
    EventChecker.checkEvents(cluster);
    StoreChecker stores = new StoreChecker(cluster);
    stores.checkStores(Collections.disjoint(scenario.faultKinds(), KINDS_WITHOUT_RULES));
    if (world.getRandom().nextInt(4) == 0
        && !scenario.faultKinds().contains(FaultKind.CLOCK_STEP)) {
      stores.checkExpiry();
    }
    return recoveryNs;
  }

  @Override
  public int getFaultCount() {
    return faults.getFaultCount();
  }

  @Override
  public long getOperationCount() {
    return workload.getOperationCount();
  }

  public SimulatedCluster getCluster() {
    return cluster;
  }

  Workload getWorkload() {
    return workload;
  }

  Disruptions getDisruptions() {
    return disruptions;
  }

  public FaultInjector getFaults() {
    return faults;
  }

  /**
   * Call this when the last fault has ended. Checks P5 under load and returns the time that it
   * took, then stops the meters and checks that every copy has each reading exactly once.
   */
  public long checkRecovery() {
    long healNs = world.getTimeNs();
    world.writeLog("simulation", "all faults are repaired");
    waitUntilResolved(healNs, () -> workload.findPendingReading(healNs));
    waitUntilResolved(healNs, () -> workload.findLaggingCopy(healNs));
    long recoveryNs = world.getTimeNs() - healNs;
    waitUntilResolved(healNs + OPERATION_NS, faults::findUnfinishedOperation);
    waitUntilResolved(world.getTimeNs() - recoveryNs, this::findUnreadyNode);
    workload.stopMeters();
    long stopNs = world.getTimeNs();
    waitUntilResolved(stopNs, () -> workload.findPendingReading(Long.MAX_VALUE - 1));
    // Once a proof is later than the last acknowledgement, the age check admits only exact copies.
    long lastAcknowledgementNs = world.getTimeNs() + 1;
    waitUntilResolved(stopNs, () -> workload.findLaggingCopy(lastAcknowledgementNs));
    ReadBackChecker.checkMeters(cluster, workload.getGrid().listMeters());
    return recoveryNs;
  }

  private String findUnreadyNode() {
    return cluster.listNodes().stream()
        .filter(node -> !node.isReady())
        .findFirst()
        .map(node ->
            node
                + " is not ready: "
                + (node.isRunning() ? node.getNode().getReadinessProblem() : "it has stopped"))
        .orElse("");
  }

  private void waitUntilResolved(long startNs, Supplier<String> problemFinder) {
    for (String problem = problemFinder.get(); !problem.isEmpty(); problem = problemFinder.get()) {
      if (world.getTimeNs() - startNs >= Disruptions.RECOVERY_NS) {
        throw new Violation("P5", "the cluster did not recover in time: " + problem);
      }
      world.runFor(POLL_INTERVAL_NS);
    }
  }
}
