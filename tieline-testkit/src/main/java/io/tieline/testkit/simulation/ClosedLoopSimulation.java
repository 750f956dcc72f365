package io.tieline.testkit.simulation;

import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.closedloop.ClosedLoopWorkload;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.fault.FaultInjector;
import io.tieline.testkit.simulation.oracle.Disruptions;

/** A rule whose commands switch its own meters, under the faults of the ground-truth workload. */
final class ClosedLoopSimulation implements SeedRun {
  private static final long NS_PER_MS = 1_000_000;

  private final SimulatedWorld world;
  private final Scenario scenario;
  private final ClosedLoopWorkload workload;
  private final FaultInjector faults;

  ClosedLoopSimulation(SimulatedWorld world, Scenario scenario) {
    this.world = world;
    this.scenario = scenario;
    SimulatedCluster cluster = scenario.startNodes(world);
    Disruptions disruptions = new Disruptions();
    workload =
        new ClosedLoopWorkload(
            cluster,
            scenario.getSettings(),
            graph -> scenario.initializeCluster(cluster, graph, scenario.getSettings()),
            disruptions,
            scenario.silentAfterMs());
    faults = new FaultInjector(cluster, null, disruptions);
  }

  @Override
  public long runFaults() {
    long phaseNs = scenario.faultPhaseMs() * NS_PER_MS;
    if (!scenario.faultKinds().isEmpty()) {
      faults.scheduleFaults(scenario.faultKinds(), scenario.meanFaultGapMs() * NS_PER_MS, phaseNs);
    }
    world.runFor(phaseNs);
    workload.checkProgress();
    if (world.getRandom().nextBoolean()) {
      workload.checkRollback(faults.createSiteFaults());
    } else if (scenario.nodeCounts().size() > 1) {
      workload.checkLostInhibit(faults.createSiteFaults());
    }
    return 0;
  }

  @Override
  public int getFaultCount() {
    return faults.getFaultCount() + workload.getFaultCount();
  }

  @Override
  public long getOperationCount() {
    return workload.getOperationCount();
  }
}
