package io.tieline.testkit.simulation;

import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.moves.MoveWorkload;
import java.util.Map;

/** Repeated and reverted moves of meters, beside resends, retention and skewed site clocks. */
final class MoveSimulation implements SeedRun {
  private final MoveWorkload workload;

  MoveSimulation(SimulatedWorld world, Scenario scenario) {
    SimulatedCluster cluster = scenario.startNodes(world);
    workload =
        new MoveWorkload(cluster, graph -> scenario.initializeCluster(cluster, graph, Map.of()));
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
