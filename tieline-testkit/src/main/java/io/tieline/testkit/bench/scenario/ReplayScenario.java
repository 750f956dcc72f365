package io.tieline.testkit.bench.scenario;

import io.tieline.devtools.load.LoadDriver;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.testkit.bench.BenchOptions;
import io.tieline.testkit.bench.Harness;
import io.tieline.testkit.bench.Measurement;
import io.tieline.testkit.bench.Report;
import io.tieline.testkit.bench.Window;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Measures the steady load, and then again while every gateway sends all readings of that window a
 * second time, as backfill. None may count twice, and no region may be stale.
 */
final class ReplayScenario implements Scenario {
  /** Of the current readings, 1% are duplicates. Five times that many show a running replay. */
  private static final double MIN_DUPLICATE_FRACTION = 0.05;

  @Override
  public Report run(BenchOptions options) throws IOException, InterruptedException {
    options.requireLocal("replay");
    try (Harness harness = Harness.start(options)) {
      LoadDriver driver = harness.getDriver();
      harness.getTopology().listSites().forEach(driver::recordReadings);
      Measurement healthy = harness.measureWindow(options.duration());
      options.progress().accept("replaying");
      Window window = harness.openWindow();
      long startCount = driver.countResults(EventResult.DUPLICATE);
      harness.getTopology().listSites().forEach(driver::replayReadings);
      long duplicateCount = 0;
      long previousCount;
      do {
        previousCount = duplicateCount;
        Thread.sleep(2_000);
        duplicateCount = driver.countResults(EventResult.DUPLICATE) - startCount;
      } while (duplicateCount - previousCount
          > 2 * MIN_DUPLICATE_FRACTION * options.readingsPerSecond());
      Measurement measurement = window.close(Harness.MARKER_TIMEOUT);
      long recordedCount = (long) (healthy.readingsPerSecond() * healthy.seconds());
      List<String> errors = new ArrayList<>();
      if (duplicateCount < recordedCount) {
        errors.add(
            "the replay stalled after " + duplicateCount + " of " + recordedCount + " readings");
      }
      if (measurement.staleReadCount() > 0) {
        errors.add(measurement.staleReadCount() + " reads of regions were stale during the replay");
      }
      return harness
          .finish(measurement)
          .putNumber("healthy_lag_p99_ms", healthy.getLagMs(99))
          .putNumber("backfill_readings_per_s", recordedCount / measurement.seconds())
          .addErrors(errors);
    }
  }
}
