package io.tieline.testkit.bench.scenario;

import io.tieline.devtools.load.LoadDriver;
import io.tieline.devtools.process.Polling;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.testkit.bench.BenchOptions;
import io.tieline.testkit.bench.Harness;
import io.tieline.testkit.bench.Measurement;
import io.tieline.testkit.bench.Report;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;

/**
 * Offers ten times the rate for half of the duration, and then the rate again. The cluster has
 * recovered once the subscribers have seen every marker that is a second old.
 */
final class OverloadScenario implements Scenario {
  private static final int RATE_FACTOR = 10;
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(120);
  private static final long MAX_LAG_NS = 1_000_000_000;

  @Override
  public Report run(BenchOptions options) throws IOException, InterruptedException {
    Duration phase = options.duration().dividedBy(2);
    try (Harness harness = CapacityScenario.startHarness(options, "overload")) {
      LoadDriver driver = harness.getDriver();
      driver.changeRate(RATE_FACTOR * options.readingsPerSecond());
      List<Double> goodputs = new ArrayList<>();
      for (int second = 0; second < Math.max(1, phase.toSeconds()); second++) {
        goodputs.add(measureGoodput(driver, options));
      }
      long endNs = System.nanoTime();
      driver.changeRate(options.readingsPerSecond());
      boolean recovered =
          Polling.waitUntil(
              () ->
                  harness
                      .getObservers()
                      .hasSeenMarkers(Math.max(endNs, System.nanoTime() - MAX_LAG_NS)),
              RECOVERY_TIMEOUT);
      double recoveryMs = (System.nanoTime() - endNs) / 1e6;
      Measurement measurement = harness.measureWindow(phase);
      Collections.sort(goodputs);
      return harness
          .finish(measurement)
          .putNumber("overload_min_readings_per_s", goodputs.getFirst())
          .putNumber("overload_median_readings_per_s", goodputs.get(goodputs.size() / 2))
          .putNumber("recovery_ms", recoveryMs)
          .addErrors(recovered ? List.of() : List.of("the lag stayed above 1,000 ms for 120 s"));
    }
  }

  /** Returns the readings per second that are saved during the next second. */
  private static double measureGoodput(LoadDriver driver, BenchOptions options)
      throws InterruptedException {
    long startNs = System.nanoTime();
    long startCount = driver.countResults(EventResult.SAVED);
    Thread.sleep(1_000);
    double goodput =
        (driver.countResults(EventResult.SAVED) - startCount) * 1e9 / (System.nanoTime() - startNs);
    options
        .progress()
        .accept(
            String.format(
                Locale.ROOT,
                "saved %.0f/s; %d refused so far",
                goodput,
                driver.countResults(EventResult.OVERLOADED)));
    return goodput;
  }
}
