package io.tieline.testkit.bench.scenario;

import io.tieline.grid.topology.GridShape;
import io.tieline.testkit.bench.BenchOptions;
import io.tieline.testkit.bench.Harness;
import io.tieline.testkit.bench.Measurement;
import io.tieline.testkit.bench.Report;
import java.io.IOException;

/**
 * Runs one region's meters and rate three times, behind 100, 7,000 and 70,000 transformers. The
 * common figures are those of 7,000.
 */
final class FanInScenario implements Scenario {
  private static final int MAX_METER_COUNT = 350_000;
  private static final int BASE_LINK_COUNT = 100;
  private static final int LINK_COUNT = 7_000;
  private static final int WIDE_LINK_COUNT = 70_000;

  private record Run(Measurement measurement, Report report) {
    /** Leaves out the compiler, whose share differs between runs by more than the links' cost. */
    double getEngineCores() {
      return measurement.servers().sumCores() - measurement.servers().compilerCores();
    }
  }

  @Override
  public Report run(BenchOptions options) throws IOException, InterruptedException {
    if (options.requireLocal("fan-in").directory() != null
        || options.shape().meterCount() < WIDE_LINK_COUNT) {
      throw new IllegalArgumentException(
          "fan-in starts three clusters, so it cannot take --directory, and needs at least "
              + WIDE_LINK_COUNT
              + " meters");
    }
    Run base = runRegion(options, BASE_LINK_COUNT);
    Run normal = runRegion(options, LINK_COUNT);
    Run wide = runRegion(options, WIDE_LINK_COUNT);
    return normal
        .report()
        .addErrors(base.report().getErrors())
        .addErrors(wide.report().getErrors())
        .putNumber(
            "added_lag_p99_ms", normal.measurement().getLagMs(99) - base.measurement().getLagMs(99))
        .putNumber("lag_p99_100_links_ms", base.measurement().getLagMs(99))
        .putNumber("lag_p99_70000_links_ms", wide.measurement().getLagMs(99))
        .putNumber("server_cpu_100_links_cores", base.measurement().servers().sumCores())
        .putNumber("server_cpu_70000_links_cores", wide.measurement().servers().sumCores())
        .putNumber("added_cpu_cores", normal.getEngineCores() - base.getEngineCores())
        .putNumber("added_cpu_70000_links_cores", wide.getEngineCores() - base.getEngineCores())
        .putNumber("cross_site_70000_links_mbit_s", wide.measurement().crossSiteMbitS());
  }

  private static Run runRegion(BenchOptions options, int linkCount)
      throws IOException, InterruptedException {
    GridShape fleet = options.shape();
    int meterCount = Math.min(MAX_METER_COUNT, fleet.meterCount());
    GridShape region =
        GridShape.create(meterCount, linkCount, fleet.siteCount(), fleet.seed()).withRegionCount(1);
    try (Harness harness =
        Harness.start(
            options.withGrid(
                region, options.readingsPerSecond() * meterCount / fleet.meterCount()))) {
      Measurement measurement = harness.measureWindow(options.duration());
      return new Run(measurement, harness.finish(measurement));
    }
  }
}
