package io.tieline.testkit.bench.scenario;

import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.TopologyGenerator;
import io.tieline.grid.topology.TopologySummary;
import io.tieline.testkit.bench.BenchOptions;
import io.tieline.testkit.bench.Harness;
import io.tieline.testkit.bench.Report;
import java.io.IOException;
import java.time.Duration;

/** A constant rate without faults. With {@code burst}, all meters report within the same 200 ms. */
record SteadyScenario(boolean burst) implements Scenario {
  private static final int MAX_BURST_CYCLE_SECONDS = 4;

  @Override
  public Report run(BenchOptions options) throws IOException, InterruptedException {
    if (burst
        && options.shape().meterCount() > MAX_BURST_CYCLE_SECONDS * options.readingsPerSecond()) {
      throw new IllegalArgumentException(
          "burst needs a rate of at least meters / "
              + MAX_BURST_CYCLE_SECONDS
              + ", or marker meters fall silent between bursts");
    }
    Topology topology = TopologyGenerator.generate(options.shape());
    try (Harness harness = Harness.start(options, topology, burst)) {
      Duration duration = options.duration();
      if (burst) {
        // A window with part of a cycle would hold too many or too few readings.
        long cycleNs = harness.getDriver().getOptions().getCycleNs();
        duration = Duration.ofNanos(Math.ceilDiv(duration.toNanos(), cycleNs) * cycleNs);
      }
      Report report = harness.finish(harness.measureWindow(duration));
      if (options.getShard().count() == 1) {
        TopologySummary summary = TopologySummary.create(topology);
        report
            .putNumber("cross_site_link_count", summary.crossSiteLinkCount())
            .putNumber("max_link_count", summary.maxLinkCount());
      }
      return report;
    }
  }
}
