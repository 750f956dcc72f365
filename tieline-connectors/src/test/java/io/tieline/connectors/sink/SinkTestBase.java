package io.tieline.connectors.sink;

import static org.awaitility.Awaitility.await;

import io.tieline.admin.AdminSession;
import io.tieline.api.Graph;
import io.tieline.client.ClientOptions;
import io.tieline.client.Event;
import io.tieline.client.EventWriter;
import io.tieline.client.TielineClient;
import io.tieline.client.WriterOptions;
import io.tieline.devtools.local.LocalCluster;
import io.tieline.devtools.local.LocalClusterOptions;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.planning.TopologyPlanner;
import io.tieline.grid.GridApplication;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.Transformer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/**
 * Two sites of real nodes. A transformer's id starts with its site, and its only meter has the same
 * id. The sinks' client is in site a.
 */
@SuppressWarnings("NullAway.Init")
abstract class SinkTestBase {
  static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final List<String> SITES = List.of("a", "b");

  /** What each meter reports, five times a second. */
  final Map<String, Long> powersW = new ConcurrentHashMap<>(Map.of("a1", 100L, "b1", 20L));

  @TempDir Path directory;
  LocalCluster cluster;
  TielineClient client;

  private final ScheduledExecutorService threads = Executors.newScheduledThreadPool(8);
  private final List<TielineClient> clients = new ArrayList<>();

  @BeforeEach
  void startCluster() throws Exception {
    cluster =
        LocalCluster.start(
            directory.resolve("cluster"),
            LocalClusterOptions.create(GridApplication.NAME, SITES)
                .withNodesPerSite(getNodesPerSite()),
            createGraph("a1", "a/2", "b1"));
    client = connectClient("a");
    for (String site : SITES) {
      EventWriter writer = connectClient(site).openWriter(WriterOptions.forType("meter"));
      Future<?> unused =
          threads.scheduleWithFixedDelay(
              () -> sendReadings(writer, site), 0, 200, TimeUnit.MILLISECONDS);
    }
  }

  int getNodesPerSite() {
    return 1;
  }

  @AfterEach
  void stopCluster() throws Exception {
    try (LocalCluster stoppedCluster = cluster) {
      threads.shutdownNow();
      threads.awaitTermination(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      clients.forEach(TielineClient::close);
    }
  }

  private TielineClient connectClient(String site) throws Exception {
    clients.add(
        TielineClient.connect(
            ClientOptions.forUrls(List.of(cluster.getNode(site + "-1").httpUrl())).withSite(site)));
    return clients.getLast();
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void sendReadings(EventWriter writer, String site) {
    try {
      for (Map.Entry<String, Long> meter : powersW.entrySet()) {
        if (meter.getKey().startsWith(site)) {
          writer.send(
              Event.of(meter.getKey(), System.currentTimeMillis())
                  .withField("power_w", meter.getValue()));
        }
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }

  private static Graph createGraph(String... transformerIds) {
    List<Transformer> transformers =
        Stream.of(transformerIds)
            .map(id ->
                new Transformer(
                    id, "S" + id.charAt(0), "R1", id.substring(0, 1), 1_000, List.of(id)))
            .toList();
    return GridGraph.build(new Topology(transformers), SITES, Map.of());
  }

  void applyTransformers(String... ids) throws Exception {
    try (AdminSession session = new AdminSession(cluster.getCredentials(), TIMEOUT)) {
      session.runOperation(admin ->
          new TopologyEditor(admin, client.getMap(), "a")
              .applyChange(
                  partitionId -> true,
                  current -> TopologyPlanner.planChange(current, createGraph(ids))));
    }
  }

  void splitSites() throws Exception {
    cluster.getNetwork().split(List.of("a"), List.of("b"));
  }

  /** Cancelling the result stops the sink. */
  Future<?> startSink(Sink sink) {
    return threads.submit(() -> {
      sink.run();
      return true;
    });
  }

  static void waitUntil(ThrowingRunnable assertion) {
    await().atMost(TIMEOUT).pollInSameThread().ignoreExceptions().untilAsserted(assertion);
  }
}
