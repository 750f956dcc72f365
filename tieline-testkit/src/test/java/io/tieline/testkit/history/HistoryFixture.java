package io.tieline.testkit.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.api.Graph;
import io.tieline.engine.history.HistoryStatistics;
import io.tieline.engine.history.PartitionHistory;
import io.tieline.engine.history.ReadingColumns;
import io.tieline.engine.history.ReadingLookup;
import io.tieline.engine.partition.owner.PartitionOwner;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.grid.GridApplication;
import io.tieline.grid.actors.GridTypes;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.GridShape;
import io.tieline.grid.topology.TopologyGenerator;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.IngestStream;
import io.tieline.raft.ReplicationLimits;
import io.tieline.store.Rows;
import io.tieline.store.SegmentCatalog;
import io.tieline.store.SegmentName;
import io.tieline.store.SeriesPage;
import io.tieline.store.file.SegmentFiles;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** One simulated site whose meters report every 100 ms, and a record of what each has sent. */
final class HistoryFixture {
  static final long SECOND = 1_000_000_000L;
  static final String SITE = "site-a";

  /** No meter sends this sequence, as if it had been cut off. */
  static final long SKIPPED_SEQUENCE = 5;

  private static final int METER_COUNT = 8;
  private static final int FIELD_COUNT = 3;

  /** A reading's index in {@link #readings} is its power. */
  record Reading(String meterId, long sequence, long timestampMs, long powerW) {}

  final SimulatedWorld world;
  final SimulatedCluster cluster;
  final AdminClient admin;
  final List<String> meterIds;
  final int partitionId;

  private final List<Reading> readings = new ArrayList<>();
  private final Map<Reading, Long> acknowledgementsNs = new HashMap<>();
  private final SimulatedClient client;
  private final IngestStream stream;
  private long lastMeterLeadMs;
  private long lastSequence;
  private boolean sending;

  /** {@code constantSeed} is that of {@link SimulatedWorld#setConstantSeed}. */
  HistoryFixture(long seed, int nodeCount, long constantSeed) {
    world = new SimulatedWorld(seed);
    world.setConstantSeed(constantSeed);
    if (Boolean.getBoolean("tieline.log")) {
      world.setLogSink(System.out::println);
    }
    cluster =
        new SimulatedCluster(
            world,
            new GridApplication(),
            16 << 10,
            new ReplicationLimits(8_000, 200_000, 50_000, 4_000, 128 << 10));
    cluster.addNodes(SITE, nodeCount);
    Graph graph =
        GridGraph.build(TopologyGenerator.generate(GridShape.create(METER_COUNT, 1, 1, seed)));
    cluster.initialize(
        graph,
        Map.of(GridTypes.MAX_RATING_FACTOR, "0"),
        definition -> definition.withThresholds(1_000, 6_000, 600_000));
    admin = cluster.createAdminClient(SITE);
    meterIds = graph.views().stream().flatMap(view -> view.sourceIds().stream()).toList();
    partitionId = cluster.locatePartition(new ActorAddress("meter", meterIds.getFirst()));
    client = cluster.addClient(SITE);
    cluster.waitUntil("the client has a map", SECOND, () -> client.getDirectory().getMap() != null);
    stream =
        client
            .getIngestRouter()
            .openStream(
                0,
                "",
                false,
                (index, result) -> {
                  // With a short retention, the original of a retry can expire first.
                  assertThat(result)
                      .isIn(EventResult.SAVED, EventResult.DUPLICATE, EventResult.EXPIRED);
                  acknowledgementsNs.put(readings.get((int) index), world.getTimeNs());
                });
    sendReadings();
  }

  private void sendReadings() {
    world.schedule(SECOND / 10, this::sendReadings);
    if (sending && ++lastSequence != SKIPPED_SEQUENCE) {
      EventBuffer events = new EventBuffer(FIELD_COUNT);
      for (String id : meterIds) {
        Reading reading =
            new Reading(
                id,
                lastSequence,
                client.getLoop().getWallClockMs()
                    + (id.equals(meterIds.getLast()) ? lastMeterLeadMs : 0),
                readings.size());
        events.addEvent(
            id, 0, lastSequence, reading.timestampMs(), createFields(reading), readings.size());
        readings.add(reading);
      }
      assertThat(stream.offer(events, 0)).isEqualTo(METER_COUNT);
    }
  }

  private static long[] createFields(Reading reading) {
    return new long[] {
      reading.powerW(),
      new SplittableRandom(reading.powerW()).nextInt(220_000, 240_000),
      ActorSchema.NULL
    };
  }

  void setLastMeterLeadMs(long leadMs) {
    lastMeterLeadMs = leadMs;
  }

  void startTraffic() {
    sending = true;
  }

  void stopTraffic() {
    sending = false;
    waitUntil("every reading has a result", () -> acknowledgementsNs.size() == readings.size());
  }

  /** Sends for {@code durationNs}, and waits until all of it is sealed. */
  void sendAndSeal(long durationNs) {
    startTraffic();
    world.runFor(durationNs);
    stopTraffic();
    CompletableFuture<Boolean> sealed = new CompletableFuture<>();
    getHistory(waitForOwner()).sealNow(() -> sealed.complete(true));
    cluster.waitForResult(sealed);
  }

  void waitUntil(String description, BooleanSupplier condition) {
    for (long endNs = world.getTimeNs() + 120 * SECOND;
        !condition.getAsBoolean();
        world.runFor(SECOND / 100)) {
      assertThat(world.getTimeNs())
          .as("the time while waiting until " + description)
          .isLessThan(endNs);
    }
  }

  SimulatedNode waitForOwner() {
    waitUntil("the partition has an owner", () -> findProvenOwner() != null);
    return Objects.requireNonNull(findProvenOwner());
  }

  @Nullable SimulatedNode findProvenOwner() {
    return cluster.listNodes().stream()
        .filter(node -> {
          PartitionOwner owner = node.getNode().getPartitionHost().findOwner(partitionId);
          return node.isRunning()
              && !node.getLoop().isPaused()
              && owner != null
              && owner.hasCurrentProof();
        })
        .findFirst()
        .orElse(null);
  }

  List<SimulatedNode> listFollowers() {
    SimulatedNode owner = waitForOwner();
    return listVoters().stream().filter(node -> node != owner).toList();
  }

  List<SimulatedNode> listVoters() {
    return Objects.requireNonNull(
            waitForOwner().getNode().getPartitionHost().findReplica(partitionId))
        .getVoters()
        .stream()
        .map(cluster::getNode)
        .toList();
  }

  PartitionHistory getHistory(SimulatedNode node) {
    return Objects.requireNonNull(node.getNode().getPartitionHost().findHistory(partitionId));
  }

  static SegmentFiles getFiles(SimulatedNode node) {
    return node.getNode().getHistoryService().getFiles();
  }

  SegmentCatalog getCatalog() {
    return getHistory(waitForOwner()).getCommittedCatalog();
  }

  static Map<String, byte[]> readSegmentFiles(SimulatedNode node) {
    Map<String, byte[]> files = new TreeMap<>(node.getDisk().captureImage());
    files.keySet().removeIf(name -> !name.startsWith(SegmentName.PREFIX));
    return files;
  }

  /** Returns whether the disk of {@code node} has an intact copy of each listed segment. */
  boolean hasAllSegments(SimulatedNode node) {
    Map<String, byte[]> files = readSegmentFiles(node);
    return getCatalog().segments().stream()
        .allMatch(segment -> {
          CRC32C checksum = new CRC32C();
          checksum.update(files.getOrDefault(segment.getFileName(), new byte[0]));
          return (int) checksum.getValue() == segment.checksum();
        });
  }

  void changeRetention(long retentionMs) {
    ClusterMap map = cluster.getNewestMap(SITE);
    cluster.waitForResult(
        admin.changeSettings(
            map, map.getSites().getFirst(), Map.of("retention_ms", Long.toString(retentionMs))));
  }

  private long getSeries(SimulatedNode owner, String meterId) {
    ActorGraph graph =
        Objects.requireNonNull(
            Objects.requireNonNull(owner.getNode().getPartitionHost().findOwnedState(partitionId))
                .getGraph());
    return graph.getSources().getHistory().getSeries(graph.findHandle(0, meterId));
  }

  List<Reading> listAcknowledgedReadings(long beforeNs) {
    return readings.stream()
        .filter(reading -> acknowledgementsNs.getOrDefault(reading, Long.MAX_VALUE) < beforeNs)
        .toList();
  }

  CompletableFuture<ReadingLookup> startLookup(SimulatedNode owner, List<Reading> probes) {
    ReadingLookup lookup = new ReadingLookup(FIELD_COUNT);
    probes.forEach(probe ->
        lookup.addProbe(
            getSeries(owner, probe.meterId()),
            0,
            probe.sequence(),
            probe.timestampMs(),
            createFields(probe),
            0,
            1));
    CompletableFuture<ReadingLookup> result = new CompletableFuture<>();
    assertThat(getHistory(owner).lookUpReadings(lookup, () -> {}, () -> result.complete(lookup)))
        .isTrue();
    return result;
  }

  /** Returns those of {@code EQUAL}, {@code DELETED} and {@code UNAVAILABLE} that hold. */
  static List<ReadingLookup.Fact> listMainFacts(ReadingLookup lookup, int probe) {
    return Stream.of(
            ReadingLookup.Fact.EQUAL, ReadingLookup.Fact.DELETED, ReadingLookup.Fact.UNAVAILABLE)
        .filter(fact -> lookup.hasFact(probe, fact))
        .toList();
  }

  List<ReadingLookup.Fact> lookUpReading(Reading reading) {
    return listMainFacts(cluster.waitForResult(startLookup(waitForOwner(), List.of(reading))), 0);
  }

  int getReadingCount() {
    return readings.size();
  }

  /** Forgets the readings after the first {@code count}, which a rollback has undone. */
  void truncateReadings(int count) {
    while (readings.size() > count) {
      acknowledgementsNs.remove(readings.removeLast());
    }
  }

  Reading getFirstReading() {
    return readings.getFirst();
  }

  SeriesPage readPage(String meterId, long fromMs, long toMs, long[] cursor, int limit) {
    SimulatedNode owner = waitForOwner();
    CompletableFuture<SeriesPage> page = new CompletableFuture<>();
    getHistory(owner)
        .readReadings(getSeries(owner, meterId), fromMs, toMs, cursor, limit, page::complete);
    return cluster.waitForResult(page);
  }

  /** Reads all pages, and repeats those that are unavailable. */
  List<Reading> readReadings(String meterId) {
    List<Reading> stored = new ArrayList<>();
    long[][] cursor = {{}};
    waitUntil(
        "the last page is read",
        () -> {
          SeriesPage page =
              readPage(meterId, 0, Long.MAX_VALUE, cursor[0], world.getRandom().nextInt(1, 200));
          Rows rows = page.rows();
          for (int row = 0; row < rows.getCount(); row++) {
            stored.add(
                new Reading(
                    meterId,
                    rows.get(row, ReadingColumns.SEQUENCE),
                    rows.get(row, ReadingColumns.TIMESTAMP),
                    rows.get(row, ReadingColumns.FIRST_FIELD)));
          }
          cursor[0] = page.available() ? page.nextCursor() : cursor[0];
          return page.available() && cursor[0].length == 0;
        });
    return stored;
  }

  /** Reads merge equal rows, so this also counts the rows of the segments. */
  void checkEveryReadingIsStoredOnce() {
    assertThat(
            meterIds.stream()
                .flatMap(id -> readReadings(id).stream())
                .sorted(Comparator.comparingLong(Reading::powerW))
                .toList())
        .isEqualTo(readings);
    HistoryStatistics statistics = waitForOwner().getNode().getHistoryService().getStatistics();
    assertThat(statistics.sealedReadingCount() + statistics.unsealedReadingCount())
        .isEqualTo(readings.size());
  }
}
