package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorSchema;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.IngestStream;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Meters send the backlog of an outage, and change their owner in the middle of it. */
final class BacklogLookupTest {
  private static final int METER_COUNT = 4;
  private static final int BACKLOG_COUNT = 20;

  private final MoveFixture fixture = new MoveFixture(METER_COUNT);
  private final List<EventResult> results = new ArrayList<>();
  private final long startMs =
      SimulatedWorld.convertToWallClockMs(fixture.world.getTimeNs()) - 2_000L * BACKLOG_COUNT;
  private final IngestStream stream;

  BacklogLookupTest() {
    SimulatedClient client = fixture.cluster.addClient("c");
    fixture.cluster.waitUntil("a map", 5_000 * MS, () -> client.getDirectory().getMap() != null);
    stream =
        client
            .getIngestRouter()
            .openStream(0, "gateway", false, (_, result) -> results.add(result));
  }

  private void startBacklog(int silenceS) {
    saveReadings(0);
    fixture.runForSeconds(silenceS);
    saveReadings(BACKLOG_COUNT + 1);
    saveReadings(1);
  }

  @Test
  void aNewOwnerNeedsNoLookup() {
    startBacklog(7);
    int partitionId = fixture.locateMeter("M0");
    Objects.requireNonNull(fixture.cluster.findOwner(partitionId)).losePower();
    fixture.runForSeconds(2);

    saveBacklogWithoutLookup();
  }

  @Test
  void aMovedMeterWaitsForNoImport() {
    // The first reading is then too old to move with the state.
    startBacklog(42);
    fixture.grid.limitImportSteps(0);
    fixture.moveMeters(4);
    fixture.runForSeconds(1);
    assertThat(fixture.getHistory(fixture.locateMeter("M0")).countImportingSources())
        .isEqualTo(METER_COUNT);

    saveBacklogWithoutLookup();
  }

  @Test
  void aResendOfARecentBacklogNeedsNoLookup() {
    startBacklog(0);
    for (int cycle = 2; cycle < BACKLOG_COUNT - 1; cycle++) {
      saveReadings(cycle);
    }
    long searchCount = countSearches();

    for (int cycle = 1; cycle < BACKLOG_COUNT - 1; cycle++) {
      assertThat(sendReadings(cycle)).containsOnly(EventResult.DUPLICATE);
    }
    assertThat(sendReadings(BACKLOG_COUNT + 1)).containsOnly(EventResult.DUPLICATE);

    assertThat(countSearches()).isEqualTo(searchCount);
  }

  private void saveBacklogWithoutLookup() {
    long searchCount = countSearches();
    for (int cycle = 2; cycle <= BACKLOG_COUNT; cycle++) {
      saveReadings(cycle);
    }
    assertThat(countSearches()).isEqualTo(searchCount);
  }

  private long countSearches() {
    return fixture.cluster.listNodes().stream()
        .mapToLong(node -> node.getDisk().getSearchCount())
        .sum();
  }

  private void saveReadings(int cycle) {
    assertThat(sendReadings(cycle)).containsOnly(EventResult.SAVED);
  }

  /** Every second meter has no sequences. */
  private List<EventResult> sendReadings(int cycle) {
    EventBuffer events = new EventBuffer(3);
    long[] fields = {1, ActorSchema.NULL, ActorSchema.NULL};
    for (int meter = 0; meter < METER_COUNT; meter++) {
      long sequence = meter % 2 == 0 ? 100 + cycle : ActorSchema.NULL;
      events.addEvent("M" + meter, 0, sequence, startMs + 2_000L * cycle, fields, meter);
    }
    results.clear();
    assertThat(stream.offer(events, 0)).isEqualTo(METER_COUNT);
    fixture.cluster.waitUntil("all results", 1_000 * MS, () -> results.size() == METER_COUNT);
    return results;
  }
}
