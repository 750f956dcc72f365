package io.tieline.testkit.simulation;

import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.moves.MovingGrid;
import io.tieline.testkit.simulation.retention.RetentionWorkload;
import java.util.Map;

/** A cluster under the {@link RetentionWorkload}. */
final class RetentionSimulation implements SeedRun {
  private final RetentionWorkload workload;

  RetentionSimulation(SimulatedWorld world, Scenario scenario) {
    SimulatedCluster cluster = scenario.startNodes(world);
    MovingGrid grid = new MovingGrid(cluster, RetentionWorkload.METER_COUNT);
    scenario.initializeCluster(cluster, grid.buildGraph(), Map.of());
    workload = new RetentionWorkload(cluster, grid);
  }

  @Override
  public long runFaults() {
    workload.runSteps();
    workload.checkMeters();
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
