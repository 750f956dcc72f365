package io.tieline.testkit.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorSchema;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.IngestReply;
import io.tieline.protocol.ingest.IngestRequest;
import io.tieline.protocol.ingest.IngestStream;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** Sends a reading for each meter every 200 ms, repeats acknowledged ones, and records results. */
final class MeterGateway {
  static final long MS = 1_000_000;

  private static final int SEQUENCE_SHIFT = 8;
  private static final long REPEAT_FLAG = 128;

  private final SimulatedWorld world;
  private final SimulatedCluster cluster;
  private final String site;
  private final String feed;
  private final long timestampStepMs;
  private final long firstTimestampMs;
  private IngestStream stream;
  private String hostName = "";
  private final LongSupplier activeMeters;

  /** By meter: the time of each acknowledgement, and the sequences that have one. */
  private final List<List<Long>> acknowledgementTimesNs = new ArrayList<>();

  private final List<SimulatedClient> clients = new ArrayList<>();
  private final List<BitSet> acknowledgedSequences = new ArrayList<>();
  private final int[] sentCounts = new int[GridDraft.MAX_METER_COUNT];
  private final long[] rejectionTimesNs = new long[GridDraft.MAX_METER_COUNT];
  private boolean stopped;
  private boolean paused;
  boolean repeatsReadings = true;

  /** Whether a resend may be expired, because its original is counted but no longer stored. */
  boolean allowsExpiry;

  /**
   * {@code activeMeters} gives the mask of the meters that report. Without {@code hasClocks}, a
   * timestamp is the sequence.
   */
  MeterGateway(
      SimulatedCluster cluster,
      String site,
      String feed,
      boolean hasClocks,
      LongSupplier activeMeters) {
    timestampStepMs = hasClocks ? 200 * 7 / 8 : 1;
    firstTimestampMs =
        hasClocks ? SimulatedWorld.convertToWallClockMs(cluster.getWorld().getTimeNs()) : 0;
    this.activeMeters = activeMeters;
    this.cluster = cluster;
    this.site = site;
    this.feed = feed;
    world = cluster.getWorld();
    for (int meter = 0; meter < GridDraft.MAX_METER_COUNT; meter++) {
      acknowledgementTimesNs.add(new ArrayList<>());
      acknowledgedSequences.add(new BitSet());
    }
    stream = openStream();
    sendReadings();
  }

  /** Continues in a new process, which has no routes. */
  void restart() {
    paused = true;
    cluster.waitUntil("every reading has a result", 10_000 * MS, this::isIdle);
    stream.close();
    stream = openStream();
    paused = false;
  }

  private IngestStream openStream() {
    SimulatedClient client = cluster.addClient(site);
    hostName = client.getName();
    clients.add(client);
    cluster.waitUntil(
        "the gateway has a map", 5_000 * MS, () -> client.getDirectory().getMap() != null);
    return client.getIngestRouter().openStream(0, feed, false, this::recordResult);
  }

  /** Returns the number of readings of {@code meter} that were acknowledged before the time. */
  int countAcknowledged(int meter, long timeNs) {
    List<Long> timesNs = acknowledgementTimesNs.get(meter);
    int count = timesNs.size();
    while (count > 0 && timesNs.get(count - 1) >= timeNs) {
      count--;
    }
    return count;
  }

  String getHostName() {
    return hostName;
  }

  long getTimestampMs(int sequence) {
    return firstTimestampMs + sequence * timestampStepMs;
  }

  static long[] createFields(int meter) {
    return new long[] {1L << meter, ActorSchema.NULL, ActorSchema.NULL};
  }

  List<Integer> listSentSequences(int meter) {
    return IntStream.rangeClosed(1, sentCounts[meter]).mapToObj(count -> count * 8 / 7).toList();
  }

  int getSentCount(int meter) {
    return sentCounts[meter];
  }

  /** Returns whether a reading of {@code meter} was rejected as that of an unknown source. */
  boolean isRejected(int meter) {
    return rejectionTimesNs[meter] > 0;
  }

  /**
   * Sends every reading again that was not acknowledged before {@code startUnixMs}, as backfill.
   */
  void replayReadings(long startUnixMs) {
    EventBuffer events = new EventBuffer(3);
    for (int meter = 0; meter < sentCounts.length; meter++) {
      for (int count =
              countAcknowledged(meter, SimulatedWorld.convertToTrueTimeNs(startUnixMs)) + 1;
          count <= sentCounts[meter];
          count++) {
        addReading(events, meter, count * 8 / 7, 0);
      }
    }
    assertThat(sendBackfill(events))
        .isSubsetOf(
            EventResult.SAVED,
            EventResult.DUPLICATE,
            allowsExpiry ? EventResult.EXPIRED : EventResult.SAVED);
  }

  /** Sends one reading as backfill, and returns its result. */
  EventResult sendBackfill(int meter, int sequence) {
    EventBuffer events = new EventBuffer(3);
    addReading(events, meter, sequence, 0);
    return sendBackfill(events).getFirst();
  }

  /** Unlike {@link #sendBackfill(int, int)}, it returns a retryable result after 3 s. */
  EventResult sendBackfillRequest(int meter, int sequence) {
    EventBuffer events = new EventBuffer(3);
    addReading(events, meter, sequence, 0);
    CompletableFuture<IngestReply> reply = new CompletableFuture<>();
    cluster
        .listNodes("c")
        .getFirst()
        .getNode()
        .getIngestRouter()
        .submit(new IngestRequest(0, events, "", true, null, 3_000 * MS), reply::complete);
    return cluster.waitForResult(reply).getResult(0);
  }

  private List<EventResult> sendBackfill(EventBuffer events) {
    SimulatedClient client = cluster.addClient("c");
    cluster.waitUntil(
        "the client has a map", 5_000 * MS, () -> client.getDirectory().getMap() != null);
    List<EventResult> results = new ArrayList<>();
    IngestStream replay =
        client.getIngestRouter().openStream(0, feed, true, (tag, result) -> results.add(result));
    assertThat(replay.offer(events, 0)).isEqualTo(events.getCount());
    cluster.waitUntil(
        "the replay is acknowledged", 10_000 * MS, () -> replay.getPendingCount() == 0);
    return results;
  }

  void stop() {
    stopped = true;
  }

  /** Ends the process, so that its feed is lost. */
  void kill() {
    stop();
    clients.forEach(SimulatedClient::kill);
  }

  boolean isIdle() {
    return stream.getPendingCount() == 0;
  }

  private void sendReadings() {
    if (stopped) {
      return;
    }
    EventBuffer events = new EventBuffer(3);
    for (long mask = paused ? 0 : activeMeters.getAsLong(); mask != 0; mask &= mask - 1) {
      int meter = Long.numberOfTrailingZeros(mask);
      // Every eighth sequence is skipped, so that the deduplication state has gaps.
      int sequence = ++sentCounts[meter] * 8 / 7;
      addReading(events, meter, sequence, 0);
      int repeated = acknowledgedSequences.get(meter).previousSetBit(Math.max(0, sequence - 12));
      if (repeatsReadings && repeated > 0 && sequence % 3 == 0) {
        addReading(events, meter, repeated, REPEAT_FLAG);
      }
    }
    assertThat(stream.offer(events, 0)).isEqualTo(events.getCount());
    world.schedule(200 * MS, this::sendReadings);
  }

  private void addReading(EventBuffer events, int meter, int sequence, long flag) {

    events.addEvent(
        "M" + meter,
        0,
        sequence,
        getTimestampMs(sequence),
        createFields(meter),
        (long) sequence << SEQUENCE_SHIFT | flag | meter);
  }

  private void recordResult(long tag, EventResult result) {
    int meter = (int) (tag % REPEAT_FLAG);
    if (result == EventResult.UNKNOWN_SOURCE) {
      rejectionTimesNs[meter] = world.getTimeNs();
    } else if ((tag & REPEAT_FLAG) != 0) {
      // A repetition that was in flight when the test began to lose readings can be the only copy.
      assertThat(result)
          .as("a repeated reading of M%d", meter)
          .isIn(
              EventResult.DUPLICATE,
              repeatsReadings ? EventResult.DUPLICATE : EventResult.SAVED,
              allowsExpiry ? EventResult.EXPIRED : EventResult.DUPLICATE);
    } else {
      assertThat(result)
          .as("a reading of M%d", meter)
          .isIn(EventResult.SAVED, EventResult.DUPLICATE);
      acknowledgementTimesNs.get(meter).add(world.getTimeNs());
      acknowledgedSequences.get(meter).set((int) (tag >> SEQUENCE_SHIFT));
    }
  }
}
