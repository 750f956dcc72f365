package io.tieline.testkit.query;

import static java.util.Objects.requireNonNull;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.api.Graph;
import io.tieline.api.Query;
import io.tieline.api.ViewType;
import io.tieline.engine.catalog.placement.PlacementLimits;
import io.tieline.engine.node.Node;
import io.tieline.engine.query.Match;
import io.tieline.engine.query.Match.Rank;
import io.tieline.engine.query.QueryPage;
import io.tieline.engine.query.QueryRequest;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.planning.TopologyPlanner;
import io.tieline.grid.GridApplication;
import io.tieline.grid.actors.GridTypes;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.Transformer;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.FeedToken;
import io.tieline.protocol.ingest.IngestRequest;
import io.tieline.raft.ReplicationLimits;
import io.tieline.testkit.runtime.PathConditions;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The region R of site c, queried from site a. Transformer Tn has ten meters from M(10n) on, which
 * report through the feed gateway-n. T0 is in site a, T1 and T2 are in b, and T3 to T5 in c. The
 * substation S2 of site c has T2 to T5.
 */
final class QueryFixture {
  private static final long MS = 1_000_000;
  private static final int METER_COUNT = 60;

  final String[] sites = {"a", "b", "b", "c", "c", "c"};
  final long[] powersW = new long[METER_COUNT];
  final BitSet silentMeters = new BitSet();
  final BitSet deenergizedMeters = new BitSet();

  /** These report 0 V together with their power. */
  final BitSet zeroVoltageMeters = new BitSet();

  final Map<String, Integer> reportIntervalsS = new HashMap<>();
  boolean usesFeeds = true;
  int gatewayMeterCount = 10;
  final BitSet removedMeters = new BitSet();
  final BitSet stoppedGateways = new BitSet();
  final BitSet backfillingGateways = new BitSet();
  final SimulatedCluster cluster;

  private final Map<String, String> settings;
  private final Map<Integer, @Nullable FeedToken> tokens = new HashMap<>();

  QueryFixture(Map<String, String> settings) {
    this(settings, UnaryOperator.identity());
  }

  QueryFixture(Map<String, String> settings, UnaryOperator<Graph> initialGraphEdit) {
    this(new SimulatedWorld(1), settings, initialGraphEdit, SimulatedCluster.SMALL_PARTITIONS);
  }

  /** Returns a fixture with one partition in each site. */
  static QueryFixture createWithLargePartitions() {
    return new QueryFixture(
        new SimulatedWorld(1), Map.of(), UnaryOperator.identity(), PlacementLimits.DEFAULT);
  }

  /** Returns a fixture whose batch limits and intervals vary, so that it seals and merges often. */
  static QueryFixture createVaried(long seed) {
    SimulatedWorld world = new SimulatedWorld(seed);
    world.setConstantSeed(seed + 1);
    return new QueryFixture(
        world, Map.of(), UnaryOperator.identity(), SimulatedCluster.SMALL_PARTITIONS);
  }

  private QueryFixture(
      SimulatedWorld world,
      Map<String, String> settings,
      UnaryOperator<Graph> initialGraphEdit,
      PlacementLimits limits) {
    this.settings = settings;
    Arrays.fill(powersW, 100);
    cluster =
        new SimulatedCluster(world, new GridApplication(), 16 << 10, ReplicationLimits.DEFAULT);
    List.of("a", "b", "c").forEach(site -> cluster.addNodes(site, 3));
    cluster.initialize(
        initialGraphEdit.apply(buildGraph()),
        settings,
        definition -> definition.withLimits(limits));
  }

  private Graph buildGraph() {
    return GridGraph.build(
        new Topology(IntStream.range(0, sites.length).mapToObj(this::createTransformer).toList()),
        settings);
  }

  /** T1 has a rating of 190 kVA, and the others have 10 kVA. */
  private Transformer createTransformer(int index) {
    return new Transformer(
        "T" + index,
        "S" + Math.min(index, 2),
        "R",
        sites[index],
        index == 1 ? 190_000 : 10_000,
        IntStream.range(10 * index, 10 * index + 10)
            .filter(meter -> !removedMeters.get(meter))
            .mapToObj(meter -> "M" + meter)
            .toList(),
        false,
        reportIntervalsS);
  }

  QueryFixture startGateways() {
    for (int gateway = 0; gateway < METER_COUNT / gatewayMeterCount; gateway++) {
      SimulatedClient client = cluster.addClient(sites[gateway * gatewayMeterCount / 10]);
      cluster.waitUntil("the map", 5_000 * MS, () -> client.getDirectory().getMap() != null);
      sendReadings(client, gateway, 1);
    }
    runForMs(2_000);
    return this;
  }

  private void sendReadings(SimulatedClient client, int gateway, long sequence) {
    EventBuffer events = new EventBuffer(3);
    for (int meter = gatewayMeterCount * gateway;
        meter < gatewayMeterCount * (gateway + 1);
        meter++) {
      boolean deenergized = deenergizedMeters.get(meter);
      long[] fields = {
        deenergized ? 0 : powersW[meter],
        deenergized || zeroVoltageMeters.get(meter) ? 0 : 230_000,
        ActorSchema.NULL
      };
      if (!silentMeters.get(meter)) {
        events.addEvent("M" + meter, 0, sequence, client.getLoop().getWallClockMs(), fields, 0);
      }
    }
    if (!stoppedGateways.get(gateway)) {
      client
          .getIngestRouter()
          .submit(
              new IngestRequest(
                  0,
                  events,
                  usesFeeds ? "gateway-" + gateway : "",
                  backfillingGateways.get(gateway),
                  tokens.get(gateway),
                  1_000 * MS),
              reply -> tokens.put(gateway, reply.feedToken()));
    }
    cluster.getWorld().schedule(200 * MS, () -> sendReadings(client, gateway, sequence + 1));
  }

  CompletableFuture<?> startTopologyChange() {
    TopologyEditor editor = new TopologyEditor(cluster.createAdminClient("a"), getMap());
    return editor
        .readTopology()
        .thenCompose(
            topology -> editor.applyPlan(TopologyPlanner.planChange(topology, buildGraph())));
  }

  void setCrossSiteDelayMs(long delayMs) {
    cluster
        .getNetwork()
        .setBaseConditions(
            PathConditions.withDelay(MS / 5), PathConditions.withDelay(delayMs * MS));
  }

  void applyTopology() {
    cluster.waitForResult(startTopologyChange());
    runForMs(2_000);
  }

  Node getNode() {
    return cluster.listNodes("a").getFirst().getNode();
  }

  ClusterMap getMap() {
    return requireNonNull(getNode().getDirectory().getMap());
  }

  SimulatedNode getOwner(String view) {
    return requireNonNull(cluster.findOwner(cluster.locatePartition(ActorAddress.parse(view))));
  }

  long getWallClockMs() {
    return cluster.listNodes("a").getFirst().getLoop().getWallClockMs();
  }

  void runForMs(long durationMs) {
    cluster.getWorld().runFor(durationMs * MS);
  }

  /** {@code view} is empty for the whole cluster. */
  QueryPage runQuery(String name, String view, String search, Rank after, int limit) {
    return cluster.waitForResult(startQuery(getMap(), name, view, search, after, limit));
  }

  CompletableFuture<QueryPage> startQuery(
      ClusterMap map, String name, String view, String search, Rank after, int limit) {
    Query query =
        ((ViewType) GridTypes.create(settings).get(1))
            .getQueries().stream()
                .filter(other -> other.name().equals(name))
                .findFirst()
                .orElseThrow();
    QueryRequest request = new QueryRequest(name, query.listColumnNames(), search, after, limit);
    if (view.isEmpty()) {
      return getNode().getQueryService().queryCluster(map, request);
    }
    CompletableFuture<QueryPage> page = new CompletableFuture<>();
    getNode()
        .getQueryService()
        .queryView(
            map,
            request,
            ActorAddress.parse(view),
            page::complete,
            failure -> page.completeExceptionally(new AssertionError(failure.message())));
    return page;
  }

  QueryPage runQuery(String name, String view) {
    return runQuery(name, view, "", Rank.START, 100);
  }

  List<Match> listMatches(String name) {
    return runQuery(name, "").listMatches();
  }

  List<String> listParents(String view) {
    return cluster
        .waitForResult(getNode().getParentService().findParents(getMap(), ActorAddress.parse(view)))
        .views()
        .stream()
        .map(ActorAddress::toString)
        .toList();
  }
}
