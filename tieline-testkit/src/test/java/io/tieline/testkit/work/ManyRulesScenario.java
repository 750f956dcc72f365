package io.tieline.testkit.work;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.engine.catalog.placement.PlacementLimits;
import io.tieline.engine.rule.RuleAdministration;
import io.tieline.engine.rule.book.Rule;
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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Overloads every transformer of one partition at once, under one wildcard rule. Checks the
 * commands, and returns the long tasks. It must be loaded by a {@link CountingClassLoader}.
 */
public final class ManyRulesScenario implements Supplier<Map<String, Long>> {
  private static final long MS = 1_000_000;
  private static final int TRANSFORMER_COUNT = 2_000;
  private static final int METER_COUNT = 4 * TRANSFORMER_COUNT;
  private static final long INTERVAL_MS = 2_000;
  private static final long TICK_MS = 20;
  private static final long HOLD_MS = 3_000;

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(world, new GridApplication(), 16 << 20, ReplicationLimits.DEFAULT);
  private final Map<String, Long> commandTimesMs = new HashMap<>();
  private int sentCount;
  private long sequence;
  private int openCount;
  private int maxOpenCount;

  @Override
  public Map<String, Long> get() {
    IngestStream stream = startCluster();
    sendReadings(stream, 2 * INTERVAL_MS, 100);
    world.setTaskRunner((loop, task) ->
        StepCounter.runTask(task, loop != null && loop.getPeer().role() == Role.NODE));
    long startMs = world.getTimeNs() / MS;
    sendReadings(stream, INTERVAL_MS + 200, 1_000);

    // The load of T0 dips between two of its evaluations.
    offerReading(stream, 0, -5_000);
    world.runFor(TICK_MS * MS);
    offerReading(stream, 0, 1_000);
    long dipMs = world.getTimeNs() / MS;
    sendReadings(stream, HOLD_MS + 2 * INTERVAL_MS, 1_000);

    assertThat(commandTimesMs).hasSize(TRANSFORMER_COUNT);
    assertThat(commandTimesMs.remove("T0")).isGreaterThan(dipMs + HOLD_MS);
    commandTimesMs.forEach((id, timeMs) -> {
      long overloadMs =
          startMs + Integer.parseInt(id.substring(1)) * INTERVAL_MS / TRANSFORMER_COUNT;
      assertThat(timeMs - overloadMs).as(id).isBetween(HOLD_MS, HOLD_MS + INTERVAL_MS + 1_000);
    });
    assertThat(maxOpenCount).isEqualTo(64);
    Map<String, Long> longTasks = new HashMap<>(StepCounter.takeLongTasks());
    // LargePartitionScenario checks the tasks that apply readings.
    longTasks.keySet().removeIf(methods -> methods.contains("EventApplier"));
    return longTasks;
  }

  private IngestStream startCluster() {
    List<Transformer> transformers = new ArrayList<>();
    for (int index = 0; index < TRANSFORMER_COUNT; index++) {
      List<String> meterIds =
          IntStream.range(4 * index, 4 * index + 4).mapToObj(meter -> "M" + meter).toList();
      transformers.add(new Transformer("T" + index, "S" + index / 45, "R", "a", 2_000, meterIds));
    }
    cluster.addNodes("a", 3);
    cluster.initialize(
        GridGraph.build(new Topology(transformers)),
        Map.of(),
        definition ->
            definition.withLimits(new PlacementLimits(METER_COUNT, METER_COUNT, METER_COUNT)));
    cluster.addNodeStartListener(node ->
        node.getNode()
            .getPartitionHost()
            .setWebhookSender((rule, command, callback) -> {
              commandTimesMs.putIfAbsent(command.evidence().view().id(), world.getTimeNs() / MS);
              maxOpenCount = Math.max(maxOpenCount, ++openCount);
              Runnable answer =
                  () -> {
                    openCount--;
                    callback.accept("");
                  };
              node.getLoop().createTimer(answer).scheduleBy(node.getLoop().getNowNs() + 30 * MS);
            }));
    Rule rule =
        new Rule(
            "all",
            ActorAddress.parse("transformer/*"),
            "load_percent",
            100,
            50,
            HOLD_MS,
            true,
            "http://receiver",
            5_000);
    cluster.waitForResult(
        new RuleAdministration(cluster.createAdminClient("a"), cluster.getNewestMap("a"))
            .replaceRules(List.of(rule)));
    SimulatedClient client = cluster.addClient("a");
    cluster.waitUntil("a map", 5_000 * MS, () -> client.getDirectory().getMap() != null);
    return client
        .getIngestRouter()
        .openStream(
            0, "feed", false, (tag, result) -> assertThat(result).isEqualTo(EventResult.SAVED));
  }

  /** Sends the meters' readings in turn, each once per {@link #INTERVAL_MS}. */
  private void sendReadings(IngestStream stream, long durationMs, long powerW) {
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += TICK_MS) {
      for (int count = 0; count < METER_COUNT * TICK_MS / INTERVAL_MS; count++) {
        offerReading(stream, sentCount++ % METER_COUNT, powerW);
      }
      world.runFor(TICK_MS * MS);
    }
  }

  private void offerReading(IngestStream stream, int meter, long powerW) {
    EventBuffer events = new EventBuffer(3);
    long[] fields = {powerW, 230_000, ActorSchema.NULL};
    events.addEvent(
        "M" + meter,
        0,
        ++sequence,
        SimulatedWorld.convertToWallClockMs(world.getTimeNs()),
        fields,
        sequence);
    assertThat(stream.offer(events, 0)).isEqualTo(1);
  }
}
