package io.tieline.testkit.simulation;

import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.events.EventWorkload;
import java.util.Map;

/** Outages of meters, beside lagging feeds, failovers and moves. */
final class EventSimulation implements SeedRun {
  private final EventWorkload workload;

  EventSimulation(SimulatedWorld world, Scenario scenario) {
    SimulatedCluster cluster = scenario.startNodes(world);
    workload =
        new EventWorkload(cluster, graph -> scenario.initializeCluster(cluster, graph, Map.of()));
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
