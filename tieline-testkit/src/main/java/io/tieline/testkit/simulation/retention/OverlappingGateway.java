package io.tieline.testkit.simulation.retention;

import io.tieline.api.ActorSchema;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.IngestReply;
import io.tieline.protocol.ingest.IngestRequest;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.simulation.retention.MeterLedger.Reading;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * An HTTP gateway that posts all readings without a result to a random node, and often to a second
 * one a moment later. It takes the first result of a reading as final, whichever request has it.
 */
final class OverlappingGateway {
  private static final long NS_PER_MS = 1_000_000;
  private static final long INTERVAL_NS = 400 * NS_PER_MS;
  private static final long MAX_SECOND_REQUEST_DELAY_NS = 30 * NS_PER_MS;
  private static final long REQUEST_TIMEOUT_NS = 600 * NS_PER_MS;

  /** An older reading is sent as backfill. */
  private static final long MAX_CURRENT_AGE_MS = 2_000;

  /** The backlog goes in every so many rounds. */
  private static final int BACKFILL_ROUND_COUNT = 3;

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final Set<Reading> pendingReadings = new LinkedHashSet<>();
  private long resultCount;

  OverlappingGateway(SimulatedCluster cluster) {
    this.cluster = cluster;
    world = cluster.getWorld();
    random = world.getRandom().split();
    world.schedule(0, this::sendRound);
  }

  /** Sends a new reading, or resends one, until it has a result. */
  void addReading(Reading reading) {
    pendingReadings.add(reading);
  }

  Optional<Reading> findPendingReading() {
    return pendingReadings.stream().findFirst();
  }

  long getResultCount() {
    return resultCount;
  }

  private long getNowMs() {
    return SimulatedWorld.convertToWallClockMs(world.getTimeNs());
  }

  private void sendRound() {
    world.schedule(random.nextLong(INTERVAL_NS / 2, INTERVAL_NS), this::sendRound);
    boolean sendsBackfill = random.nextInt(BACKFILL_ROUND_COUNT) == 0;
    sendRequests(sendsBackfill);
    if (random.nextBoolean()) {
      world.schedule(
          random.nextLong(MAX_SECOND_REQUEST_DELAY_NS), () -> sendRequests(sendsBackfill));
    }
  }

  private void sendRequests(boolean sendsBackfill) {
    List<SimulatedNode> nodes =
        cluster.listNodes().stream().filter(SimulatedNode::isReady).toList();
    if (!nodes.isEmpty()) {
      SimulatedNode node = nodes.get(random.nextInt(nodes.size()));
      sendRequest(node, false);
      if (sendsBackfill) {
        sendRequest(node, true);
      }
    }
  }

  private void sendRequest(SimulatedNode node, boolean backfill) {
    long nowMs = getNowMs();
    List<Reading> readings =
        pendingReadings.stream()
            .filter(reading -> reading.firstSendMs < nowMs - MAX_CURRENT_AGE_MS == backfill)
            .toList();
    if (readings.isEmpty()) {
      return;
    }
    EventBuffer events = new EventBuffer(3);
    for (Reading reading : readings) {
      reading.firstSendMs = Math.min(reading.firstSendMs, nowMs);
      reading.sentAsBackfill |= backfill;
      long[] fields = {reading.powerW, ActorSchema.NULL, ActorSchema.NULL};
      events.addEvent(reading.meter.id, 0, reading.sequence, reading.timestampMs, fields, 0);
    }
    IngestRequest request = new IngestRequest(0, events, "", backfill, null, REQUEST_TIMEOUT_NS);
    node.getLoop()
        .execute(() ->
            node.getNode()
                .getIngestRouter()
                .submit(request, reply -> recordReply(readings, reply)));
  }

  private void recordReply(List<Reading> readings, IngestReply reply) {
    for (int index = 0; index < readings.size(); index++) {
      Reading reading = readings.get(index);
      if (!reply.getResult(index).isRetryable()) {
        resultCount++;
        pendingReadings.remove(reading);
        reading.meter.recordResult(reading, reply.getResult(index), getNowMs());
      }
    }
  }
}
