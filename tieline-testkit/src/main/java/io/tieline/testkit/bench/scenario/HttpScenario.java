package io.tieline.testkit.bench.scenario;

import io.tieline.client.transport.Credentials;
import io.tieline.formats.EventFormat;
import io.tieline.grid.actors.GridTypes;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.TopologyGenerator;
import io.tieline.grid.topology.Transformer;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.testkit.bench.BenchOptions;
import io.tieline.testkit.bench.Harness;
import io.tieline.testkit.bench.Report;
import io.tieline.testkit.bench.Window;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Steady traffic that gateways post as {@code format}, while views are read from every node on a
 * fixed schedule.
 */
record HttpScenario(EventFormat format) implements Scenario {
  private static final long READ_INTERVAL_NS = 5_000_000;
  private static final int READ_COUNT_PER_NODE = 20;
  private static final int READ_TIMEOUT_MS = 10_000;
  private static final int WARM_UP_ROUND_COUNT = 20;

  @Override
  public Report run(BenchOptions options) throws IOException, InterruptedException {
    Topology topology = TopologyGenerator.generate(options.shape());
    try (Harness harness = Harness.start(options, topology, false, format);
        HttpClient http = harness.getAccess().credentials().createHttpClient()) {
      SSLSocketFactory tlsSockets = http.sslContext().getSocketFactory();
      SplittableRandom random = new SplittableRandom(options.shape().seed());
      List<NodeInfo> nodes = harness.getNodes();
      List<List<HttpRequest>> reads =
          nodes.stream().map(node -> createReads(harness, node, random)).toList();
      for (int round = 0; round < WARM_UP_ROUND_COUNT * READ_COUNT_PER_NODE; round++) {
        for (List<HttpRequest> nodeReads : reads) {
          sendRead(nodeReads.get(round % nodeReads.size()), tlsSockets);
        }
      }
      options.progress().accept("measuring for " + options.duration().toSeconds() + " s");
      Histogram latenciesUs = new ConcurrentHistogram(3);
      List<String> errors = Collections.synchronizedList(new ArrayList<>());
      Window window = harness.openWindow();
      long startNs = System.nanoTime();
      long endNs = startNs + options.duration().toNanos();
      // One reader per node, so that a node's pause does not delay the reads of the others.
      try (ExecutorService readers = Executors.newFixedThreadPool(nodes.size())) {
        for (int index = 0; index < nodes.size(); index++) {
          Reader reader = new Reader(tlsSockets, reads.get(index), latenciesUs, errors);
          long firstNs = startNs + index * READ_INTERVAL_NS;
          readers.execute(() -> reader.readViews(firstNs, nodes.size() * READ_INTERVAL_NS, endNs));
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

  /** Reads from one node, and counts each latency from its scheduled time. */
  private record Reader(
      SSLSocketFactory tlsSockets,
      List<HttpRequest> reads,
      Histogram latenciesUs,
      List<String> errors) {
    void readViews(long firstNs, long intervalNs, long endNs) {
      int readCount = 0;
      for (long dueNs = firstNs; dueNs < endNs; dueNs += intervalNs) {
        while (System.nanoTime() < dueNs) {
          LockSupport.parkNanos(dueNs - System.nanoTime());
        }
        HttpRequest request = reads.get(readCount++ % reads.size());
        try {
          Response response = sendRead(request, tlsSockets);
          latenciesUs.recordValue(TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - dueNs));
          if (response.statusCode() != 200) {
            errors.add("GET " + request.uri() + " returned " + response.body());
          }
        } catch (IOException exception) {
          errors.add("GET " + request.uri() + " failed: " + exception);
          return;
        }
      }
    }
  }

  private record Response(int statusCode, String body) {}

  /**
   * Sends on the calling thread, over a persistent connection. {@link HttpClient} passes each
   * request between three threads, which in the generator's busy JVM took longer than the node's
   * reply.
   */
  private static Response sendRead(HttpRequest request, SSLSocketFactory tlsSockets)
      throws IOException {
    HttpURLConnection connection = (HttpURLConnection) request.uri().toURL().openConnection();
    if (connection instanceof HttpsURLConnection secureConnection) {
      secureConnection.setSSLSocketFactory(tlsSockets);
    }
    request
        .headers()
        .map()
        .forEach((name, values) -> connection.setRequestProperty(name, values.getFirst()));
    connection.setConnectTimeout(READ_TIMEOUT_MS);
    connection.setReadTimeout(READ_TIMEOUT_MS);
    int statusCode = connection.getResponseCode();
    try (InputStream body =
        statusCode < 400 ? connection.getInputStream() : connection.getErrorStream()) {
      return new Response(statusCode, new String(body.readAllBytes(), StandardCharsets.UTF_8));
    }
  }

  /** Chooses regions and transformers of any site. */
  private static List<HttpRequest> createReads(
      Harness harness, NodeInfo node, SplittableRandom random) {
    Credentials credentials = harness.getAccess().credentials();
    List<Transformer> transformers = harness.getTopology().transformers();
    List<HttpRequest> reads = new ArrayList<>();
    for (int index = 0; index < READ_COUNT_PER_NODE; index++) {
      Transformer transformer = transformers.get(random.nextInt(transformers.size()));
      String view =
          index % 2 == 0
              ? GridTypes.REGION + "/" + transformer.regionId()
              : GridTypes.TRANSFORMER + "/" + transformer.id();
      reads.add(
          credentials.createRequest(URI.create(node.httpUrl() + "/v1/views/" + view)).build());
    }
    return reads;
  }
}
