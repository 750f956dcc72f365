package io.tieline.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tieline.admin.AdminSession;
import io.tieline.api.ActorAddress;
import io.tieline.api.EventSchema;
import io.tieline.api.Graph;
import io.tieline.client.ClientOptions;
import io.tieline.client.TielineClient;
import io.tieline.client.View;
import io.tieline.devtools.local.LocalCluster;
import io.tieline.devtools.local.LocalClusterOptions;
import io.tieline.devtools.local.LocalNode;
import io.tieline.engine.standby.operation.SiteTakeover;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.planning.TopologyPlanner;
import io.tieline.formats.EventFormat;
import io.tieline.formats.EventLayout;
import io.tieline.formats.EventMapping;
import io.tieline.grid.GridApplication;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.Transformer;
import io.tieline.protocol.admin.ClusterStatus;
import io.tieline.protocol.cluster.ClusterMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.awaitility.core.ThrowingRunnable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a real cluster with one transformer, and runs sources against it. */
abstract class ClusterTestBase {
  static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final ActorAddress TRANSFORMER = ActorAddress.parse("transformer/T1");

  @TempDir Path directory;

  @SuppressWarnings("NullAway.Init")
  private LocalCluster cluster;

  @SuppressWarnings("NullAway.Init")
  private TielineClient client;

  private @Nullable Path mappingFile;
  private EventMapping.Input mappingInput = EventMapping.Input.FILE;

  @BeforeEach
  void startCluster() throws Exception {
    cluster =
        LocalCluster.start(
            directory.resolve("cluster"),
            LocalClusterOptions.create(GridApplication.NAME, listSites())
                .withNodesPerSite(listSites().size() == 1 ? 3 : 1)
                .withEmulatedInSite(false),
            createGraph(List.of("a"), "M1", "M2"));
    client =
        TielineClient.connect(
            ClientOptions.forUrls(List.of(cluster.getNodes().getLast().httpUrl())));
  }

  private static Graph createGraph(List<String> sites, String... meterIds) {
    return GridGraph.build(
        new Topology(List.of(new Transformer("T1", "S1", "R1", "a", 400_000, List.of(meterIds)))),
        sites,
        Map.of());
  }

  /** Changes the topology so that the transformer has exactly {@code meterIds}. */
  void applyMeters(String... meterIds) throws Exception {
    applyGraph("a", createGraph(listSites(), meterIds));
  }

  /** Like {@link #applyMeters}, and gives site b a transformer with {@code remoteMeterIds}. */
  void applyMeters(String site, List<String> meterIds, List<String> remoteMeterIds)
      throws Exception {
    Topology topology =
        new Topology(
            List.of(
                new Transformer("T1", "S1", "R1", "a", 400_000, meterIds),
                new Transformer("T2", "S2", "R2", "b", 400_000, remoteMeterIds)));
    applyGraph(site, GridGraph.build(topology, listSites(), Map.of()));
  }

  private void applyGraph(String site, Graph graph) throws Exception {
    try (AdminSession session = new AdminSession(cluster.getCredentials(), TIMEOUT)) {
      session.runOperation(admin ->
          new TopologyEditor(admin, client.getMap(), site)
              .applyChange(
                  partitionId -> true, current -> TopologyPlanner.planChange(current, graph)));
    }
  }

  void changeSetting(String key, String value) throws Exception {
    try (AdminSession session = new AdminSession(cluster.getCredentials(), TIMEOUT)) {
      ClusterMap map = client.getMap();
      session.runOperation(
          admin -> admin.changeSettings(map, map.getSites().getFirst(), Map.of(key, value)));
    }
  }

  void splitSites() throws Exception {
    cluster.getNetwork().split(List.of("a"), List.of("b"));
  }

  /** Returns the highest topology version that the catalog of a site has published. */
  static long readTopologyVersion(MessageSink sink, int siteIndex) throws Exception {
    return sink.readTopologyVersion(siteIndex).get().topologyVersion();
  }

  @AfterEach
  void stopCluster() throws Exception {
    try (LocalCluster stoppedCluster = cluster) {
      client.close();
    }
  }

  /**
   * Returns the sites, of which the first has the transformer. Each of several sites has one node.
   */
  List<String> listSites() {
    return List.of("a");
  }

  /** Waits until the standby has all that site a has now, and lets it make no further one. */
  void freezeStandby() throws Exception {
    try (AdminSession session = new AdminSession(cluster.getCredentials(), TIMEOUT)) {
      ClusterMap map = client.getMap();
      long startNs = System.nanoTime();
      session.runOperation(admin ->
          admin.changeSettings(
              map, map.getSites().getLast(), Map.of("standby_interval_ms", "100")));
      waitUntil(() -> {
        long elapsedMs = (System.nanoTime() - startNs) / 1_000_000;
        ClusterStatus status = session.runOperation(admin -> ClusterStatus.collect(admin, map));
        assertThat(Objects.requireNonNull(status.sites().getFirst().standby()).lagMs())
            .isLessThan(elapsedMs);
      });
      session.runOperation(admin ->
          admin.changeSettings(
              map, map.getSites().getLast(), Map.of("standby_interval_ms", "3600000")));
    }
  }

  void destroyAndTakeOverSite() throws Exception {
    cluster.getNode("a-1").toProcess().kill();
    try (AdminSession session = new AdminSession(cluster.getCredentials(), TIMEOUT)) {
      session.runOperation(
          admin -> new SiteTakeover(admin, client.getMap(), "a", null).takeOverSite());
    }
  }

  /** Applies to the sinks that are created afterwards. */
  void setMapping(String mapping, EventMapping.Input input) throws IOException {
    mappingFile = Files.writeString(directory.resolve("mapping.yaml"), mapping);
    mappingInput = input;
  }

  MessageSink createSink(EventFormat format, String feed) throws InterruptedException {
    EventSchema schema = client.getMap().getSettings().selectSourceType("").events();
    try {
      EventLayout layout =
          EventMapping.loadLayout(Objects.requireNonNull(schema), mappingFile, mappingInput);
      return new MessageSink(client, "", format, layout, feed);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  View getTransformer() throws Exception {
    return client.get(TRANSFORMER);
  }

  void restartNodes() throws Exception {
    for (LocalNode node : cluster.getNodes()) {
      node.toProcess().kill();
      cluster.startNode(node.name());
    }
  }

  void signalNodes(String signal) throws Exception {
    for (LocalNode node : cluster.getNodes()) {
      node.toProcess().sendSignal(signal);
    }
  }

  void signalNode(String name, String signal) throws Exception {
    cluster.getNode(name).toProcess().sendSignal(signal);
  }

  static void waitUntil(ThrowingRunnable assertion) {
    await().atMost(TIMEOUT).pollInSameThread().ignoreExceptions().untilAsserted(assertion);
  }

  final class RunningSource {
    final MessageSink sink;
    private final Source source;
    private final FutureTask<Boolean> task;

    RunningSource(Function<MessageSink, Source> factory) throws InterruptedException {
      this("broker", factory);
    }

    RunningSource(String feed, Function<MessageSink, Source> factory) throws InterruptedException {
      sink = createSink(EventFormat.JSON, feed);
      source = factory.apply(sink);
      task =
          new FutureTask<>(() -> {
            source.run();
            return true;
          });
      Thread.ofPlatform().daemon().start(task);
    }

    void stop() throws Exception {
      source.stop();
      waitForExit();
    }

    void waitForExit() throws Exception {
      try (sink) {
        task.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      }
    }
  }
}
