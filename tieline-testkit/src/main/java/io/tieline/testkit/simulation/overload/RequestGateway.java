package io.tieline.testkit.simulation.overload;

import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.FeedToken;
import io.tieline.protocol.ingest.IngestReply;
import io.tieline.protocol.ingest.IngestRequest;
import io.tieline.protocol.ingest.IngestRouter;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.overload.SteadyMeter.Reading;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP gateway. Each request has all unacknowledged readings. It goes to the same node as the
 * last one, unless that node's reply is late.
 */
final class RequestGateway implements Consumer<Reading> {
  private static final long INTERVAL_NS = 200_000_000;
  private static final long TIMEOUT_NS = 1_200_000_000;

  /** The router of a node's HTTP layer. */
  record NodeRouter(SimulatedLoop loop, IngestRouter router) {}

  private final SimulatedWorld world;
  private final List<NodeRouter> nodes;
  private final String feed;
  private final long demotionAgeNs;
  private final List<Reading> pendingReadings = new ArrayList<>();
  private @Nullable FeedToken token;
  private long tokenRequestNs = Long.MIN_VALUE;
  private long lastRequestNs = Long.MIN_VALUE;
  private long nextBackfillNs;
  private int nodeIndex;

  /** A reading becomes backfill once it has been unacknowledged for {@code demotionAgeNs}. */
  RequestGateway(SimulatedWorld world, List<NodeRouter> nodes, String feed, long demotionAgeNs) {
    this.world = world;
    this.nodes = nodes;
    this.feed = feed;
    this.demotionAgeNs = demotionAgeNs;
    nodeIndex = world.getRandom().nextInt(nodes.size());
    sendRequests();
  }

  @Override
  public void accept(Reading reading) {
    pendingReadings.add(reading);
  }

  private void sendRequests() {
    long nowNs = world.getTimeNs();
    world.schedule(INTERVAL_NS, this::sendRequests);
    if (tokenRequestNs != lastRequestNs) {
      if (token == null) {
        return;
      }
      nodeIndex = world.getRandom().nextInt(nodes.size());
    }
    lastRequestNs = nowNs;
    pendingReadings.forEach(reading -> reading.demoted |= nowNs - reading.timeNs >= demotionAgeNs);
    sendRequest(false);
    if (nowNs >= nextBackfillNs && pendingReadings.stream().anyMatch(reading -> reading.demoted)) {
      nextBackfillNs = nowNs + TIMEOUT_NS;
      sendRequest(true);
    }
  }

  private void sendRequest(boolean backfill) {
    List<Reading> readings =
        pendingReadings.stream().filter(reading -> reading.demoted == backfill).toList();
    EventBuffer events = new EventBuffer(3);
    readings.forEach(reading -> reading.addTo(events, 0));
    IngestRequest request = new IngestRequest(0, events, feed, backfill, token, TIMEOUT_NS);
    long requestNs = world.getTimeNs();
    NodeRouter node = nodes.get(nodeIndex);
    node.loop()
        .execute(
            () -> node.router().submit(request, reply -> recordReply(readings, reply, requestNs)));
  }

  private void recordReply(List<Reading> readings, IngestReply reply, long requestNs) {
    for (int index = 0; index < readings.size(); index++) {
      if (!reply.getResult(index).isRetryable()) {
        pendingReadings.remove(readings.get(index));
      }
    }
    if (reply.feedToken() != null && requestNs > tokenRequestNs) {
      token = reply.feedToken();
      tokenRequestNs = requestNs;
    }
  }
}
