package io.tieline.testkit.simulation;

import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.closedloop.AreaWorkload;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.fault.FaultInjector;
import io.tieline.testkit.simulation.oracle.Disruptions;

/** The closed loop with wildcard rules, whose views each have their own breaker. */
final class AreaSimulation implements SeedRun {
  /** A shed, its minimum, an interruption and the spread take longer than one usual phase. */
  private static final int PHASE_COUNT = 4;

  private static final long NS_PER_MS = 1_000_000;

  private final SimulatedWorld world;
  private final Scenario scenario;
  private final AreaWorkload workload;
  private final FaultInjector faults;

  AreaSimulation(SimulatedWorld world, Scenario scenario) {
    this.world = world;
    this.scenario = scenario;
    SimulatedCluster cluster = scenario.startNodes(world);
    workload =
        new AreaWorkload(
            cluster,
            scenario.getSettings(),
            graph -> scenario.initializeCluster(cluster, graph, scenario.getSettings()),
            scenario.silentAfterMs());
    faults = new FaultInjector(cluster, null, new Disruptions());
  }

  @Override
  public long runFaults() {
    long phaseNs = PHASE_COUNT * scenario.faultPhaseMs() * NS_PER_MS;
    if (!scenario.faultKinds().isEmpty()) {
      faults.scheduleFaults(scenario.faultKinds(), scenario.meanFaultGapMs() * NS_PER_MS, phaseNs);
    }
    world.runFor(phaseNs);
    workload.checkProgress();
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
