package io.tieline.testkit.bench.scenario;

import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.TopologyGenerator;
import io.tieline.grid.topology.TopologyReader;
import io.tieline.grid.topology.TopologyWriter;
import io.tieline.testkit.bench.BenchOptions;
import io.tieline.testkit.bench.Harness;
import io.tieline.testkit.bench.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Measures the time from reading a topology file until every node of a new cluster is ready. */
final class StartupScenario implements Scenario {
  @Override
  public Report run(BenchOptions options) throws IOException, InterruptedException {
    options.requireLocal("startup");
    Path file = Files.createTempFile("tieline-topology-", ".csv");
    Topology topology;
    double readSeconds;
    try {
      TopologyWriter.write(
          TopologyGenerator.generate(options.shape()), Files.newBufferedWriter(file));
      long startNs = System.nanoTime();
      topology = TopologyReader.read(file, List.of());
      readSeconds = (System.nanoTime() - startNs) / 1e9;
    } finally {
      Files.delete(file);
    }
    try (Harness harness = Harness.start(options, topology, false)) {
      return harness
          .finish(harness.measureWindow(options.duration()))
          .putNumber("topology_read_s", readSeconds)
          .putNumber("ready_s", readSeconds + harness.getClusterStartSeconds());
    }
  }
}
