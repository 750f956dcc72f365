package io.tieline.testkit.simulation.storage;

import io.tieline.api.ActorSchema;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.IngestStream;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Sends the readings of one site's meters, with outages that fill the event log. */
public final class OutageGateway {
  private static final int FIELD_COUNT = 3;
  private static final long MAP_TIMEOUT_NS = 5_000_000_000L;

  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final SimulatedClient client;
  private final IngestStream stream;
  private final List<String> meterIds;
  private final long intervalNs;
  private final double outageProbability;
  private final List<Long> acknowledgementsUnixMs = new ArrayList<>();
  private long sequence;

  /** Starts to send. The rate and the share of outages are drawn, so that sites are uneven. */
  public OutageGateway(SimulatedCluster cluster, String site, List<String> meterIds) {
    this.meterIds = meterIds;
    world = cluster.getWorld();
    random = world.getRandom().split();
    intervalNs = random.nextLong(200_000_000, 600_000_000);
    outageProbability = random.nextBoolean() ? 0.5 : 0.01;
    client = cluster.addClient(site);
    cluster.waitUntil(
        "the gateway has a map", MAP_TIMEOUT_NS, () -> client.getDirectory().getMap() != null);
    stream = client.getIngestRouter().openStream(0, "", false, (_, result) -> recordResult(result));
    sendReadings();
  }

  private void recordResult(EventResult result) {
    if (result == EventResult.SAVED || result == EventResult.DUPLICATE) {
      acknowledgementsUnixMs.add(SimulatedWorld.convertToWallClockMs(world.getTimeNs()));
    }
  }

  private void sendReadings() {
    world.schedule(intervalNs, this::sendReadings);
    sequence++;
    EventBuffer events = new EventBuffer(FIELD_COUNT);
    for (String id : meterIds) {
      long[] fields =
          random.nextDouble() < outageProbability
              ? new long[] {0, 0, ActorSchema.NULL}
              : new long[] {random.nextInt(3_000), random.nextInt(225_000, 235_000), sequence};
      events.addEvent(id, 0, sequence, client.getLoop().getWallClockMs(), fields, 0);
    }
    stream.offer(events, 0);
  }

  long countAcknowledgedReadings(long beforeUnixMs) {
    return acknowledgementsUnixMs.stream().filter(unixMs -> unixMs < beforeUnixMs).count();
  }
}
