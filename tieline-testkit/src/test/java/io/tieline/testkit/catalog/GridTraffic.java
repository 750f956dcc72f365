package io.tieline.testkit.catalog;

import static io.tieline.testkit.catalog.GridFixture.HOME;
import static io.tieline.testkit.catalog.GridFixture.MS;
import static io.tieline.testkit.catalog.GridFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorSchema;
import io.tieline.api.ViewDefinition;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.IngestStream;
import io.tieline.protocol.link.ViewSnapshot;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.protocol.link.ViewSubscription;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import java.util.List;

/** Writes readings without pause, and records the slowest acknowledgement and any stale region. */
final class GridTraffic {
  private static final long INTERVAL_NS = 100 * MS;

  private final GridFixture grid;
  private final SimulatedClient client;
  private final IngestStream stream;
  private final List<ViewSubscription> regions;
  private List<String> meterIds;
  private long sentCount;
  private long acknowledgedCount;
  private long maxAcknowledgementNs;
  private int staleReadCount;

  /** Starts to send one reading every 100 ms for each element of {@code meterIds}. */
  GridTraffic(GridFixture grid, List<String> meterIds) {
    this.grid = grid;
    this.meterIds = meterIds;
    client = grid.cluster.addClient(HOME);
    grid.cluster.waitUntil(
        "the client has a map", SECOND, () -> client.getDirectory().getMap() != null);
    stream =
        client
            .getIngestRouter()
            .openStream(
                GridFixture.METER_TYPE,
                "",
                false,
                (sendTimeNs, result) -> {
                  assertThat(result.isAcknowledged())
                      .as("%s is an acknowledgement", result)
                      .isTrue();
                  acknowledgedCount++;
                  maxAcknowledgementNs =
                      Math.max(maxAcknowledgementNs, grid.world.getTimeNs() - sendTimeNs);
                });
    regions =
        grid.graph.views().stream()
            .map(ViewDefinition::address)
            .filter(address -> address.type().equals("region"))
            .map(address -> client.getLinkClient().subscribe(address, subscription -> {}))
            .toList();
    sendReadings();
    grid.world.runFor(2 * SECOND);
    maxAcknowledgementNs = 0;
    staleReadCount = 0;
  }

  long getMaxAcknowledgementNs() {
    return maxAcknowledgementNs;
  }

  int getStaleReadCount() {
    return staleReadCount;
  }

  /** Stops, and checks that the regions count every reading exactly once. */
  void stopAndCheckCounts() {
    meterIds = List.of();
    grid.cluster.waitUntil(
        "every reading is acknowledged", 10 * SECOND, () -> acknowledgedCount == sentCount);
    grid.world.runFor(2 * SECOND);
    assertThat(
            regions.stream()
                .map(ViewSubscription::getSnapshot)
                .mapToLong(view -> view == null ? 0 : view.getField("reading_count"))
                .sum())
        .isEqualTo(sentCount);
  }

  private void sendReadings() {
    SimulatedLoop loop = client.getLoop();
    EventBuffer events = new EventBuffer(3);
    long[] fields = {100, ActorSchema.NULL, ActorSchema.NULL};
    for (String id : meterIds) {
      events.addEvent(id, 0, ++sentCount, loop.getWallClockMs(), fields, grid.world.getTimeNs());
    }
    assertThat(stream.offer(events, 0)).isEqualTo(meterIds.size());
    for (ViewSubscription region : regions) {
      ViewSnapshot view = region.getSnapshot();
      staleReadCount +=
          view == null
                  || view.getFreshness(loop.getNowNs(), loop.getWallClockMs()).status()
                      == ViewStatus.STALE
              ? 1
              : 0;
    }
    grid.world.schedule(INTERVAL_NS, this::sendReadings);
  }
}
