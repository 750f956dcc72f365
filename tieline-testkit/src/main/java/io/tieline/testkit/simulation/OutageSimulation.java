package io.tieline.testkit.simulation;

import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.outages.OutageWorkload;
import java.util.Map;

/** A cluster under the {@link OutageWorkload}. */
final class OutageSimulation implements SeedRun {
  private final OutageWorkload workload;

  OutageSimulation(SimulatedWorld world, Scenario scenario) {
    SimulatedCluster cluster = scenario.startNodes(world);
    workload = new OutageWorkload(cluster, scenario.silentAfterMs());
    scenario.initializeCluster(cluster, workload.buildGraph(), Map.of());
  }

  @Override
  public long runFaults() {
    workload.runSteps();
    return 0;
  }

  @Override
  public int getFaultCount() {
    return workload.getFaultCount();
  }

  @Override
  public long getOperationCount() {
    return workload.getOperationCount();
  }
}
