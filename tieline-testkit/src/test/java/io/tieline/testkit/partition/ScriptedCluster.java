package io.tieline.testkit.partition;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.fail;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.api.ActorType;
import io.tieline.api.Application;
import io.tieline.api.ViewDefinition;
import io.tieline.engine.partition.TopologyCommands;
import io.tieline.grid.GridApplication;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.ingest.EventBatchCodec;
import io.tieline.protocol.ingest.EventColumns;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.IngestTarget;
import io.tieline.protocol.link.Freshness;
import io.tieline.protocol.link.Proof;
import io.tieline.protocol.link.RowLayout;
import io.tieline.protocol.link.RowTable;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.runtime.Peer;
import io.tieline.runtime.Role;
import io.tieline.runtime.Timer;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.runtime.SimulatedWorld;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Scripted partitions in simulated time, whose rows reach each other every 20 ms. */
final class ScriptedCluster {
  static final long NS_PER_MS = 1_000_000;
  static final long NULL = ActorSchema.NULL;

  private static final int MAX_LOOKUP_MS = 1_000;
  private static final long MIRROR_PERIOD_NS = 20 * NS_PER_MS;

  /** An event of a source of type 0, with its application fields. */
  record Reading(
      String id,
      long generation,
      long sequence,
      long timestampMs,
      long measuredMs,
      List<Long> fields) {
    Reading(String id, long generation, long sequence, long timestampMs, List<Long> fields) {
      this(id, generation, sequence, timestampMs, NULL, fields);
    }
  }

  /** An actor as a reader at its owner sees it. */
  record Read(long version, Map<String, Long> value, Freshness freshness, Proof proof) {
    ViewStatus status() {
      return freshness.status();
    }
  }

  final SimulatedWorld world = new SimulatedWorld(1);
  final SimulatedLoop loop = world.startProcess("node", new Peer("node", "site", Role.NODE));
  final ClusterSettings settings;

  /** The partitions whose rows reach no other. */
  final Set<Integer> cutPartitionIds = new HashSet<>();

  private final List<ScriptedPartition> partitions = new ArrayList<>();
  private final List<MirrorTable> mirrors = new ArrayList<>();
  private final Map<ActorAddress, Integer> partitionIds = new HashMap<>();
  private final Timer mirrorTimer = loop.createTimer(this::copyRows);

  /** Creates partitions of the grid; a partition's id is its index in {@code definitions}. */
  ScriptedCluster(List<List<ViewDefinition>> definitions) {
    this(new GridApplication(), definitions.size());
    define(definitions);
  }

  ScriptedCluster(Application application, int partitionCount) {
    List<ActorSchema> schemas =
        application.createTypes(Map.of()).stream().map(ActorType::getSchema).toList();
    settings = new ClusterSettings(1, application.getName(), Map.of(), schemas, 1_000, 6_000);
    for (int id = 0; id < partitionCount; id++) {
      mirrors.add(new MirrorTable());
      partitions.add(new ScriptedPartition(id, loop, application, mirrors::get));
    }
    mirrorTimer.scheduleBy(loop.getNowNs());
  }

  void define(List<List<ViewDefinition>> definitions) {
    for (int id = 0; id < definitions.size(); id++) {
      for (ViewDefinition view : definitions.get(id)) {
        partitionIds.put(view.address(), id);
      }
    }
    for (int id = 0; id < definitions.size(); id++) {
      for (byte[] command :
          TopologyCommands.encodeDefinition(
              settings, 1, definitions.get(id), this::getPartitionId)) {
        getPartition(id)
            .getHost()
            .submitCommand(id, command, ControlCallback.of(reply -> {}, message -> fail(message)));
      }
    }
    runForMs(100);
  }

  static ViewDefinition createTransformer(String id, long ratingVa, String... meterIds) {
    return new ViewDefinition(
        new ActorAddress("transformer", id),
        "site",
        List.of(),
        List.of(ratingVa),
        "meter",
        List.of(meterIds),
        List.of(),
        Map.of());
  }

  static ViewDefinition createView(String address, String... inputs) {
    List<ActorAddress> addresses = List.of(inputs).stream().map(ActorAddress::parse).toList();
    return new ViewDefinition(
        ActorAddress.parse(address),
        "site",
        List.of(),
        List.of(),
        "",
        List.of(),
        addresses,
        Map.of());
  }

  static Reading createReading(String meterId, long sequence, long powerW) {
    return new Reading(meterId, 0, sequence, sequence, List.of(powerW, 230_000L, NULL));
  }

  /** Like {@link #createReading}, with the timestamp of a correct clock. */
  Reading createCurrentReading(String meterId, long sequence, long powerW) {
    return new Reading(
        meterId, 0, sequence, loop.getWallClockMs(), List.of(powerW, 230_000L, NULL));
  }

  ScriptedPartition getPartition(int id) {
    return partitions.get(id);
  }

  MirrorTable getMirror(int id) {
    return mirrors.get(id);
  }

  int getPartitionId(ActorAddress address) {
    Integer viewPartitionId = partitionIds.get(address);
    return viewPartitionId != null
        ? viewPartitionId
        : IntStream.range(0, partitions.size())
            .filter(id -> findHandle(id, address.id()) >= 0)
            .findFirst()
            .orElseThrow();
  }

  private int findHandle(int partitionId, String sourceId) {
    return requireNonNull(getPartition(partitionId).getHost().findActorIndex(partitionId))
        .findHandle(0, sourceId);
  }

  IngestTarget getTarget(int id) {
    return requireNonNull(getPartition(id).getHost().findIngestTarget(id));
  }

  void runForMs(long durationMs) {
    world.runFor(durationMs * NS_PER_MS);
  }

  /** Confirms {@code feed} without a wait for the next round. */
  void confirmFeed(int partitionId, String feed) {
    getTarget(partitionId)
        .confirmFeedAfterBatch(feed, getTarget(partitionId).createFeedToken(feed));
  }

  List<EventResult> save(Reading... readings) {
    return save("", List.of(readings));
  }

  /** Commits the readings of one partition as one batch, and returns their results. */
  List<EventResult> save(String feed, List<Reading> readings) {
    int id =
        getPartitionId(
            new ActorAddress(settings.schemas().getFirst().name(), readings.getFirst().id()));
    List<EventResult> results = submit(id, feed, false, readings);
    commitBatch(id, results);
    return results;
  }

  /** Commits the batch for which {@link #submit} returned {@code results}, and its look-ups. */
  void commitBatch(int id, List<EventResult> results) {
    getPartition(id).commitProposals();
    for (int elapsedMs = 0; results.isEmpty() && elapsedMs < MAX_LOOKUP_MS; elapsedMs++) {
      runForMs(1);
      getPartition(id).commitProposals();
    }
  }

  /** Submits a batch, and returns a list that gets its results when they are known. */
  List<EventResult> submit(int id, String feed, boolean backfill, List<Reading> readings) {
    EventColumns events = new EventColumns().reset(0, readings.getFirst().fields().size(), 0);
    for (Reading reading : readings) {
      events.addEvent(
          findHandle(id, reading.id()),
          reading.generation(),
          reading.sequence(),
          reading.timestampMs(),
          reading.measuredMs(),
          reading.fields().stream().mapToLong(Long::longValue).toArray(),
          0);
    }
    WireWriter batch = new WireWriter();
    EventBatchCodec.encode(events, batch);
    List<EventResult> results = new ArrayList<>();
    getTarget(id)
        .submit(
            feed,
            backfill,
            batch.toBuffer(),
            new IngestTarget.Callback() {
              @Override
              public void onApplied(byte @Nullable [] ordinals, int eventCount) {
                for (int index = 0; index < eventCount; index++) {
                  results.add(EventResult.values()[ordinals == null ? 0 : ordinals[index]]);
                }
              }

              @Override
              public void onRefused(EventResult reason) {
                readings.forEach(reading -> results.add(reason));
              }
            });
    return results;
  }

  Read read(String view) {
    ActorAddress address = ActorAddress.parse(view);
    int id = getPartitionId(address);
    RowTable table = requireNonNull(getPartition(id).getHost().findOwnedTable(id));
    int slot = table.acquire(address);
    long[] row = new long[RowLayout.MAX_LENGTH];
    table.readRow(slot, row);
    Proof proof = table.getProof(table.getProofGroup(slot));
    long version = table.getVersion(slot);
    table.release(slot);
    Map<String, Long> value = new LinkedHashMap<>();
    for (String field : settings.schemas().get(settings.findTypeIndex(address.type())).fields()) {
      value.put(field, row[RowLayout.FIRST_FIELD + value.size()]);
    }
    Freshness freshness =
        Freshness.compute(
            row, proof, loop.getNowNs(), loop.getWallClockMs(), settings.staleAfterMs());
    return new Read(version, value, freshness, proof);
  }

  private void copyRows() {
    mirrorTimer.scheduleBy(loop.getNowNs() + MIRROR_PERIOD_NS);
    for (int id = 0; id < partitions.size(); id++) {
      RowTable owned = getPartition(id).getHost().findOwnedTable(id);
      if (owned != null && !cutPartitionIds.contains(id)) {
        mirrors.get(id).copyFrom(owned);
      }
    }
  }
}
