package io.tieline.testkit.history;

import io.tieline.api.ActorAddress;
import io.tieline.engine.catalog.placement.PlacementLimits;
import io.tieline.engine.node.Node;
import io.tieline.engine.partition.entry.EntryType;
import io.tieline.engine.recording.EventRows;
import io.tieline.engine.recording.RecordStream;
import io.tieline.engine.recording.Recording;
import io.tieline.engine.recording.SampleRows;
import io.tieline.engine.timeline.SampleRequest;
import io.tieline.grid.GridApplication;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.Transformer;
import io.tieline.raft.ReplicationLimits;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.Segment;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Logs a day of generated samples for a partition of 2,000 transformers and 45 substations, and
 * prints their size and the time to read one view's. The node is simulated, so its files are in
 * memory.
 */
public final class SampleBenchmark {
  private static final long DAY_MS = 86_400_000;
  private static final int FIELD_COUNT = 24;
  private static final int POWER_FIELD = 2;
  private static final int READ_COUNT = 21;

  private final SimulatedCluster cluster =
      new SimulatedCluster(
          new SimulatedWorld(1), new GridApplication(), 64 << 20, ReplicationLimits.DEFAULT);
  private final SplittableRandom random = new SplittableRandom(1);
  private final Node node;
  private final int partitionId;
  private final long startMs;

  private SampleBenchmark() {
    cluster.addNodes("a", 1).getFirst().getDisk().setCapacityBytes(1L << 40);
    Topology topology = new Topology(List.of(new Transformer("T", "S", "R", "a", 0, List.of("M"))));
    cluster.initialize(
        GridGraph.build(topology, Map.of()),
        Map.of(),
        definition -> definition.withLimits(PlacementLimits.DEFAULT));
    node = cluster.listNodes().getFirst().getNode();
    partitionId = cluster.locatePartition(ActorAddress.parse("meter/M"));
    startMs = cluster.listNodes().getFirst().getLoop().getWallClockMs() / DAY_MS * DAY_MS - DAY_MS;
  }

  public static void main(String[] arguments) {
    SampleBenchmark benchmark = new SampleBenchmark();
    benchmark.logDay();
    benchmark.printReadTime("transformer/T");
    benchmark.printReadTime("substation/S");
  }

  private static long[] listSeries(String prefix, int count) {
    return IntStream.range(0, count)
        .mapToLong(index -> EventRows.computeKey(prefix + index))
        .sorted()
        .toArray();
  }

  private void logDay() {
    long[] transformers = listSeries("transformer/T", 2_000);
    long[] substations = listSeries("substation/S", 45);
    for (long timeMs = 0; timeMs < DAY_MS; timeMs += SampleRows.INTERVAL_MS) {
      logInterval(substations, timeMs, SampleRows.INTERVAL_MS, 2_200);
      if (timeMs % SampleRows.LEAF_INTERVAL_MS == 0) {
        logInterval(transformers, timeMs, SampleRows.LEAF_INTERVAL_MS, 50);
        cluster.getWorld().runFor(1_100_000_000L);
      }
    }
    List<Segment> segments =
        Objects.requireNonNull(node.getPartitionHost().findHistory(partitionId))
            .getCommittedCatalog()
            .listSegments(Segment.Kind.SAMPLES);
    System.out.printf(
        "%d segments, %.1f B per sample%n",
        segments.size(),
        (double) segments.stream().mapToLong(Segment::byteCount).sum()
            / (double) segments.stream().mapToLong(Segment::rowCount).sum());
  }

  /** The counts of problems are 0, and the power has 10% of noise. */
  private void logInterval(long[] views, long timeMs, long intervalMs, long meterCount) {
    WireWriter rows = new WireWriter();
    long[] columns = new long[SampleRows.getMeanColumn(FIELD_COUNT)];
    columns[SampleRows.START] = startMs + timeMs;
    columns[SampleRows.END] = startMs + timeMs + intervalMs;
    for (long series : views) {
      SampleRows.setField(columns, 0, meterCount, meterCount, meterCount);
      setField(
          columns, 1, meterCount * timeMs / 2_000, meterCount * intervalMs / 4_000, meterCount);
      setField(columns, POWER_FIELD, meterCount * 1_000, meterCount * 50, meterCount * 100);
      setField(
          columns,
          3,
          meterCount * (10_000_000 + timeMs / 3_600),
          meterCount * intervalMs / 7_200,
          meterCount);
      setField(columns, 4, 226_000, 500, 1_000);
      setField(columns, 5, 234_000, 500, 1_000);
      RecordStream.writeRow(rows, series, columns);
    }
    WireWriter entry = new WireWriter().writeByte(EntryType.RECORDING.ordinal());
    Recording.encodeSamples(entry, columns[SampleRows.END], views.length, rows);
    if (Objects.requireNonNull(node.getPartitionHost().findReplica(partitionId))
            .propose(entry.toByteArray())
        < 0) {
      throw new IllegalStateException("the owner refused the samples at " + timeMs + " ms");
    }
  }

  private void setField(long[] columns, int field, long base, long spread, long noise) {
    long mean = base + random.nextLong(noise);
    SampleRows.setField(
        columns,
        field,
        mean - spread - random.nextLong(noise),
        mean,
        mean + spread + random.nextLong(noise));
  }

  private void printReadTime(String prefix) {
    double[] durationsMs = new double[READ_COUNT];
    int sampleCount = 0;
    for (int index = 0; index < READ_COUNT; index++) {
      SampleRequest request =
          new SampleRequest(
              ActorAddress.parse(prefix + index), POWER_FIELD, startMs, startMs + DAY_MS - 1, 1);
      long startNs = System.nanoTime();
      sampleCount =
          cluster
              .waitForResult(node.getTimelineService().readSamples(request))
              .listSamples()
              .size();
      durationsMs[index] = (double) (System.nanoTime() - startNs) / 1e6;
    }
    Arrays.sort(durationsMs);
    System.out.printf(
        "%s: %d samples in %.1f ms (median), at most %.1f ms%n",
        prefix, sampleCount, durationsMs[READ_COUNT / 2], durationsMs[READ_COUNT - 1]);
  }
}
