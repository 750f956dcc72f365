package io.tieline.testkit.simulation.outages;

import io.tieline.api.ActorSchema;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.FeedToken;
import io.tieline.protocol.ingest.IngestReply;
import io.tieline.protocol.ingest.IngestRequest;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.simulation.oracle.Violation;
import io.tieline.testkit.simulation.outages.SuppliedMeter.Reading;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An HTTP feed that sends the readings which arrived while it was stopped as backfill. */
final class BufferingGateway {
  private static final long INTERVAL_NS = 120_000_000;
  private static final long REQUEST_TIMEOUT_NS = 1_000_000_000;

  private final SimulatedWorld world;
  private final SimulatedNode node;
  private final Set<Reading> currentReadings = new LinkedHashSet<>();
  private final Set<Reading> backlog = new LinkedHashSet<>();
  private String feed = "gateway";
  private @Nullable FeedToken token;
  private boolean awaitsFirstToken;
  private boolean isRunning = true;

  BufferingGateway(SimulatedWorld world, SimulatedNode node) {
    this.world = world;
    this.node = node;
    world.schedule(0, this::sendRound);
  }

  String getFeed() {
    return feed;
  }

  void addReading(Reading reading, boolean backfill) {
    (backfill || !isRunning ? backlog : currentReadings).add(reading);
  }

  boolean hasBacklog() {
    return !backlog.isEmpty();
  }

  void stop() {
    isRunning = false;
    backlog.addAll(currentReadings);
    currentReadings.clear();
  }

  void resume() {
    isRunning = true;
  }

  /** Starts a new instance. The former one must have no request in flight. */
  void restart(String newFeed) {
    feed = newFeed;
    token = null;
    resume();
  }

  private void sendRound() {
    world.schedule(INTERVAL_NS, this::sendRound);
    if (isRunning && !awaitsFirstToken) {
      awaitsFirstToken = token == null;
      sendRequest(currentReadings, false);
      if (token != null && hasBacklog()) {
        sendRequest(backlog, true);
      }
    }
  }

  private void sendRequest(Set<Reading> pendingReadings, boolean backfill) {
    List<Reading> readings = List.copyOf(pendingReadings);
    EventBuffer events = new EventBuffer(3);
    for (Reading reading : readings) {
      reading.meter().recordSend(reading);
      events.addEvent(
          reading.meter().id,
          0,
          reading.sequence(),
          reading.timestampMs(),
          reading.meter().sendsMeasuredTimes ? reading.trueUnixMs() : ActorSchema.NULL,
          reading.listFields(),
          0);
    }
    IngestRequest request = new IngestRequest(0, events, feed, backfill, token, REQUEST_TIMEOUT_NS);
    node.getLoop()
        .execute(() ->
            node.getNode()
                .getIngestRouter()
                .submit(request, reply -> recordReply(readings, backfill, reply)));
  }

  private void recordReply(List<Reading> readings, boolean backfill, IngestReply reply) {
    if (!backfill) {
      awaitsFirstToken = false;
      token = reply.feedToken() == null ? token : reply.feedToken();
    }
    for (int index = 0; index < readings.size(); index++) {
      Reading reading = readings.get(index);
      EventResult result = reply.getResult(index);
      if (result.isAcknowledged()) {
        currentReadings.remove(reading);
        backlog.remove(reading);
        reading.meter().recordAcknowledgement(reading, backfill);
      } else if (!result.isRetryable()) {
        throw new Violation("REJECTED_READING", result + " for " + reading);
      }
    }
  }
}
