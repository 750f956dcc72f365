package io.tieline.testkit.simulation;

import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.overload.OverloadWorkload;
import java.util.Map;

/** Moves of transformers in a slow cluster. */
final class OverloadSimulation implements SeedRun {
  private final OverloadWorkload workload;

  OverloadSimulation(SimulatedWorld world, Scenario scenario) {
    SimulatedCluster cluster = scenario.startNodes(world);
    workload =
        new OverloadWorkload(
            cluster, graph -> scenario.initializeCluster(cluster, graph, Map.of()));
  }

  @Override
  public long runFaults() {
    workload.runAndCheck();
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
