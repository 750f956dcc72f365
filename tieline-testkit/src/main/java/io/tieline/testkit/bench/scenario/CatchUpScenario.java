package io.tieline.testkit.bench.scenario;

import io.tieline.testkit.bench.BenchOptions;
import io.tieline.testkit.bench.Harness;
import io.tieline.testkit.bench.Report;
import java.io.IOException;

/**
 * Warms up at the normal rate, and measures a sudden step to the rate at which gateways send their
 * backlog. A partition that is applied from outside belongs in the warm-up.
 */
record CatchUpScenario() implements Scenario {
  private static final double RATE_FACTOR = 2.5;

  @Override
  public Report run(BenchOptions options) throws IOException, InterruptedException {
    try (Harness harness = Harness.start(options)) {
      harness.getDriver().changeRate(RATE_FACTOR * options.readingsPerSecond());
      return harness
          .finish(harness.measureWindow(options.duration()))
          .putNumber(
              "offered_readings_per_s", harness.getDriver().getOptions().readingsPerSecond());
    }
  }
}
