package io.tieline.testkit.bench.scenario;

import io.tieline.api.ActorAddress;
import io.tieline.grid.actors.GridTypes;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.Transformer;
import io.tieline.testkit.bench.BenchOptions;
import io.tieline.testkit.bench.Harness;
import io.tieline.testkit.bench.Measurement;
import io.tieline.testkit.bench.Report;
import io.tieline.testkit.bench.SubscriberGroup;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/**
 * Subscribers that each link all regions and some substations stop reading, and later resume. The
 * result's lag is that of the other subscribers meanwhile. Memory is read between windows, because
 * reading it forces a full collection.
 *
 * <p>The load itself changes the heap, by retained log entries and sequence gaps. So the heap that
 * the subscribers hold is measured twice: as what their connecting adds, and as what their
 * disconnecting frees. Direct buffers are pooled and not freed, so all of their growth counts.
 */
final class SlowSubscriberScenario implements Scenario {
  private static final int DEFAULT_SUBSCRIBER_COUNT = 1_000;
  private static final int SUBSTATIONS_PER_SUBSCRIBER = 14;

  /** A forced full collection raises the lag for about 3 s, with or without slow subscribers. */
  private static final Duration COLLECTION_RECOVERY = Duration.ofSeconds(5);

  /** Until a credit request is overdue, a node serves a stalled subscriber as one that reads. */
  private static final Duration STALL_DETECTION = Duration.ofSeconds(1);

  @Override
  public Report run(BenchOptions options) throws IOException, InterruptedException {
    BenchOptions.Local local = options.requireLocal("slow-subscriber");
    BenchOptions.Local tracked = local.withJvmOptions(List.of(LiveMemory.JVM_OPTION));
    int subscriberCount =
        options.subscriberCount() > 0 ? options.subscriberCount() : DEFAULT_SUBSCRIBER_COUNT;
    try (Harness harness =
        Harness.start(options.withTarget(tracked).withClients(options.gatewaysPerSite(), 0))) {
      Measurement before = harness.measureWindow(options.duration().dividedBy(2));
      LiveMemory initial = measureMemory(harness);

      List<SubscriberGroup> groups =
          options.shape().listSites().stream().map(harness::createSubscriberGroup).toList();
      int linkCount =
          addSubscribers(
              groups, subscriberCount, harness.getTopology(), new Random(options.shape().seed()));
      double connectMs = measureUntilCurrent(groups);
      LiveMemory early = measureMemory(harness);
      Thread.sleep(COLLECTION_RECOVERY);
      groups.forEach(SubscriberGroup::pauseReading);
      Thread.sleep(STALL_DETECTION);
      Measurement measurement = harness.measureWindow(options.duration());
      LiveMemory late = measureMemory(harness);
      groups.forEach(SubscriberGroup::resumeReading);
      double resumeMs = measureUntilCurrent(groups);
      groups.forEach(SubscriberGroup::close);
      LiveMemory disconnected = measureMemory(harness);
      Thread.sleep(COLLECTION_RECOVERY);
      Measurement after = harness.measureWindow(options.duration().dividedBy(2));

      long earlyBytes = early.sumBytes() - initial.sumBytes();
      long lateBytes =
          late.heapBytes() - disconnected.heapBytes() + late.directBytes() - initial.directBytes();
      long totalBytes = late.sumBytes() - initial.sumBytes();
      double controlLagMs = Math.min(before.getLagMs(99), after.getLagMs(99));
      return harness
          .finish(measurement)
          .putNumber(
              "bytes_per_slow_subscriber",
              Math.max(0, Math.max(totalBytes, Math.max(earlyBytes, lateBytes))) / subscriberCount)
          .putNumber("early_bytes_per_slow_subscriber", earlyBytes / subscriberCount)
          .putNumber("late_bytes_per_slow_subscriber", lateBytes / subscriberCount)
          .putNumber(
              "freed_heap_bytes_per_slow_subscriber",
              (late.heapBytes() - disconnected.heapBytes()) / subscriberCount)
          .putNumber("resume_ms", resumeMs)
          .putNumber("slow_subscriber_count", subscriberCount)
          .putNumber("links_per_slow_subscriber", linkCount)
          .putNumber("lag_p99_before_ms", before.getLagMs(99))
          .putNumber("lag_p99_after_ms", after.getLagMs(99))
          .putNumber("lag_p99_change_percent", 100 * (measurement.getLagMs(99) / controlLagMs - 1))
          .addErrors(Stopwatch.describeTimeout(connectMs, "the subscribers did not all connect"))
          .addErrors(Stopwatch.describeTimeout(resumeMs, "the subscribers did not all resume"));
    }
  }

  /** Returns once the views have caught up with the pause of the measurement. */
  private static LiveMemory measureMemory(Harness harness)
      throws IOException, InterruptedException {
    LiveMemory memory = LiveMemory.measure(harness.getLocalCluster());
    Stopwatch recovery = new Stopwatch();
    recovery.measureUntil(() -> harness.getObservers().hasSeenMarkers(recovery.getStartNs()));
    return memory;
  }

  /** Returns the number of links of each subscriber. */
  private static int addSubscribers(
      List<SubscriberGroup> groups, int count, Topology topology, Random random) {
    List<String> regionIds = topology.listRegionIds();
    List<String> substationIds =
        new ArrayList<>(
            topology.transformers().stream().map(Transformer::substationId).distinct().toList());
    int substationCount = Math.min(SUBSTATIONS_PER_SUBSCRIBER, substationIds.size());
    for (int index = 0; index < count; index++) {
      Collections.shuffle(substationIds, random);
      List<ActorAddress> addresses = new ArrayList<>();
      regionIds.forEach(id -> addresses.add(new ActorAddress(GridTypes.REGION, id)));
      substationIds
          .subList(0, substationCount)
          .forEach(id -> addresses.add(new ActorAddress(GridTypes.SUBSTATION, id)));
      groups.get(index % groups.size()).addSubscriber(addresses, subscription -> {});
    }
    return regionIds.size() + substationCount;
  }

  /** Returns the time until no copy is stale. */
  private static double measureUntilCurrent(List<SubscriberGroup> groups)
      throws InterruptedException {
    return new Stopwatch()
        .measureUntil(() -> groups.stream().noneMatch(SubscriberGroup::hasStaleCopy));
  }
}
