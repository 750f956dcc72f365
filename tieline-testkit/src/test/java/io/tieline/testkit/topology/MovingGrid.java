package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.api.Graph;
import io.tieline.api.ViewDefinition;
import io.tieline.engine.catalog.placement.PlacementLimits;
import io.tieline.engine.partition.change.ChangeStatus;
import io.tieline.engine.partition.change.ChangeStatus.Phase;
import io.tieline.engine.partition.replica.PartitionState;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.planning.TopologyPlan;
import io.tieline.engine.topology.planning.TopologyPlanner;
import io.tieline.grid.GridApplication;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.GridShape;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.TopologyGenerator;
import io.tieline.grid.topology.Transformer;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.IngestStream;
import io.tieline.protocol.link.Freshness;
import io.tieline.protocol.link.ViewSnapshot;
import io.tieline.protocol.link.ViewSubscription;
import io.tieline.raft.ReplicationLimits;
import io.tieline.testkit.runtime.PathConditions;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A small copy of the storm's topology changes: four sites with a round trip of 60 ms, live feeds,
 * and transformers that move within their regions. Every view is read every 10 ms, and each read
 * that is not stale must have the meters of the topology before or after the change.
 */
final class MovingGrid {
  private static final GridShape SHAPE = new GridShape(960, 480, 48, 3, 4, 1);
  private static final int GATEWAY_COUNT_PER_SITE = 2;
  private static final long READ_INTERVAL_MS = 10;
  private static final long WRITE_INTERVAL_MS = 100;

  /** A meter reports in one of this many writes, so each region changes in every write. */
  private static final int WRITES_PER_READING = 10;

  final SimulatedWorld world;
  final SimulatedCluster cluster;

  /** By view class and reason. A class is a type, or {@code moved} and a type. */
  final Map<String, Integer> staleReadCounts = new TreeMap<>();

  /** By view class: the highest age of a read, and the highest feed age. */
  final Map<String, Long> maxAgesMs = new TreeMap<>();

  final Map<String, Long> maxFeedAgesMs = new TreeMap<>();

  /** By phase of the last change: when the first and the last partition entered it. */
  final Map<Phase, List<Long>> phaseTimesMs = new TreeMap<>();

  /** The longest time for which a reader got no new version of a region. */
  long maxRegionUpdateGapMs;

  final List<String> gatewayNames = new ArrayList<>();

  private final Random random;
  private final List<Transformer> transformers;
  private final List<Reader> readers = new ArrayList<>();
  private final Set<String> movedIds = new HashSet<>();
  private final Map<Integer, Phase> phases = new HashMap<>();
  private Map<ActorAddress, Long> formerPowersW = Map.of();
  private Map<ActorAddress, Long> powersW = Map.of();
  private @Nullable TopologyPlan plan;
  private CompletableFuture<?> change = CompletableFuture.completedFuture(true);
  private long changeStartNs;

  private static final class Reader {
    final SimulatedClient client;
    final ViewSubscription subscription;
    long version;
    long versionTimeNs;

    Reader(SimulatedClient client, ActorAddress address) {
      this.client = client;
      subscription = client.getLinkClient().subscribe(address, _ -> {});
    }
  }

  MovingGrid(long seed) {
    this(seed, 20);
  }

  /** With {@code minSourceCount} above a site's meters, each site has one partition. */
  MovingGrid(long seed, int minSourceCount) {
    random = new Random(seed);
    transformers = new ArrayList<>(TopologyGenerator.generate(SHAPE).transformers());
    world = new SimulatedWorld(seed);
    world.disableSlowTasks();
    cluster =
        new SimulatedCluster(world, new GridApplication(), 1 << 20, ReplicationLimits.DEFAULT);
    SHAPE.listSites().forEach(site -> cluster.addNodes(site, 3));
    Graph graph = buildGraph();
    cluster.initialize(
        graph,
        Map.of(),
        definition -> definition.withLimits(new PlacementLimits(minSourceCount, 500, 2_000)));
    cluster.getNetwork().setBaseConditions(PathConditions.LOCAL, PathConditions.withDelay(30 * MS));
    cluster.listNodes().forEach(node -> node.getDisk().setSyncLatency(MS / 5, MS));
    SHAPE.listSites().forEach(this::startGateways);
    List<SimulatedClient> clients = SHAPE.listSites().stream().map(cluster::addClient).toList();
    for (ActorAddress address : powersW.keySet()) {
      List<SimulatedClient> subscribers =
          address.type().equals("region")
              ? clients
              : List.of(clients.get(random.nextInt(clients.size())));
      subscribers.forEach(client -> readers.add(new Reader(client, address)));
    }
    world.runFor(3_000 * MS);
  }

  /** Starts to move transformers to other substations, every second one in another site. */
  TopologyPlan startChange(int moveCount) {
    movedIds.clear();
    for (int move = 0; move < moveCount; move++) {
      moveTransformer(move % 2 == 0);
    }
    TopologyEditor editor =
        new TopologyEditor(cluster.createAdminClient("site-a"), cluster.getMergedMap());
    plan = TopologyPlanner.planChange(cluster.waitForResult(editor.readTopology()), buildGraph());
    phases.clear();
    phaseTimesMs.clear();
    readers.forEach(reader -> reader.versionTimeNs = world.getTimeNs());
    changeStartNs = world.getTimeNs();
    change = editor.applyPlan(plan);
    return plan;
  }

  /** Reads the views until the change has finished, and for 1.5 s more. */
  void finishChange() {
    readUntil(change::isDone);
    change.join();
    readFor(1_500);
  }

  void readFor(long durationMs) {
    long endNs = world.getTimeNs() + durationMs * MS;
    readUntil(() -> world.getTimeNs() >= endNs);
  }

  /** Reads the views until some partition of {@code site} has reached {@code phase}. */
  void readUntilPhase(String site, Phase phase) {
    readUntil(() ->
        Objects.requireNonNull(cluster.getMergedMap().findSite(site)).partitions().stream()
            .anyMatch(info -> !phases.getOrDefault(info.id(), Phase.LOCKED).isBefore(phase)));
  }

  private void readUntil(BooleanSupplier condition) {
    for (int elapsedMs = 1; !condition.getAsBoolean(); elapsedMs++) {
      assertThat(elapsedMs).as("the wait in ms; phases %s", phases).isLessThan(30_000);
      world.runFor(MS);
      recordPhases();
      if (world.getTimeNs() / MS % READ_INTERVAL_MS == 0) {
        readers.forEach(this::readView);
      }
    }
  }

  private void recordPhases() {
    TopologyPlan current = Objects.requireNonNull(plan);
    for (int id : current.edits().keySet()) {
      SimulatedNode owner = cluster.findOwner(id);
      PartitionState state =
          owner == null ? null : owner.getNode().getPartitionHost().findOwnedState(id);
      ChangeStatus status = state == null ? null : state.getChange().getStatus();
      if (status != null
          && status.version() == current.version()
          && phases.put(id, status.phase()) != status.phase()) {
        long elapsedMs = (world.getTimeNs() - changeStartNs) / MS;
        phaseTimesMs.merge(
            status.phase(),
            List.of(elapsedMs, elapsedMs),
            (first, last) -> List.of(first.getFirst(), last.getLast()));
      }
    }
  }

  private void readView(Reader reader) {
    ActorAddress address = reader.subscription.getAddress();
    ViewSnapshot snapshot = Objects.requireNonNull(reader.subscription.getSnapshot());
    Freshness freshness =
        snapshot.getFreshness(
            reader.client.getLoop().getNowNs(), reader.client.getLoop().getWallClockMs());
    String viewClass = (movedIds.contains(address.id()) ? "moved " : "") + address.type();
    maxAgesMs.merge(viewClass, freshness.ageMs(), Math::max);
    maxFeedAgesMs.merge(viewClass, freshness.feedAgeMs(), Math::max);
    if (freshness.reason() != null) {
      staleReadCounts.merge(viewClass + ": " + freshness.reason(), 1, Integer::sum);
    } else {
      long powerW = snapshot.getField("power_w");
      if (powerW != powersW.getOrDefault(address, 0L)) {
        assertThat(powerW).as("power_w of %s", address).isEqualTo(formerPowersW.get(address));
      }
    }
    if (snapshot.getVersion() != reader.version) {
      reader.version = snapshot.getVersion();
      reader.versionTimeNs = world.getTimeNs();
    } else if (address.type().equals("region")) {
      maxRegionUpdateGapMs =
          Math.max(maxRegionUpdateGapMs, (world.getTimeNs() - reader.versionTimeNs) / MS);
    }
  }

  private void moveTransformer(boolean changesSite) {
    // The first transformer of a substation in each site stays, so that no view is removed.
    List<Transformer> anchors =
        List.copyOf(
            transformers.stream()
                .collect(
                    Collectors.toMap(
                        member -> member.substationId() + member.site(),
                        member -> member,
                        (first, _) -> first,
                        TreeMap::new))
                .values());
    int index = random.nextInt(transformers.size());
    Transformer moved = transformers.get(index);
    List<Transformer> targets =
        anchors.stream()
            .filter(anchor ->
                anchor.regionId().equals(moved.regionId())
                    && !anchor.substationId().equals(moved.substationId())
                    && anchor.site().equals(moved.site()) != changesSite)
            .toList();
    if (anchors.contains(moved) || targets.isEmpty() || !movedIds.add(moved.id())) {
      moveTransformer(changesSite);
      return;
    }
    movedIds.addAll(moved.meterIds());
    Transformer target = targets.get(random.nextInt(targets.size()));
    transformers.set(
        index,
        new Transformer(
            moved.id(),
            target.substationId(),
            moved.regionId(),
            target.site(),
            moved.ratingVa(),
            moved.meterIds()));
  }

  /** Builds the graph of {@link #transformers}, and records the power of each of its actors. */
  private Graph buildGraph() {
    Graph graph = GridGraph.build(new Topology(transformers), SHAPE.listSites(), Map.of());
    formerPowersW = powersW;
    powersW = new LinkedHashMap<>();
    for (ViewDefinition view : graph.views()) {
      long powerW =
          view.inputs().stream().mapToLong(input -> powersW.getOrDefault(input, 0L)).sum();
      for (String id : view.sourceIds()) {
        powersW.put(new ActorAddress("meter", id), getPowerW(id));
        powerW += getPowerW(id);
      }
      powersW.put(view.address(), powerW);
    }
    return graph;
  }

  /** Each meter has its own constant power, so a sum shows a missing or repeated meter. */
  private static long getPowerW(String meterId) {
    return 1_000 + Long.parseLong(meterId.substring(1));
  }

  /** A gateway stays in its site, wherever its meters move. */
  private void startGateways(String site) {
    List<String> meterIds =
        transformers.stream()
            .filter(transformer -> transformer.site().equals(site))
            .flatMap(transformer -> transformer.meterIds().stream())
            .toList();
    for (int index = 0; index < GATEWAY_COUNT_PER_SITE; index++) {
      SimulatedClient client = cluster.addClient(site);
      gatewayNames.add(client.getName());
      cluster.waitUntil(
          "the gateway has a map", 5_000 * MS, () -> client.getDirectory().getMap() != null);
      List<String> ownIds =
          new ArrayList<>(
              meterIds.subList(
                  meterIds.size() * index / GATEWAY_COUNT_PER_SITE,
                  meterIds.size() * (index + 1) / GATEWAY_COUNT_PER_SITE));
      Collections.shuffle(ownIds, random);
      IngestStream stream =
          client
              .getIngestRouter()
              .openStream(
                  0,
                  site + "-" + index,
                  false,
                  (_, result) -> assertThat(result.isAcknowledged()).as("%s", result).isTrue());
      world.schedule(
          random.nextLong(WRITE_INTERVAL_MS * MS), () -> writeReadings(stream, ownIds, 0));
    }
  }

  private void writeReadings(IngestStream stream, List<String> meterIds, int writeNumber) {
    EventBuffer events = new EventBuffer(3);
    for (int index = writeNumber % WRITES_PER_READING;
        index < meterIds.size();
        index += WRITES_PER_READING) {
      String id = meterIds.get(index);
      events.addEvent(
          id,
          0,
          1 + writeNumber / WRITES_PER_READING,
          SimulatedWorld.convertToWallClockMs(world.getTimeNs()),
          new long[] {getPowerW(id), 230_000, ActorSchema.NULL},
          index);
    }
    assertThat(stream.offer(events, 0)).isEqualTo(events.getCount());
    world.schedule(WRITE_INTERVAL_MS * MS, () -> writeReadings(stream, meterIds, writeNumber + 1));
  }

  @Override
  public String toString() {
    return "stale reads %s; highest ages %s; highest feed ages %s; longest gap of a region %d ms; phases %s"
        .formatted(staleReadCounts, maxAgesMs, maxFeedAgesMs, maxRegionUpdateGapMs, phaseTimesMs);
  }
}
