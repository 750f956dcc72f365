package io.tieline.testkit.simulation.events;

import static io.tieline.api.ActorSchema.NULL;

import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.FeedToken;
import io.tieline.protocol.ingest.IngestReply;
import io.tieline.protocol.ingest.IngestRequest;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A feed that delivers its readings in order, one request at a time, and resends until each is
 * saved.
 */
public final class QueuedGateway {
  private static final long NS_PER_MS = 1_000_000;
  private static final long PERIOD_MS = 100;

  /** Each value may be absent. */
  public record Values(long powerW, long voltageMv, long energyWh) {
    public static final Values SUPPLY = new Values(1_000, 230_000, NULL);
    public static final Values LAST_GASP = new Values(0, 0, NULL);
  }

  private record Reading(String meter, long sequence, long unixMs, Values values) {}

  /** While it is true, the gateway sends no request. */
  public boolean paused;

  /** While it is true, the gateway delivers its readings, but states that it is behind. */
  public boolean behind;

  public boolean sendsMeasuredTimes;

  private final SimulatedCluster cluster;
  private final SimulatedClient client;
  private final String feed;
  private final Map<String, Long> sequences = new HashMap<>();
  private final List<Reading> queue = new ArrayList<>();
  private @Nullable FeedToken token;

  public QueuedGateway(SimulatedCluster cluster, String site, String feed) {
    this.cluster = cluster;
    this.feed = feed;
    client = cluster.addClient(site);
    cluster.waitUntil("the map", 10_000 * NS_PER_MS, () -> client.getDirectory().getMap() != null);
    sendRequest();
  }

  public void addReading(String meter, long unixMs, Values values) {
    queue.add(new Reading(meter, sequences.merge(meter, 1L, Long::sum), unixMs, values));
  }

  private void sendRequest() {
    if (paused) {
      scheduleRequest();
      return;
    }
    List<Reading> readings = List.copyOf(queue);
    queue.clear();
    EventBuffer events = new EventBuffer(3);
    for (Reading reading : readings) {
      long[] fields = {
        reading.values().powerW(), reading.values().voltageMv(), reading.values().energyWh()
      };
      events.addEvent(
          reading.meter(),
          0,
          reading.sequence(),
          reading.unixMs(),
          sendsMeasuredTimes ? reading.unixMs() : NULL,
          fields,
          0);
    }
    client
        .getIngestRouter()
        .submit(
            new IngestRequest(0, events, feed, false, token, 5_000 * NS_PER_MS),
            reply -> finishRequest(readings, reply));
  }

  private void finishRequest(List<Reading> readings, IngestReply reply) {
    List<Reading> unsaved = new ArrayList<>();
    for (int index = 0; index < readings.size(); index++) {
      if (reply.getResult(index).isRetryable()) {
        unsaved.add(readings.get(index));
      }
    }
    queue.addAll(0, unsaved);
    token = behind ? token : reply.feedToken();
    scheduleRequest();
  }

  private void scheduleRequest() {
    cluster.getWorld().schedule(PERIOD_MS * NS_PER_MS, this::sendRequest);
  }
}
