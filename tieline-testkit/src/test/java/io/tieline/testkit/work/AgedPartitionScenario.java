package io.tieline.testkit.work;

import static io.tieline.testkit.work.AgedPartition.SECOND_NS;

import io.tieline.runtime.Role;
import io.tieline.runtime.disk.Disk.JobQueue;
import io.tieline.store.Segment;
import io.tieline.store.file.SegmentFiles;
import io.tieline.testkit.runtime.PathConditions;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Takes an {@link AgedPartition} through the operations that involve its history, and returns the
 * costs of each by name. Steps are counted only if a {@link CountingClassLoader} has loaded it.
 */
public final class AgedPartitionScenario implements Supplier<Map<String, Map<String, Long>>> {
  private final Map<String, Map<String, Long>> costsByPhase = new LinkedHashMap<>();
  private final SimulatedWorld world = new SimulatedWorld(1);
  private final AgedPartition partition;
  private final List<Segment> segments;

  public AgedPartitionScenario() {
    this(200, 2, 8, 1);
  }

  private AgedPartitionScenario(
      int meterCount, int rowsPerSegment, int eventDayCount, int entriesPerDay) {
    partition = new AgedPartition(world, meterCount, 3, List.of("b"));
    partition.cluster.getNetwork().isolate("b");
    partition.logEvents(eventDayCount, entriesPerDay).logSamples(meterCount / 200);
    segments = partition.storeReadings(rowsPerSegment).getCatalog().segments();
  }

  /** Prints the costs with 38M readings and 4M events. All nodes share one thread. */
  public static void main(String[] arguments) {
    new AgedPartitionScenario(2_000, 16, AgedPartition.EVENT_DAY_COUNT, 10)
        .get()
        .forEach((phase, costs) -> System.out.println(phase + ": " + costs));
  }

  @Override
  public Map<String, Map<String, Long>> get() {
    world.setTaskRunner((loop, task) ->
        StepCounter.runTask(task, loop != null && loop.getPeer().role() == Role.NODE));
    runPhase("new standby", this::connectStandby);
    SimulatedNode formerOwner = partition.getOwner();
    runPhase("failover", formerOwner::kill);
    runPhase("empty node", () -> emptyReplica(formerOwner));
    runPhase("mass reboot", this::rebootMeters);
    runPhase("day of one view", () -> partition.readSampleDay(20));
    runPhase("report of a month", () -> computeReport(360, 330));
    runPhase("report of all time", () -> computeReport(600, 0));
    runPhase("move", this::moveTransformer);
    return costsByPhase;
  }

  private void runPhase(String name, Runnable action) {
    StepCounter.takeLongestStepCount();
    long wallStartNs = System.nanoTime();
    long initialReadBytes = countSelectivelyReadBytes();
    long initialCopiedBytes = partition.countReadBytes(JobQueue.HISTORY_WRITE);
    action.run();
    partition.sendCurrentReadings();
    Map<String, Long> costs = new LinkedHashMap<>();
    costs.put("wall_ms", (System.nanoTime() - wallStartNs) / 1_000_000);
    costs.put("stored_bytes", segments.stream().mapToLong(Segment::byteCount).sum());
    costs.put("read_bytes", countSelectivelyReadBytes() - initialReadBytes);
    // A copy is read at its source, and read back at its destination.
    costs.put(
        "copied_bytes",
        (partition.countReadBytes(JobQueue.HISTORY_WRITE) - initialCopiedBytes) / 2);
    costs.put("longest_task_steps", StepCounter.takeLongestStepCount());
    costsByPhase.put(name, costs);
  }

  /** Half of the meters send five readings with an unset clock. */
  private void rebootMeters() {
    for (int sequence = 1; sequence <= 5; sequence++) {
      partition.sendReadings(
          partition.meterCount / 2, sequence, AgedPartition.UNSET_CLOCK_MS + sequence * 2_000L);
    }
  }

  private void computeReport(long fromAgeDays, long toAgeDays) {
    partition.cluster.waitForResult(
        partition
            .getTimeline()
            .computeReport(partition.createReportRequest("", fromAgeDays, toAgeDays)));
  }

  private long countSelectivelyReadBytes() {
    return partition.countReadBytes(
        JobQueue.HISTORY_READ, JobQueue.HISTORY_EXPORT, JobQueue.HISTORY_EXTRACT);
  }

  private boolean isComplete(SimulatedNode node) {
    SegmentFiles files = node.getNode().getHistoryService().getFiles();
    return segments.stream().allMatch(files::hasFile);
  }

  private long countCompleteNodes(String site) {
    return partition.cluster.listNodes(site).stream().filter(this::isComplete).count();
  }

  private void emptyReplica(SimulatedNode node) {
    node.getDisk().erase();
    node.start();
    partition.waitUntil("the node is complete", () -> node.isReady() && isComplete(node));
  }

  private void connectStandby() {
    // The download then outlasts several copies of the checkpoints, as it does in production.
    setCrossSiteDelayMs(40);
    partition.cluster.getNetwork().heal();
    world.runFor(20 * SECOND_NS);
    setCrossSiteDelayMs(1);
    partition.waitUntil("the standby is complete", () -> countCompleteNodes("b") == 2);
  }

  private void setCrossSiteDelayMs(long delayMs) {
    partition
        .cluster
        .getNetwork()
        .setBaseConditions(
            PathConditions.withDelay(200_000), PathConditions.withDelay(delayMs * 1_000_000));
  }

  private void moveTransformer() {
    partition.grid.placeTransformer("T3", "Sb", "b");
    partition.grid.applyTopology();
    partition.waitForImports();
  }
}
