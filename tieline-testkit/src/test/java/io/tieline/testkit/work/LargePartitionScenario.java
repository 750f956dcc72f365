package io.tieline.testkit.work;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.api.Graph;
import io.tieline.engine.catalog.placement.PlacementLimits;
import io.tieline.engine.topology.PartitionSplitter;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.planning.TopologyPlanner;
import io.tieline.grid.GridApplication;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.Transformer;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.IngestStream;
import io.tieline.raft.ReplicationLimits;
import io.tieline.runtime.Role;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Takes partitions of the largest default size through the events of a storm. Returns the long
 * tasks of the nodes in each phase. It must be loaded by a {@link CountingClassLoader}.
 */
public final class LargePartitionScenario implements Supplier<Map<String, Map<String, Long>>> {
  private static final long MS = 1_000_000;
  private static final int TRANSFORMER_COUNT = 1_900;
  private static final int METERS_PER_TRANSFORMER = 50;
  private static final int METER_COUNT = TRANSFORMER_COUNT * METERS_PER_TRANSFORMER;
  private static final long REPORT_INTERVAL_MS = 4_000;
  private static final long SEND_INTERVAL_MS = 20;
  private static final List<String> SITES = List.of("a", "b");

  private final Map<String, Map<String, Long>> longTasksByPhase = new LinkedHashMap<>();
  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(world, new GridApplication(), 16 << 20, ReplicationLimits.DEFAULT);
  private final List<Transformer> transformers = new ArrayList<>();
  private @Nullable IngestStream stream;
  private long sentCount;
  private long acknowledgedCount;

  @Override
  public Map<String, Map<String, Long>> get() {
    world.setTaskRunner((loop, task) ->
        StepCounter.runTask(task, loop != null && loop.getPeer().role() == Role.NODE));
    initializeCluster();
    StepCounter.takeLongTasks();
    SimulatedClient gateway = startGateway();
    runPhase("steady", () -> sendReadings(10_000));
    runPhase("burst", () -> offerReadings(METER_COUNT));
    SimulatedNode owner =
        Objects.requireNonNull(
            cluster.findOwner(cluster.locatePartition(ActorAddress.parse("meter/M0"))));
    runPhase("failover", owner::losePower);
    runPhase("restart", () -> restartNode(owner));
    runPhase("lost feed", () -> stopGateway(gateway));
    runPhase("restored feed", this::startGateway);
    sendReadings(REPORT_INTERVAL_MS);
    runPhase("blackout", () -> world.runFor(8_000 * MS));
    runPhase("move", this::moveTransformers);
    runPhase("split", this::splitPartitions);
    cluster.waitUntil("all readings are saved", 10_000 * MS, () -> acknowledgedCount == sentCount);
    return longTasksByPhase;
  }

  private void runPhase(String name, Runnable action) {
    action.run();
    sendReadings(2_000);
    longTasksByPhase.put(name, StepCounter.takeLongTasks());
  }

  private void initializeCluster() {
    for (int index = 0; index < TRANSFORMER_COUNT; index++) {
      List<String> meterIds =
          IntStream.range(index * METERS_PER_TRANSFORMER, (index + 1) * METERS_PER_TRANSFORMER)
              .mapToObj(meter -> "M" + meter)
              .toList();
      transformers.add(new Transformer("T" + index, "S" + index / 45, "R", "a", 400_000, meterIds));
    }
    transformers.add(new Transformer("Tb", "Sb", "R", "b", 400_000, List.of("Mb")));
    SITES.forEach(site -> cluster.addNodes(site, 3));
    int maxSourceCount = PlacementLimits.DEFAULT.maxSourceCount();
    cluster.initialize(
        GridGraph.build(new Topology(transformers)),
        Map.of(),
        definition ->
            definition.withLimits(
                new PlacementLimits(maxSourceCount, maxSourceCount, maxSourceCount)));
  }

  private SimulatedClient startGateway() {
    SimulatedClient client = cluster.addClient("a");
    cluster.waitUntil("a map", 5_000 * MS, () -> client.getDirectory().getMap() != null);
    stream = client.getIngestRouter().openStream(0, "feed", false, this::recordResult);
    return client;
  }

  private void stopGateway(SimulatedClient gateway) {
    cluster.waitUntil("all readings are saved", 10_000 * MS, () -> acknowledgedCount == sentCount);
    gateway.kill();
    stream = null;
  }

  private void recordResult(long tag, EventResult result) {
    assertThat(result).as("reading %d", tag).isIn(EventResult.SAVED, EventResult.DUPLICATE);
    acknowledgedCount++;
  }

  private void sendReadings(long durationMs) {
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += SEND_INTERVAL_MS) {
      offerReadings(METER_COUNT * SEND_INTERVAL_MS / REPORT_INTERVAL_MS);
      world.runFor(SEND_INTERVAL_MS * MS);
    }
  }

  private void offerReadings(long count) {
    if (stream == null) {
      return;
    }
    EventBuffer events = new EventBuffer(3);
    long nowMs = SimulatedWorld.convertToWallClockMs(world.getTimeNs());
    for (long endCount = sentCount + count; sentCount < endCount; sentCount++) {
      // The factor is prime, so each cycle visits all meters, across the transformers.
      String id = "M" + sentCount * 7_919 % METER_COUNT;
      long[] fields = {500 + sentCount % 997, 229_000 + sentCount % 1_999, sentCount};
      events.addEvent(id, 0, sentCount / METER_COUNT + 1, nowMs, fields, sentCount);
    }
    assertThat(stream.offer(events, 0)).isEqualTo(events.getCount());
  }

  private void sendUntil(BooleanSupplier condition) {
    long deadlineNs = world.getTimeNs() + 60_000 * MS;
    while (!condition.getAsBoolean()) {
      assertThat(world.getTimeNs()).as("the time of an operation's end").isLessThan(deadlineNs);
      sendReadings(SEND_INTERVAL_MS);
    }
  }

  private void waitForOperation(CompletableFuture<?> operation) {
    sendUntil(operation::isDone);
    operation.join();
  }

  private void restartNode(SimulatedNode node) {
    node.start();
    sendUntil(node::isReady);
  }

  private void moveTransformers() {
    for (int index = 0; index < 50; index++) {
      Transformer moved = transformers.get(index * 37);
      boolean changesSite = index % 2 == 0;
      transformers.set(
          index * 37,
          new Transformer(
              moved.id(),
              changesSite ? "Sb" : "S1",
              "R",
              changesSite ? "b" : "a",
              400_000,
              moved.meterIds()));
    }
    Graph target = GridGraph.build(new Topology(transformers));
    waitForOperation(
        new TopologyEditor(cluster.createAdminClient("a"), cluster.getNewestMap("a"))
            .applyChange(
                partitionId -> true, current -> TopologyPlanner.planChange(current, target)));
  }

  private void splitPartitions() {
    waitForOperation(
        new PartitionSplitter(cluster.createAdminClient("a"), cluster.getNewestMap("a"), line -> {})
            .splitSite("a"));
  }
}
