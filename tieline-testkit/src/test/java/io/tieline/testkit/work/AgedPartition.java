package io.tieline.testkit.work;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.engine.catalog.placement.PlacementLimits;
import io.tieline.engine.partition.entry.EntryType;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.recording.CaptureQueue;
import io.tieline.engine.recording.EventRows;
import io.tieline.engine.recording.RecordStream;
import io.tieline.engine.recording.Recording;
import io.tieline.engine.recording.SampleRows;
import io.tieline.engine.recording.Transition;
import io.tieline.engine.timeline.ReportRequest;
import io.tieline.engine.timeline.SampleRequest;
import io.tieline.engine.timeline.TimelineService;
import io.tieline.grid.GridApplication;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.IngestStream;
import io.tieline.raft.Replica;
import io.tieline.raft.ReplicationLimits;
import io.tieline.runtime.disk.Disk;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.CatalogEdit;
import io.tieline.store.RowSorter;
import io.tieline.store.Rows;
import io.tieline.store.Segment;
import io.tieline.store.SegmentCatalog;
import io.tieline.store.SegmentWriter;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.simulation.events.OutageGrid;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A simulated cluster whose partition in site a has the history of an old one: as many segments as
 * in production, with fewer rows each. Transformer Tn has the 50 meters from M(50n) on. Any other
 * site has one meter.
 */
final class AgedPartition {
  static final long SECOND_NS = 1_000_000_000L;
  static final long DAY_MS = 86_400_000;
  static final int EVENT_DAY_COUNT = 399;
  static final int SAMPLE_DAY_COUNT = 34;
  static final int READING_SEGMENT_COUNT = 1_200;
  static final int METERS_PER_TRANSFORMER = 50;
  static final long SUSTAINED_AFTER_MS = 300_000;

  /** The sequence of each meter's oldest stored reading. */
  static final long FIRST_SEQUENCE = 1_000_000;

  /** 2000-01-01. */
  static final long UNSET_CLOCK_MS = 946_684_800_000L;

  private static final int POWER_FIELD = 2;

  /** Just under the retention period, so that nothing expires during a test. */
  private static final long SEGMENT_SPAN_MS = 500_000;

  /** A logged interruption of the meter with index {@code meter}. */
  record Outage(int meter, long startMs, long endMs) {}

  final SimulatedWorld world;
  final SimulatedCluster cluster;
  final OutageGrid grid;
  final int partitionId;
  final int meterCount;

  /** The generated history ends at this time. */
  final long endMs;

  final List<Outage> outages = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<EventResult> results = new ArrayList<>();
  private @Nullable IngestStream stream;
  private long lastSequence = FIRST_SEQUENCE;

  AgedPartition(SimulatedWorld world, int meterCount, int nodeCount, List<String> otherSites) {
    this.world = world;
    this.meterCount = meterCount;
    cluster =
        new SimulatedCluster(world, new GridApplication(), 1 << 20, ReplicationLimits.DEFAULT);
    cluster.addNodeStartListener(node -> node.getDisk().setCapacityBytes(1L << 40));
    cluster.addNodes("a", nodeCount);
    grid = new OutageGrid(cluster);
    for (int meter = 0; meter < meterCount; meter++) {
      grid.placeTransformer(getTransformer(meter).id(), "S", "a");
      grid.placeMeter("M" + meter, getTransformer(meter).id());
    }
    for (String site : otherSites) {
      cluster.addNodes(site, nodeCount);
      grid.placeTransformer("T" + site, "S" + site, site);
      grid.placeMeter("M" + site, "T" + site);
    }
    cluster.initialize(
        grid.buildGraph(),
        Map.of(),
        definition -> definition.withLimits(new PlacementLimits(meterCount, 200_000, meterCount)));
    partitionId = grid.locateTransformer("T0");
    endMs = grid.getNowMs() - 1_200_000;
  }

  static ActorAddress getTransformer(int meter) {
    return new ActorAddress("transformer", "T" + meter / METERS_PER_TRANSFORMER);
  }

  SimulatedNode getOwner() {
    return requireNonNull(cluster.findOwner(partitionId));
  }

  TimelineService getTimeline() {
    return getOwner().getNode().getTimelineService();
  }

  SegmentCatalog getCatalog() {
    return requireNonNull(getOwner().getNode().getPartitionHost().findHistory(partitionId))
        .getCommittedCatalog();
  }

  ActorGraph getGraph() {
    return getGraph(partitionId);
  }

  private ActorGraph getGraph(int id) {
    SimulatedNode owner = requireNonNull(cluster.findOwner(id));
    return requireNonNull(owner.getNode().getPartitionHost().findOwner(id)).getGraph();
  }

  long countStoredBytes(Segment.Kind kind) {
    return getCatalog().listSegments(kind).stream().mapToLong(Segment::byteCount).sum();
  }

  /** Returns the bytes that all nodes have read in the jobs of {@code queues}. */
  long countReadBytes(Disk.JobQueue... queues) {
    return cluster.listNodes().stream()
        .flatMapToLong(node -> Arrays.stream(queues).mapToLong(node.getDisk()::getReadBytes))
        .sum();
  }

  /** Returns the bytes that the searches of all nodes read during {@code action}. */
  long measureSearchedBytes(Runnable action) {
    long initialBytes = countReadBytes(Disk.JobQueue.HISTORY_READ);
    action.run();
    return countReadBytes(Disk.JobQueue.HISTORY_READ) - initialBytes;
  }

  void waitUntil(String description, BooleanSupplier condition) {
    for (long endNs = world.getTimeNs() + 600 * SECOND_NS;
        !condition.getAsBoolean();
        world.runFor(SECOND_NS / 50)) {
      assertThat(world.getTimeNs()).as("the time until " + description).isLessThan(endNs);
    }
  }

  private static WireWriter startEntry(EntryType type) {
    return new WireWriter().writeByte(type.ordinal());
  }

  private Replica getReplica() {
    return requireNonNull(getOwner().getNode().getPartitionHost().findReplica(partitionId));
  }

  private void proposeEntry(WireWriter entry) {
    assertThat(getReplica().propose(entry.toByteArray())).isPositive();
    world.runFor(SECOND_NS / 50);
  }

  private void waitForSeals(RecordStream stream) {
    waitUntil("all rows are sealed", () -> stream.getUnsealedBytes() == 0);
    world.runFor(2 * SECOND_NS);
  }

  /**
   * Logs {@code entriesPerDay} times 512 interruptions on each day. Every tenth day ends one that
   * has lasted for 200 days, so most segments hold a period that starts long before their others.
   */
  AgedPartition logEvents(int dayCount, int entriesPerDay) {
    assertThat(getGraph().getRecording().getEvents().getLastNumber()).isZero();
    long stepMs = DAY_MS / entriesPerDay;
    for (int entry = 0; entry < dayCount * entriesPerDay; entry++) {
      long recordedMs = endMs - dayCount * DAY_MS + (entry + 1) * stepMs;
      List<Transition> transitions = new ArrayList<>();
      int firstMeter = random.nextInt(meterCount);
      for (int index = 0; index < 512; index++) {
        long durationMs =
            index == 0 && entry % (10 * entriesPerDay) == 0
                ? 200 * DAY_MS
                : random.nextLong(1_000, 600_000);
        long outageEndMs = recordedMs - random.nextLong(6_000);
        Outage outage =
            new Outage((firstMeter + index) % meterCount, outageEndMs - durationMs, outageEndMs);
        outages.add(outage);
        transitions.add(createTransition(Transition.Kind.START, outage.meter(), outage.startMs()));
        transitions.add(createTransition(Transition.Kind.END, outage.meter(), outage.endMs()));
      }
      proposeEntry(
          Recording.encodeTransitions(
              startEntry(EntryType.RECORDING),
              recordedMs,
              new CaptureQueue.Position(0, 0),
              0,
              transitions));
    }
    waitForSeals(getGraph().getRecording().getEvents());
    return this;
  }

  private Transition createTransition(Transition.Kind kind, int meter, long unixMs) {
    int handle = getGraph().findHandle(0, "M" + meter);
    return new Transition(kind, "outage", getTransformer(meter), handle, unixMs, Map.of());
  }

  /** Logs a sample of each of the first {@code viewCount} transformers for every minute. */
  AgedPartition logSamples(int viewCount) {
    long[] series =
        IntStream.range(0, viewCount)
            .mapToLong(index -> EventRows.computeKey("transformer/T" + index))
            .sorted()
            .toArray();
    long[] columns = new long[SampleRows.getMeanColumn(POWER_FIELD + 1)];
    long entrySpanMs = DAY_MS / 8;
    long lastMs = endMs / DAY_MS * DAY_MS;
    for (long fromMs = lastMs - (SAMPLE_DAY_COUNT - 1) * DAY_MS;
        fromMs < lastMs;
        fromMs += entrySpanMs) {
      WireWriter rows = new WireWriter();
      int rowCount = 0;
      for (long key : series) {
        for (long startMs = fromMs;
            startMs < fromMs + entrySpanMs;
            startMs += SampleRows.LEAF_INTERVAL_MS, rowCount++) {
          columns[SampleRows.START] = startMs;
          columns[SampleRows.END] = startMs + SampleRows.LEAF_INTERVAL_MS;
          long meanW = random.nextLong(40_000, 60_000);
          SampleRows.setField(columns, POWER_FIELD, meanW - 100, meanW, meanW + 100);
          RecordStream.writeRow(rows, key, columns);
        }
      }
      proposeEntry(
          Recording.encodeSamples(
              startEntry(EntryType.RECORDING), fromMs + entrySpanMs, rowCount, rows));
    }
    world.runFor(3 * SECOND_NS);
    return this;
  }

  /** Reads a day of the first transformer's samples. */
  void readSampleDay(int ageDays) {
    long fromMs = (endMs / DAY_MS - ageDays) * DAY_MS;
    SampleRequest request =
        new SampleRequest(getTransformer(0), POWER_FIELD, fromMs, fromMs + DAY_MS - 1, 60_000);
    assertThat(cluster.waitForResult(getTimeline().readSamples(request)).listSamples())
        .hasSize(1_440);
  }

  ReportRequest createReportRequest(String view, long fromAgeDays, long toAgeDays) {
    return new ReportRequest(
        view,
        "outage",
        endMs - fromAgeDays * DAY_MS,
        endMs - toAgeDays * DAY_MS,
        SUSTAINED_AFTER_MS);
  }

  /** Returns the timestamp of a meter's reading number {@code index}, counted from 0. */
  long getTimestampMs(int index, int rowsPerSegment) {
    return endMs
        - READING_SEGMENT_COUNT * SEGMENT_SPAN_MS
        + index * SEGMENT_SPAN_MS / rowsPerSegment;
  }

  private static long[] createFields(int meter, long index) {
    return new long[] {1_000 + (meter * 31L + index * 17 & 63), 230_000, ActorSchema.NULL};
  }

  /**
   * Stores a week of readings, {@code rowsPerSegment} of each meter in each segment. The last meter
   * has an unset clock. The segments bypass the meters' state, so a test may resend only readings
   * of the other meters, after a current one. Their levels differ, which prevents merges.
   */
  AgedPartition storeReadings(int rowsPerSegment) {
    long[] series = new long[meterCount];
    ActorGraph graph = getGraph();
    Arrays.setAll(
        series,
        meter -> graph.getSources().getHistory().getSeries(graph.findHandle(0, "M" + meter)));
    List<Segment> segments = new ArrayList<>();
    Rows rows = new Rows();
    for (int level = 0; level < READING_SEGMENT_COUNT; level++) {
      rows.clear();
      for (int meter = 0; meter < meterCount; meter++) {
        for (int index = level * rowsPerSegment; index < (level + 1) * rowsPerSegment; index++) {
          long savedMs = getTimestampMs(index, rowsPerSegment);
          long[] fields = createFields(meter, index);
          rows.addRow(
              series[meter],
              savedMs,
              meter == meterCount - 1 ? UNSET_CLOCK_MS + index % rowsPerSegment * 1_000L : savedMs,
              0,
              FIRST_SEQUENCE + index,
              Rows.ABSENT,
              fields[0],
              fields[1]);
        }
      }
      segments.add(storeSegment(rows, level));
      if (segments.size() == 100) {
        proposeEntry(
            new CatalogEdit(List.of(), List.copyOf(segments), 0)
                .write(startEntry(EntryType.HISTORY_EDIT)));
        segments.clear();
      }
    }
    // A replay of these edits would take longer than that of a real log.
    getReplica().requestCheckpoint();
    lastSequence += (long) READING_SEGMENT_COUNT * rowsPerSegment;
    world.runFor(3 * SECOND_NS);
    assertThat(getCatalog().listSegments(Segment.Kind.ROWS)).hasSize(READING_SEGMENT_COUNT);
    return this;
  }

  /**
   * Sends a reading of each of the first {@code count} meters, with the fields of the stored one
   * that has {@code sequence}, and returns the distinct results.
   */
  Set<EventResult> sendReadings(int count, long sequence, long timestampMs) {
    if (stream == null) {
      SimulatedClient client = cluster.addClient("a");
      waitUntil("the client has a map", () -> client.getDirectory().getMap() != null);
      stream =
          client.getIngestRouter().openStream(0, "", false, (_, result) -> results.add(result));
    }
    EventBuffer events = new EventBuffer(3);
    for (int meter = 0; meter < count; meter++) {
      long[] fields = createFields(meter, Math.max(0, sequence) - FIRST_SEQUENCE);
      events.addEvent("M" + meter, 0, sequence, timestampMs, fields, meter);
    }
    results.clear();
    assertThat(stream.offer(events, 0)).isEqualTo(count);
    cluster.waitUntil("each reading has a result", 120 * SECOND_NS, () -> results.size() == count);
    return Set.copyOf(results);
  }

  /** Sends the next reading of each meter but the last, with a correct clock. */
  void sendCurrentReadings() {
    assertThat(sendReadings(meterCount - 1, ++lastSequence, grid.getNowMs()))
        .containsExactly(EventResult.SAVED);
  }

  void waitForImports() {
    waitUntil(
        "all imports have ended",
        () ->
            cluster.getMergedMap().getSites().stream()
                .flatMap(site -> site.partitions().stream())
                .allMatch(partition ->
                    getGraph(partition.id()).getSources().getHistory().countImportingSources()
                        == 0));
  }

  private Segment storeSegment(Rows rows, int level) {
    WireWriter bytes = new WireWriter();
    Segment segment =
        SegmentWriter.writeSegment(
            new Segment.Origin(partitionId, Segment.Kind.ROWS, level, 0, 0),
            random.nextLong(),
            new RowSorter(rows),
            (_, chunk, length) -> bytes.writeRaw(chunk, 0, length));
    int[] storedCount = {0};
    List<SimulatedNode> nodes = cluster.listNodes("a");
    for (SimulatedNode node : nodes) {
      node.getNode()
          .getHistoryService()
          .getFiles()
          .storeSegment(segment, bytes.toByteArray(), _ -> storedCount[0]++);
    }
    cluster.waitUntil("the segment is stored", SECOND_NS, () -> storedCount[0] == nodes.size());
    return segment;
  }
}
