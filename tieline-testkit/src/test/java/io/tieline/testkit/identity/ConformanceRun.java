package io.tieline.testkit.identity;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.api.Graph;
import io.tieline.engine.catalog.placement.PlacementLimits;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.partition.owner.PartitionOwner;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.grid.GridApplication;
import io.tieline.grid.actors.GridTypes;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.Transformer;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.ingest.EventBatchCodec;
import io.tieline.protocol.ingest.EventColumns;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.IngestTarget;
import io.tieline.protocol.link.RowLayout;
import io.tieline.protocol.link.RowTable;
import io.tieline.raft.ReplicationLimits;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.testkit.identity.CheckedMeter.Observation;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.simulation.oracle.ReadBackChecker;
import io.tieline.testkit.simulation.oracle.ReadingHistory;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sends the traces of many meters to the owners of a simulated cluster. Each reading is a batch of
 * its own, so the reference gets the exact time of its log entry.
 */
final class ConformanceRun {
  static final String SITE = "a";
  static final String STANDBY_SITE = "b";
  static final long NS_PER_MS = 1_000_000;
  private static final long STEP_MS = 23;
  private static final long RESULT_TIMEOUT_MS = 60_000;

  final SimulatedWorld world;
  final SimulatedCluster cluster;
  private final List<CheckedMeter> meters = new ArrayList<>();
  private final Set<CheckedMeter> waitingMeters = new HashSet<>();
  private final Set<CheckedMeter> answeredMeters = new HashSet<>();
  private final Set<CheckedMeter> rolledBackMeters = new HashSet<>();
  private final Set<EventResult> results = EnumSet.noneOf(EventResult.class);
  private final Set<CheckedMeter> restartedMeters = new HashSet<>();

  /** The owner time minus the cluster time, when each meter was last checked. */
  private final Map<CheckedMeter, Long> timeOffsetsMs = new HashMap<>();

  private final int meterCount;
  private long lossMs;

  /** Each of {@code behaviours} gets one meter with {@code measured_ms}, and one without. */
  ConformanceRun(long seed, List<Behaviour> behaviours) {
    meterCount = 2 * behaviours.size();
    world = new SimulatedWorld(seed);
    if (Boolean.getBoolean("tieline.log")) {
      world.setLogSink(System.out::println);
    }
    cluster =
        new SimulatedCluster(world, new GridApplication(), 64 << 10, ReplicationLimits.DEFAULT);
    cluster.addNodes(SITE, 3);
    cluster.addNodes(STANDBY_SITE, 1);
    cluster.initialize(
        createGraph(SITE), Map.of(), definition -> definition.withLimits(PlacementLimits.DEFAULT));
    for (int index = 0; index < meterCount; index++) {
      Behaviour behaviour = behaviours.get(index / 2);
      Trace trace = new Trace(world.getRandom().split(), getNowMs(), behaviour.faults());
      meters.add(new CheckedMeter("M" + index, behaviour, trace, index % 2 == 1));
    }
    runStep();
  }

  /** Each meter has a transformer with its own id, whose row says whether it is held. */
  Graph createGraph(String meterSite) {
    List<Transformer> transformers = new ArrayList<>();
    for (int index = 0; index < meterCount; index++) {
      transformers.add(new Transformer("M" + index, "S", "R", meterSite, 0, List.of("M" + index)));
    }
    for (String site : List.of(SITE, STANDBY_SITE)) {
      transformers.add(new Transformer(site, site, "R", site, 0, List.of(site)));
    }
    return GridGraph.build(new Topology(transformers));
  }

  /** Accepts that each meter's next owner lacks its latest readings. */
  void recordSiteLoss() {
    rolledBackMeters.addAll(meters);
    lossMs = getNowMs();
    recordSiteRestart();
  }

  /** No process has measured the downtime, so owner time skips more than the real one. */
  void recordSiteRestart() {
    restartedMeters.addAll(meters);
  }

  /**
   * Runs until no reading awaits its result. The reference could not tell when, or whether, an
   * owner that stops has logged such a reading.
   */
  void waitForResults() {
    cluster.waitUntil(
        "every reading has a result", RESULT_TIMEOUT_MS * NS_PER_MS, waitingMeters::isEmpty);
  }

  /** Sends the remaining readings, and checks that exactly the saved ones are stored. */
  void finishTraces() {
    while (meters.stream().anyMatch(meter -> meter.getNextArrivalMs() != Long.MAX_VALUE)) {
      world.runFor(1_000 * NS_PER_MS);
    }
    ReadBackChecker.readMeters(
        cluster,
        meters.stream().map(meter -> meter.id).toList(),
        (index, page) -> meters.get(index).checkStoredReadings(page));
  }

  Set<EventResult> getResults() {
    return results;
  }

  private long getNowMs() {
    return SimulatedWorld.convertToWallClockMs(world.getTimeNs());
  }

  private void runStep() {
    world.schedule(STEP_MS * NS_PER_MS, this::runStep);
    long nowMs = getNowMs();
    for (CheckedMeter meter : meters) {
      if (Math.max(meter.getNextArrivalMs(), lossMs) < nowMs - RESULT_TIMEOUT_MS) {
        throw new AssertionError(
            meter.id
                + (waitingMeters.contains(meter) ? " has no result for " : " has no owner for ")
                + meter.createNextDelivery(nowMs));
      }
      if (meter.getNextArrivalMs() <= nowMs
          ? !waitingMeters.contains(meter)
          : answeredMeters.contains(meter) || restartedMeters.contains(meter)) {
        findOwner(meter).ifPresent(owner -> advanceMeter(meter, owner));
      }
    }
  }

  /** A partition at the node that owns it. */
  record Owner(SimulatedNode node, PartitionOwner partition, IngestTarget target) {}

  SimulatedNode getFirstOwnerNode() {
    return findOwner(meters.getFirst()).orElseThrow().node();
  }

  private Optional<Owner> findOwner(CheckedMeter meter) {
    for (SimulatedNode node : cluster.listNodes()) {
      PartitionHost host = node.getNode().getPartitionHost();
      for (int id : host.listPartitionIds()) {
        PartitionOwner partition = host.findOwner(id);
        IngestTarget target =
            node.isRunning() && partition != null ? host.findIngestTarget(id) : null;
        if (partition != null && target != null && hasMeter(partition.getGraph(), meter)) {
          return Optional.of(new Owner(node, partition, target));
        }
      }
    }
    return Optional.empty();
  }

  private static boolean hasMeter(ActorGraph graph, CheckedMeter meter) {
    int handle = graph.findHandle(0, meter.id);
    return handle >= 0 && !graph.getSources().isFrozen(handle);
  }

  /** Checks the meter after a result and before a reading, and sends a reading that is due. */
  private void advanceMeter(CheckedMeter meter, Owner owner) {
    Observation observation = observeMeter(owner.partition(), meter.id);
    if (rolledBackMeters.remove(meter)) {
      meter.rollBack(observation.readingCount());
    }
    long offsetMs = owner.partition().getTimeMs() - getNowMs();
    Long previousOffsetMs = timeOffsetsMs.put(meter, offsetMs);
    if (restartedMeters.remove(meter) && previousOffsetMs != null) {
      meter.skipTime(Math.max(0, offsetMs - previousOffsetMs));
    }
    meter.checkObservation(observation, getNowMs());
    answeredMeters.remove(meter);
    if (meter.getNextArrivalMs() <= getNowMs()) {
      submitReading(meter, owner);
    }
  }

  private static Observation observeMeter(PartitionOwner partition, String id) {
    ToLongFunction<String> meter = readRow(partition, new ActorAddress(GridTypes.METER, id));
    ActorGraph graph = partition.getGraph();
    return new Observation(
        meter.applyAsLong("sequence"),
        meter.applyAsLong("timestamp_ms"),
        meter.applyAsLong("power_w"),
        meter.applyAsLong("reading_count"),
        graph.getSources().getClockLagMs(graph.findHandle(0, id)),
        readRow(partition, new ActorAddress(GridTypes.TRANSFORMER, id))
                .applyAsLong("held_meter_count")
            == 0);
  }

  private static ToLongFunction<String> readRow(PartitionOwner partition, ActorAddress address) {
    RowTable table = partition.getTable();
    long[] row = new long[RowLayout.MAX_LENGTH];
    int slot = table.acquire(address);
    table.readRow(slot, row);
    table.release(slot);
    ClusterSettings settings = partition.getGraph().getSettings();
    List<String> fields = settings.schemas().get(settings.findTypeIndex(address.type())).fields();
    return field -> row[RowLayout.FIRST_FIELD + fields.indexOf(field)];
  }

  private void recordResult(
      CheckedMeter meter, long arrivalMs, long retainedFromMs, EventResult result) {
    waitingMeters.remove(meter);
    if (!result.isRetryable()) {
      meter.checkResult(arrivalMs, retainedFromMs, result);
      answeredMeters.add(meter);
      results.add(result);
    }
  }

  private void submitReading(CheckedMeter meter, Owner owner) {
    ActorGraph graph = owner.partition().getGraph();
    Delivery delivery = meter.createNextDelivery(getNowMs());
    Reading reading = delivery.reading();
    long[] fields = {reading.powerW(), reading.voltageMv(), ActorSchema.NULL};
    EventColumns events = new EventColumns().reset(0, fields.length, 0);
    events.addEvent(
        graph.findHandle(0, meter.id),
        ReadingHistory.encodeGeneration(reading.generation(), world.getTimeNs()),
        reading.sequence(),
        reading.timestampMs(),
        delivery.measuredMs(),
        fields,
        0);
    WireWriter batch = new WireWriter();
    EventBatchCodec.encode(events, batch);
    waitingMeters.add(meter);
    owner
        .target()
        .submit(
            "",
            delivery.isBackfill(),
            batch.toBuffer(),
            new IngestTarget.Callback() {
              @Override
              public void onApplied(byte @Nullable [] ordinals, int eventCount) {
                EventResult result = EventResult.values()[ordinals == null ? 0 : ordinals[0]];
                long arrivalMs = graph.getWallClockMs();
                long retainedFromMs = graph.getSources().getHistory().getCatalog().retainedFromMs();
                // The owner would take a failed check for an exception of its own.
                world.schedule(0, () -> recordResult(meter, arrivalMs, retainedFromMs, result));
              }

              @Override
              public void onRefused(EventResult reason) {
                waitingMeters.remove(meter);
              }
            });
  }
}
