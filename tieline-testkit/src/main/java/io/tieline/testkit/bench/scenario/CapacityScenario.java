package io.tieline.testkit.bench.scenario;

import io.tieline.devtools.process.Polling;
import io.tieline.testkit.bench.BenchOptions;
import io.tieline.testkit.bench.Harness;
import io.tieline.testkit.bench.HistorySample;
import io.tieline.testkit.bench.Measurement;
import io.tieline.testkit.bench.Report;
import io.tieline.testkit.bench.Window;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;

/**
 * Finds the highest rate whose p99 lag is under a second. Short steps raise the rate and then
 * bisect it; the result is a full window at that rate, or at the first lower one that passes. A
 * step adds meters that report every 2 s, and shortens that interval only when the grid has no
 * more.
 */
final class CapacityScenario implements Scenario {
  private static final double MAX_LAG_P99_MS = 1_000;
  private static final double MIN_SAVED_SHARE = 0.97;
  private static final double SEARCH_PRECISION = 1.07;

  /** Far above capacity, the client refuses readings, and the next steps measure the recovery. */
  private static final double GROWTH_FACTOR = 1.25;

  private static final double BACKOFF_FACTOR = 0.93;
  private static final double METER_INTERVAL_S = 2;
  private static final double MAX_INITIAL_RATE = 1_000_000;
  private static final int MAX_STEP_COUNT = 24;
  private static final int MAX_WINDOW_COUNT = 10;
  private static final int GATEWAY_COUNT = 6;
  private static final Duration STEP_DURATION = Duration.ofSeconds(3);
  private static final Duration SETTLE_DURATION = Duration.ofSeconds(1);
  private static final Duration STEP_MARKER_TIMEOUT = Duration.ofMillis(1_500);

  private record Step(
      Measurement measurement, HistorySample firstHistory, HistorySample lastHistory) {}

  @Override
  public Report run(BenchOptions given) throws IOException, InterruptedException {
    BenchOptions options =
        given.withGrid(given.shape(), Math.min(MAX_INITIAL_RATE, given.readingsPerSecond()));
    try (Harness harness = startHarness(options, "capacity")) {
      double rate = searchRate(harness, options);
      Step step = measureRate(harness, options, rate, options.duration());
      for (int count = 1;
          count < MAX_WINDOW_COUNT && !isSustained(step.measurement(), rate);
          count++) {
        rate *= BACKOFF_FACTOR;
        step = measureRate(harness, options, rate, options.duration());
      }
      harness.getDriver().changeRate(Math.min(rate, options.readingsPerSecond()));
      Measurement measurement = step.measurement();
      return step.lastHistory()
          .addFigures(step.firstHistory(), harness.finish(measurement))
          .putNumber("offered_readings_per_s", rate)
          .putNumber(
              "meter_interval_ms",
              1_000 * computeReportingShare(options, rate) * options.shape().meterCount() / rate)
          .addErrors(
              isSustained(measurement, rate)
                  ? List.of()
                  : List.of("no rate had a p99 lag under 1,000 ms"));
    }
  }

  /** Starts with enough gateways that the servers limit the rate. */
  static Harness startHarness(BenchOptions options, String scenarioName)
      throws IOException, InterruptedException {
    if (options.getShard().count() > 1) {
      throw new IllegalArgumentException(
          scenarioName + " changes the rate, so it cannot take --shard");
    }
    int gatewaysPerSite =
        options.gatewaysPerSite() > 0
            ? options.gatewaysPerSite()
            : Math.ceilDiv(GATEWAY_COUNT, options.shape().siteCount());
    return Harness.start(options.withClients(gatewaysPerSite, options.subscriberCount()));
  }

  private static double searchRate(Harness harness, BenchOptions options)
      throws IOException, InterruptedException {
    double passedRate = 0;
    double failedRate = Double.POSITIVE_INFINITY;
    double rate = 2 * options.readingsPerSecond();
    for (int step = 0;
        step < MAX_STEP_COUNT && failedRate > passedRate * SEARCH_PRECISION;
        step++) {
      if (tryRate(harness, options, rate)) {
        passedRate = rate;
      } else {
        failedRate = rate;
      }
      rate =
          Math.clamp(
              Double.isInfinite(failedRate) ? GROWTH_FACTOR * rate : (passedRate + failedRate) / 2,
              10,
              1e9);
    }
    return passedRate > 0 ? passedRate : rate;
  }

  /** A new rate can run code that the servers have not compiled yet, so it gets a second step. */
  private static boolean tryRate(Harness harness, BenchOptions options, double rate)
      throws IOException, InterruptedException {
    for (int attempt = 0; attempt < 2; attempt++) {
      if (isSustained(measureRate(harness, options, rate, STEP_DURATION).measurement(), rate)) {
        return true;
      }
    }
    return false;
  }

  /** Lets the previous step's backlog drain at a low rate, and then measures {@code rate}. */
  private static Step measureRate(
      Harness harness, BenchOptions options, double rate, Duration duration)
      throws IOException, InterruptedException {
    harness.getDriver().changeRate(Math.min(rate, options.readingsPerSecond()));
    long drainStartNs = System.nanoTime();
    Polling.waitUntil(
        () -> harness.getObservers().hasSeenMarkers(drainStartNs), Harness.MARKER_TIMEOUT);
    harness.getDriver().changeRate(rate, computeReportingShare(options, rate));
    Thread.sleep(SETTLE_DURATION);
    HistorySample firstHistory = harness.readHistory();
    Window window = harness.openWindow();
    window.waitUntilElapsed(duration);
    HistorySample lastHistory = harness.readHistory();
    Measurement measurement = window.close(STEP_MARKER_TIMEOUT);
    options
        .progress()
        .accept(
            String.format(
                Locale.ROOT,
                "offered %.0f/s: saved %.0f/s, lag p99 %.0f ms, servers %.2f cores, generator %.2f cores",
                rate,
                measurement.readingsPerSecond(),
                measurement.getLagMs(99),
                measurement.servers().sumCores(),
                measurement.generatorCores()));
    return new Step(measurement, firstHistory, lastHistory);
  }

  private static double computeReportingShare(BenchOptions options, double rate) {
    return Math.min(1, rate * METER_INTERVAL_S / options.shape().meterCount());
  }

  private static boolean isSustained(Measurement measurement, double rate) {
    return measurement.getLagMs(99) < MAX_LAG_P99_MS
        && measurement.readingsPerSecond() >= MIN_SAVED_SHARE * rate;
  }
}
