package io.tieline.testkit.simulation;

import io.tieline.api.Graph;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.fault.FaultInjector;
import io.tieline.testkit.simulation.groundtruth.GroundTruthFaults;
import io.tieline.testkit.simulation.groundtruth.GroundTruthWorkload;
import io.tieline.testkit.simulation.oracle.Disruptions;
import io.tieline.testkit.simulation.oracle.Violation;

/**
 * A small cluster that runs long enough for silence timeouts, holds and backlogs to follow each
 * other.
 */
final class GroundTruthSimulation implements SeedRun {
  private static final long NS_PER_MS = 1_000_000;

  /** The time for which the run continues after the last exemption has ended. */
  private static final long UNEXEMPTED_NS = 2_000 * NS_PER_MS;

  /** One run in this many continues for {@link #LONG_RUN_NS} instead, so that probations end. */
  private static final int LONG_RUN_INTERVAL = 8;

  private static final long LONG_RUN_NS = 42_000 * NS_PER_MS;

  private final SimulatedWorld world;
  private final Scenario scenario;
  private final GroundTruthWorkload workload;
  private final FaultInjector clusterFaults;
  private final GroundTruthFaults faults;

  GroundTruthSimulation(SimulatedWorld world, Scenario scenario, boolean rollsBackCommands) {
    this.world = world;
    this.scenario = scenario;
    SimulatedCluster cluster = scenario.startNodes(world);
    Graph graph =
        GroundTruthWorkload.createGraph(
            world.getRandom(), scenario.listSites(), scenario.getSettings());
    scenario.initializeCluster(cluster, graph, scenario.getSettings());
    Disruptions disruptions = new Disruptions();
    workload = new GroundTruthWorkload(cluster, graph, disruptions, scenario.silentAfterMs());
    clusterFaults = new FaultInjector(cluster, null, disruptions);
    faults =
        new GroundTruthFaults(
            cluster,
            workload,
            clusterFaults.createSiteFaults(),
            scenario.faultPhaseMs() * NS_PER_MS,
            rollsBackCommands);
  }

  @Override
  public long runFaults() {
    long phaseNs = scenario.faultPhaseMs() * NS_PER_MS;
    if (!scenario.faultKinds().isEmpty()) {
      clusterFaults.scheduleFaults(
          scenario.faultKinds(), scenario.meanFaultGapMs() * NS_PER_MS, phaseNs);
    }
    try {
      world.runFor(phaseNs);
      long healNs = world.getTimeNs();
      boolean outlastsProbations = world.getRandom().nextInt(LONG_RUN_INTERVAL) == 0;
      world.runFor(Disruptions.RECOVERY_NS + (outlastsProbations ? LONG_RUN_NS : UNEXEMPTED_NS));
      workload.checkResults(healNs);
      workload.checkStoredReadings();
    } catch (Violation violation) {
      workload.logReadings();
      throw violation;
    }
    return 0;
  }

  @Override
  public int getFaultCount() {
    return clusterFaults.getFaultCount() + faults.getFaultCount();
  }

  @Override
  public long getOperationCount() {
    return workload.getOperationCount();
  }
}
