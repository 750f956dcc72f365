package io.tieline.testkit.bench.scenario;

import io.tieline.client.transport.Credentials;
import io.tieline.grid.actors.GridTypes;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.TopologyGenerator;
import io.tieline.grid.topology.Transformer;
import io.tieline.server.event.EventFormat;
import io.tieline.testkit.bench.BenchOptions;
import io.tieline.testkit.bench.Harness;
import io.tieline.testkit.bench.Report;
import io.tieline.testkit.bench.Window;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;

/**
 * Steady traffic that gateways post as {@code format}, while views are read from every node on a
 * fixed schedule.
 */
record HttpScenario(EventFormat format) implements Scenario {
  private static final long READ_INTERVAL_NS = 5_000_000;
  private static final int READ_COUNT_PER_NODE = 20;
  private static final int WARM_UP_ROUND_COUNT = 20;

  @Override
  public Report run(BenchOptions options) throws IOException, InterruptedException {
    Topology topology = TopologyGenerator.generate(options.shape());
    try (Harness harness = Harness.start(options, topology, false, format);
        HttpClient http = harness.getAccess().credentials().createHttpClient()) {
      SplittableRandom random = new SplittableRandom(options.shape().seed());
      List<HttpRequest> reads = createReads(harness, random);
      for (int index = 0; index < WARM_UP_ROUND_COUNT * reads.size(); index++) {
        http.send(reads.get(index % reads.size()), HttpResponse.BodyHandlers.discarding());
      }
      options.progress().accept("measuring for " + options.duration().toSeconds() + " s");
      Histogram latenciesUs = new Histogram(3);
      List<String> errors = new ArrayList<>();
      Window window = harness.openWindow();
      long startNs = System.nanoTime();
      for (long dueNs = startNs;
          dueNs - startNs < options.duration().toNanos();
          dueNs += READ_INTERVAL_NS) {
        while (System.nanoTime() < dueNs) {
          LockSupport.parkNanos(dueNs - System.nanoTime());
        }
        HttpResponse<String> response =
            http.send(
                reads.get(random.nextInt(reads.size())), HttpResponse.BodyHandlers.ofString());
        latenciesUs.recordValue(TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - dueNs));
        if (response.statusCode() != 200) {
          errors.add("GET " + response.uri() + " returned " + response.body());
        }
      }
      return harness
          .finish(window.close(Harness.MARKER_TIMEOUT))
          .addErrors(errors)
          .putNumber("get_p50_ms", latenciesUs.getValueAtPercentile(50) / 1e3)
          .putNumber("get_p99_ms", latenciesUs.getValueAtPercentile(99) / 1e3)
          .putNumber("get_max_ms", latenciesUs.getMaxValue() / 1e3);
    }
  }

  /** Chooses regions and transformers of any site for each node. */
  private static List<HttpRequest> createReads(Harness harness, SplittableRandom random) {
    Credentials credentials = harness.getAccess().credentials();
    List<Transformer> transformers = harness.getTopology().transformers();
    List<HttpRequest> reads = new ArrayList<>();
    harness
        .getNodes()
        .forEach(node -> {
          for (int index = 0; index < READ_COUNT_PER_NODE; index++) {
            Transformer transformer = transformers.get(random.nextInt(transformers.size()));
            String view =
                index % 2 == 0
                    ? GridTypes.REGION + "/" + transformer.regionId()
                    : GridTypes.TRANSFORMER + "/" + transformer.id();
            reads.add(
                credentials
                    .createRequest(URI.create(node.httpUrl() + "/v1/views/" + view))
                    .timeout(Duration.ofSeconds(10))
                    .build());
          }
        });
    return reads;
  }
}
