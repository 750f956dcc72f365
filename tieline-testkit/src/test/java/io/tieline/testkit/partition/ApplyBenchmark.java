package io.tieline.testkit.partition;

import static java.util.Objects.requireNonNull;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.api.ViewDefinition;
import io.tieline.grid.GridApplication;
import io.tieline.grid.actors.GridTypes;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.GridShape;
import io.tieline.grid.topology.TopologyGenerator;
import io.tieline.protocol.ingest.EventBatchCodec;
import io.tieline.protocol.ingest.EventColumns;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.IngestTarget;
import io.tieline.protocol.link.PartialAddress;
import io.tieline.protocol.link.RowTable;
import io.tieline.runtime.wire.WireWriter;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Measures the CPU time per reading of one thread that owns 2M meters, without sockets or disks.
 * Not a test; see docs/development.md.
 *
 * <p>Arguments: {@code counter|timestamp READINGS_PER_BATCH [plain|held]}. Meters report in a
 * random order. Of the readings, 0.5% are late and 1% are repeated, unless they are {@code plain}.
 * {@code held} makes plain readings backfill.
 */
final class ApplyBenchmark implements IngestTarget.Callback {
  private static final int PARTITION_COUNT = 20;
  private static final int METER_COUNT = 100_000;
  private static final int CYCLE_COUNT = 16;
  private static final int WARM_UP_CYCLE_COUNT = 8;
  private static final long CYCLE_NS = 2_000_000_000L;
  private static final long MAX_COUNTER_ROUND_NS = 100_000_000;
  private static final int LATE_READING_INTERVAL = 200;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final SplittableRandom random = new SplittableRandom(1);
  private final ScriptedCluster cluster =
      new ScriptedCluster(new GridApplication(), PARTITION_COUNT);
  private final long[] sequences = new long[METER_COUNT];
  private final long[] skippedSequences = new long[METER_COUNT];
  private final long[] timestampsMs = new long[METER_COUNT];
  private final long[] powersW = new long[METER_COUNT];
  private final List<Runnable> partialReads = new ArrayList<>();
  private final long[] applyCostsNs = new long[CYCLE_COUNT];
  private final boolean numbered;

  private final String variant;

  private ApplyBenchmark(boolean numbered, String variant) {
    this.numbered = numbered;
    this.variant = variant;
  }

  public static void main(String[] arguments) {
    ApplyBenchmark benchmark =
        new ApplyBenchmark(
            arguments[0].equals("counter"), arguments.length > 2 ? arguments[2] : "");
    double costNs = benchmark.measureMedianNs(Integer.parseInt(arguments[1]));
    System.out.printf(
        "%s: %.1f ns, of which %.1f ns apply and publish%n",
        String.join(" ", arguments), costNs, computeMedianNs(benchmark.applyCostsNs));
  }

  private double measureMedianNs(int batchSize) {
    List<ViewDefinition> views =
        GridGraph.build(
                TopologyGenerator.generate(GridShape.create(METER_COUNT, 1, 1).withRegionCount(1)))
            .views();
    cluster.define(Collections.nCopies(PARTITION_COUNT, views));
    linkPartials(views);
    List<Integer> order = new ArrayList<>(IntStream.range(0, METER_COUNT).boxed().toList());
    Collections.shuffle(order, random);
    long roundNs = CYCLE_NS / Math.ceilDiv(METER_COUNT, batchSize);
    long[] costsNs = new long[CYCLE_COUNT];
    for (int cycle = 0; cycle < CYCLE_COUNT; cycle++) {
      for (int start = 0; start < METER_COUNT; start += batchSize) {
        byte[] batch = createBatch(order.subList(start, Math.min(METER_COUNT, start + batchSize)));
        long startNs = THREADS.getCurrentThreadCpuTime();
        runRound(batch, cycle);
        // The look-ups run meanwhile.
        cluster.world.runFor(numbered ? Math.min(roundNs, MAX_COUNTER_ROUND_NS) : roundNs);
        costsNs[cycle] += THREADS.getCurrentThreadCpuTime() - startNs;
      }
    }
    long powerW =
        requireNonNull(cluster.read(views.getLast().address().toString()).value().get("power_w"));
    if (powerW != Arrays.stream(powersW).sum()) {
      throw new IllegalStateException(
          "power_w is " + powerW + "; expected " + Arrays.stream(powersW).sum());
    }
    return computeMedianNs(costsNs);
  }

  private static double computeMedianNs(long[] costsNs) {
    Arrays.sort(costsNs, WARM_UP_CYCLE_COUNT, CYCLE_COUNT);
    return (double) costsNs[(WARM_UP_CYCLE_COUNT + CYCLE_COUNT) / 2]
        / (PARTITION_COUNT * METER_COUNT);
  }

  /** Links what a region and a global region in other partitions would. */
  private void linkPartials(List<ViewDefinition> views) {
    for (String type : List.of(GridTypes.TRANSFORMER, GridTypes.SUBSTATION)) {
      List<String> ids =
          views.stream()
              .map(ViewDefinition::address)
              .filter(address -> address.type().equals(type))
              .map(ActorAddress::id)
              .sorted()
              .toList();
      for (int id = 0; id < PARTITION_COUNT; id++) {
        RowTable table = requireNonNull(cluster.getPartition(id).getHost().findOwnedTable(id));
        int slot = table.acquire(new PartialAddress(GridTypes.REGION, type, ids).encode());
        partialReads.add(() -> table.getState(slot));
      }
    }
  }

  private void runRound(byte[] batch, int cycle) {
    for (int id = 0; id < PARTITION_COUNT; id++) {
      cluster.getPartition(id).defersFollower = true;
      cluster.getTarget(id).submit("gateway", variant.equals("held"), ByteBuffer.wrap(batch), this);
      cluster.confirmFeed(id, "gateway");
    }
    applyCostsNs[cycle] -= THREADS.getCurrentThreadCpuTime();
    for (int id = 0; id < PARTITION_COUNT; id++) {
      cluster.getPartition(id).commitProposals();
    }
    partialReads.forEach(Runnable::run);
    applyCostsNs[cycle] += THREADS.getCurrentThreadCpuTime();
  }

  private byte[] createBatch(List<Integer> handles) {
    EventColumns events = new EventColumns().reset(0, 3, 0);
    for (int handle : handles) {
      powersW[handle] = random.nextInt(-500, 2_000);
      long[] fields = {powersW[handle], random.nextInt(222_000, 238_000), 500L * handle};
      if (skippedSequences[handle] != 0) {
        events.addEvent(handle, 0, skippedSequences[handle], timestampsMs[handle], fields, 0);
        skippedSequences[handle] = 0;
      }
      int choice = variant.isEmpty() ? random.nextInt(LATE_READING_INTERVAL) : -1;
      if (numbered && choice == 0) {
        skippedSequences[handle] = ++sequences[handle];
      }
      long sequence = numbered ? ++sequences[handle] : ActorSchema.NULL;
      timestampsMs[handle] = cluster.loop.getWallClockMs() - random.nextInt(numbered ? 2 : 128);
      for (int copyCount = choice == 1 || choice == 2 ? 2 : 1; copyCount > 0; copyCount--) {
        events.addEvent(handle, 0, sequence, timestampsMs[handle], fields, 0);
      }
    }
    WireWriter batch = new WireWriter();
    EventBatchCodec.encode(events, batch);
    return batch.toByteArray();
  }

  @Override
  public void onApplied(byte @Nullable [] results, int eventCount) {}

  @Override
  public void onRefused(EventResult reason) {
    throw new IllegalStateException("a batch was refused: " + reason);
  }
}
