package io.tieline.testkit.partition;

import static java.util.Objects.requireNonNull;

import io.tieline.api.ViewDefinition;
import io.tieline.grid.GridApplication;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.GridShape;
import io.tieline.grid.topology.TopologyGenerator;
import io.tieline.protocol.ingest.EventBatchCodec;
import io.tieline.protocol.ingest.EventColumns;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.IngestTarget;
import io.tieline.runtime.wire.WireWriter;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Measures the engine alone, without sockets or disks. Not a test; see docs/development.md.
 *
 * <p>Arguments: {@code readings random|ordered|timestamps READINGS_PER_ROUND}. Each figure is
 * thread CPU time, over the cycles after the warm-up: the median for the owner, and the mean for
 * the follower, which works in long runs.
 */
final class PartitionBenchmark {
  /** One node of the default fleet holds six replicas of this size. */
  private static final int PARTITION_COUNT = 6;

  private static final int METERS_PER_PARTITION = 83_333;
  private static final int CYCLE_COUNT = 60;
  private static final int WARM_UP_CYCLE_COUNT = 30;
  private static final long CYCLE_NS = 2_000_000_000L;
  private static final long MAX_ROUND_NS = 200_000_000;

  private static final IngestTarget.Callback EXPECT_SAVED =
      new IngestTarget.Callback() {
        @Override
        public void onApplied(byte @Nullable [] results, int eventCount) {
          if (results != null) {
            throw new IllegalStateException(
                "a batch of " + eventCount + " events was not saved whole");
          }
        }

        @Override
        public void onRefused(EventResult reason) {
          throw new IllegalStateException("a batch was refused: " + reason);
        }
      };

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Double> ownerCostsNs = new ArrayList<>();
  private final List<Double> followerCostsNs = new ArrayList<>();

  private PartitionBenchmark() {}

  public static void main(String[] arguments) {
    PartitionBenchmark benchmark = new PartitionBenchmark();
    String details = benchmark.measureReadings(arguments[1], Integer.parseInt(arguments[2]));
    System.out.printf(
        "%s: owner %.1f ns, follower %.1f ns; %s%n",
        String.join(" ", arguments),
        getMedian(benchmark.ownerCostsNs),
        benchmark.followerCostsNs.stream()
            .skip(WARM_UP_CYCLE_COUNT)
            .mapToDouble(cost -> cost)
            .average()
            .orElseThrow(),
        details);
  }

  /**
   * Each meter reports once in a cycle. The costs are per reading. The mode {@code timestamps} is
   * like {@code random}, but every sequence leaves a gap.
   */
  private String measureReadings(String mode, int roundSize) {
    int sequenceStep = mode.equals("timestamps") ? 2_000 : 1;
    int batchSize = Math.min(roundSize, EventBatchCodec.MAX_EVENT_COUNT);
    int roundBatchCount = Math.ceilDiv(roundSize, batchSize);
    List<ViewDefinition> views =
        GridGraph.build(
                TopologyGenerator.generate(
                    GridShape.create(METERS_PER_PARTITION, 1, 1).withRegionCount(1)))
            .views();
    ScriptedCluster cluster = new ScriptedCluster(new GridApplication(), PARTITION_COUNT);
    long emptyBytes = measureHeapBytes();
    cluster.define(Collections.nCopies(PARTITION_COUNT, views));
    List<Integer> order =
        new ArrayList<>(IntStream.range(0, METERS_PER_PARTITION).boxed().toList());
    if (!mode.equals("ordered")) {
      Collections.shuffle(order, random);
    }
    long powerW = 0;
    long heapBytes = 0;
    int batchCount = Math.ceilDiv(METERS_PER_PARTITION, batchSize);
    for (int cycle = 0; cycle < CYCLE_COUNT; cycle++) {
      heapBytes = cycle == 1 ? measureHeapBytes() - emptyBytes : heapBytes;
      powerW = 0;
      List<byte[]> batches = new ArrayList<>();
      for (int start = 0; start < order.size(); start += batchSize) {
        EventColumns events =
            createEvents(
                order.subList(start, Math.min(order.size(), start + batchSize)),
                cycle * sequenceStep,
                cluster.loop.getWallClockMs());
        powerW += Arrays.stream(events.getField(0), 0, events.getCount()).sum();
        WireWriter batch = new WireWriter();
        EventBatchCodec.encode(events, batch);
        batches.add(batch.toByteArray());
      }
      long startNs = readCpuTimeNs();
      for (List<byte[]> round :
          batches.stream().gather(Gatherers.windowFixed(roundBatchCount)).toList()) {
        for (int id = 0; id < PARTITION_COUNT; id++) {
          cluster.getPartition(id).defersFollower = true;
          for (byte[] batch : round) {
            cluster.getTarget(id).submit("gateway", false, ByteBuffer.wrap(batch), EXPECT_SAVED);
          }
          cluster.confirmFeed(id, "gateway");
          cluster.getPartition(id).commitProposals();
        }
        cluster.world.runFor(
            Math.min(MAX_ROUND_NS, CYCLE_NS / Math.ceilDiv(batchCount, roundBatchCount)));
      }
      finishCycle(
          cluster,
          PARTITION_COUNT,
          readCpuTimeNs() - startNs,
          PARTITION_COUNT * METERS_PER_PARTITION);
    }
    checkPower(cluster, views.getLast(), powerW);
    long snapshotNs = Long.MAX_VALUE;
    int snapshotBytes = 0;
    for (int id = 0; id < PARTITION_COUNT; id++) {
      long startNs = readCpuTimeNs();
      snapshotBytes = cluster.getPartition(id).writeFollowerSnapshot().length;
      snapshotNs = Math.min(snapshotNs, readCpuTimeNs() - startNs);
    }
    return "heap %d B and snapshot %d B per meter; snapshot in %.1f ms"
        .formatted(
            heapBytes / (2 * PARTITION_COUNT * METERS_PER_PARTITION),
            snapshotBytes / METERS_PER_PARTITION,
            snapshotNs / 1e6);
  }

  private EventColumns createEvents(List<Integer> handles, int sequence, long timestampMs) {
    EventColumns events = new EventColumns().reset(0, 3, 0);
    for (int handle : handles) {
      long[] fields = {
        random.nextInt(-500, 3_000), random.nextInt(222_000, 238_000), handle + sequence
      };
      events.addEvent(handle, 0, sequence, timestampMs, fields, 0);
    }
    return events;
  }

  /** Lets the followers apply the cycle's entries, in the order in which the owners did. */
  private void finishCycle(
      ScriptedCluster cluster, int partitionCount, long ownerNs, int unitCount) {
    long startNs = readCpuTimeNs();
    for (boolean applied = true; applied; ) {
      applied = false;
      for (int id = 0; id < partitionCount; id++) {
        applied |= cluster.getPartition(id).applyNextEntryAtFollower();
      }
    }
    followerCostsNs.add((double) (readCpuTimeNs() - startNs) / unitCount);
    ownerCostsNs.add((double) ownerNs / unitCount);
  }

  private static void checkPower(ScriptedCluster cluster, ViewDefinition region, long expectedW) {
    long powerW = requireNonNull(cluster.read(region.address().toString()).value().get("power_w"));
    ScriptedPartition partition = cluster.getPartition(0);
    if (powerW != expectedW
        || !Arrays.equals(partition.writeLeaderSnapshot(), partition.writeFollowerSnapshot())) {
      throw new IllegalStateException(
          "the replicas differ, or " + powerW + " W is not " + expectedW + " W");
    }
  }

  private static long readCpuTimeNs() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static long measureHeapBytes() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  private static double getMedian(List<Double> costsNs) {
    List<Double> sorted = costsNs.stream().skip(WARM_UP_CYCLE_COUNT).sorted().toList();
    return sorted.get(sorted.size() / 2);
  }
}
