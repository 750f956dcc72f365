package io.tieline.testkit.bench.scenario;

import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.testkit.bench.BenchOptions;
import io.tieline.testkit.bench.Harness;
import io.tieline.testkit.bench.Measurement;
import io.tieline.testkit.bench.Report;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Measures the steady load, and then again while {@code clientCount} clients request {@code paths}
 * in turn, without a pause. Each path has a query string. A client with one path follows its
 * cursor.
 */
record ReadScenario(int clientCount, List<String> paths) implements Scenario {
  static final ReadScenario PAGING = new ReadScenario(64, List.of("/v1/views/meter?limit=1000"));
  static final ReadScenario QUERIES =
      new ReadScenario(
          1,
          List.of(
              "/v1/queries/outages?limit=100",
              "/v1/queries/overloads?limit=100",
              "/v1/queries/unreachable_transformers?limit=100",
              "/v1/queries/missing_meters?limit=1000",
              "/v1/queries/missing_meters?view=region/R1",
              "/v1/queries/meters?search=m12345"));

  static final ReadScenario HISTORY =
      new ReadScenario(
          4,
          List.of(
              "/v1/events?limit=1000&order=newest_first",
              "/v1/events?view=region/R1",
              "/v1/history/region/R1?field=power_w",
              "/v1/history/transformer/T1?field=power_w",
              "/v1/reports/reliability?view=region/R1"));

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final Pattern CURSOR = Pattern.compile("\"next_cursor\":\"([^\"]+)");

  @Override
  public Report run(BenchOptions options) throws IOException, InterruptedException {
    try (Harness harness = Harness.start(options);
        HttpClient http = harness.getAccess().credentials().createHttpClient()) {
      Measurement healthy = harness.measureWindow(options.duration());
      Clients clients = new Clients(harness, http, new ConcurrentHistogram(3), new LongAdder());
      List<Future<Boolean>> results = new ArrayList<>();
      Measurement measurement;
      try (ExecutorService executor = Executors.newCachedThreadPool()) {
        long endNs = System.nanoTime() + options.duration().toNanos();
        for (int index = 0; index < clientCount; index++) {
          NodeInfo node = harness.getNodes().get(index % harness.getNodes().size());
          results.add(executor.submit(() -> clients.sendRequests(node, paths, endNs)));
        }
        measurement = harness.measureWindow(options.duration());
      }
      return harness
          .finish(measurement)
          .putNumber("healthy_lag_p99_ms", healthy.getLagMs(99))
          .putNumber("request_count", clients.latenciesUs().getTotalCount())
          .putNumber("refused_request_count", clients.refusalCount().sum())
          .putNumber("request_p50_ms", clients.latenciesUs().getValueAtPercentile(50) / 1e3)
          .putNumber("request_max_ms", clients.latenciesUs().getMaxValue() / 1e3)
          .addErrors(
              results.stream()
                  .filter(result -> result.state() == Future.State.FAILED)
                  .map(result -> "a client failed: " + result.exceptionNow())
                  .toList());
    }
  }

  private record Clients(
      Harness harness, HttpClient http, Histogram latenciesUs, LongAdder refusalCount) {
    boolean sendRequests(NodeInfo node, List<String> paths, long endNs)
        throws IOException, InterruptedException {
      String cursorParameter = "";
      for (int count = 0; System.nanoTime() < endNs; count++) {
        URI uri = URI.create(node.httpUrl() + paths.get(count % paths.size()) + cursorParameter);
        long startNs = System.nanoTime();
        HttpResponse<String> response =
            http.send(
                harness
                    .getAccess()
                    .credentials()
                    .createRequest(uri)
                    .timeout(REQUEST_TIMEOUT)
                    .build(),
                HttpResponse.BodyHandlers.ofString());
        if (response.statusCode() == 503) {
          refusalCount.increment();
          Thread.sleep(RETRY_DELAY);
        } else if (response.statusCode() == 200) {
          latenciesUs.recordValue((System.nanoTime() - startNs) / 1_000);
          Matcher cursor = CURSOR.matcher(response.body());
          cursorParameter = paths.size() == 1 && cursor.find() ? "&cursor=" + cursor.group(1) : "";
        } else {
          throw new IOException("GET " + uri + " returned " + response.body());
        }
      }
      return true;
    }
  }
}
