package io.tieline.testkit.work;

import static io.tieline.api.ActorSchema.NULL;
import static io.tieline.protocol.ingest.EventResult.DUPLICATE;
import static io.tieline.testkit.work.AgedPartition.FIRST_SEQUENCE;
import static io.tieline.testkit.work.AgedPartition.SECOND_NS;
import static io.tieline.testkit.work.AgedPartition.UNSET_CLOCK_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.store.Segment;
import io.tieline.testkit.issue.KnownIssue;
import io.tieline.testkit.runtime.SimulatedDisk;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * A meter that reboots with an unset clock searches only the segments that can have its reading.
 */
class RebootLookupTest {
  private static final int METER_COUNT = 100;
  private static final int ROWS_PER_SEGMENT = 2;
  private static final int MAX_RETAINED_EVENT_COUNT = 2_000_000;

  private static void saveReadings(AgedPartition partition, long sequence, long timestampMs) {
    assertThat(partition.sendReadings(METER_COUNT - 1, sequence, timestampMs))
        .allMatch(EventResult::isSaved);
  }

  private static void resendReadings(AgedPartition partition, long sequence, long timestampMs) {
    assertThat(partition.sendReadings(METER_COUNT - 1, sequence, timestampMs))
        .containsExactly(DUPLICATE);
  }

  @Test
  void aMassRebootReadsOnlyTheNewestSegmentsOnce() {
    AgedPartition partition =
        new AgedPartition(new SimulatedWorld(1), METER_COUNT, 1, List.of())
            .storeReadings(ROWS_PER_SEGMENT);
    partition.sendCurrentReadings();

    long byteCount =
        partition.measureSearchedBytes(() -> saveReadings(partition, 1, UNSET_CLOCK_MS));

    assertThat(byteCount).isLessThan(partition.countStoredBytes(Segment.Kind.ROWS) / 40);
    long searchCount = partition.getOwner().getDisk().getSearchCount();
    for (int sequence = 2; sequence < 10; sequence++) {
      partition.world.runFor(2 * SECOND_NS);
      saveReadings(partition, sequence, UNSET_CLOCK_MS + sequence * 2_000L);
    }
    assertThat(partition.getOwner().getDisk().getSearchCount()).isEqualTo(searchCount);
    // The search has skipped this reading, whose sequence is in the gap that it found.
    resendReadings(partition, FIRST_SEQUENCE + 9, partition.getTimestampMs(9, ROWS_PER_SEGMENT));
    resendReadings(partition, 1, UNSET_CLOCK_MS);
  }

  /** Returns the searches for the readings that follow the first one after a reboot. */
  private static long countSearchesAfterExpiredRun(boolean hadUnsetClock) {
    AgedPartition partition = new AgedPartition(new SimulatedWorld(1), METER_COUNT, 1, List.of());
    long startMs = hadUnsetClock ? UNSET_CLOCK_MS : partition.grid.getNowMs() - 100_000;
    for (int sequence = 1; sequence <= 20; sequence++) {
      saveReadings(partition, sequence, startMs + sequence * 2_000L);
    }
    ClusterMap map = partition.cluster.getNewestMap("a");
    partition.cluster.waitForResult(
        partition
            .cluster
            .createAdminClient("a")
            .changeSettings(map, map.getSites().getFirst(), Map.of("retention_ms", "100")));
    partition.world.runFor(5 * SECOND_NS);
    partition.waitUntil("the expiry", () -> partition.getCatalog().expiredBeforeMs() > 0);
    saveReadings(partition, 1, UNSET_CLOCK_MS);
    long initialCount = partition.getOwner().getDisk().getSearchCount();
    for (int sequence = 2; sequence < 10; sequence++) {
      saveReadings(partition, sequence, UNSET_CLOCK_MS + sequence * 2_001L);
    }
    return partition.getOwner().getDisk().getSearchCount() - initialCount;
  }

  @Test
  void aFirstRebootNeedsOneLookupAfterReadingsHaveExpired() {
    assertThat(countSearchesAfterExpiredRun(false)).isZero();
  }

  @Test
  void aSecondRebootNeedsOneLookupAfterTheFirstRunHasExpired() {
    long searchCount = countSearchesAfterExpiredRun(true);
    KnownIssue.expectFailure("searches", () -> assertThat(searchCount).as("searches").isZero());
  }

  @Test
  void aLookupThatRetainsTooManyLaterEventsIsAbandoned() {
    SimulatedWorld world = new SimulatedWorld(1);
    world.replaceConstant(MAX_RETAINED_EVENT_COUNT, 5 * METER_COUNT);
    AgedPartition partition = new AgedPartition(world, METER_COUNT, 1, List.of());
    partition.sendCurrentReadings();
    SimulatedDisk disk = partition.getOwner().getDisk();
    disk.setSearchLatency(SECOND_NS, SECOND_NS);
    EventBuffer events = new EventBuffer(3);
    events.addEvent("M0", 0, 1, UNSET_CLOCK_MS, new long[] {1, 230_000, NULL}, 0);
    SimulatedClient client = partition.cluster.addClient("a");
    partition.waitUntil("the client has a map", () -> client.getDirectory().getMap() != null);
    List<EventResult> results = new ArrayList<>();
    long searchCount = disk.getSearchCount();
    client
        .getIngestRouter()
        .openStream(0, "", false, (_, result) -> results.add(result))
        .offer(events, 0);
    partition.waitUntil("the look-up has started", () -> disk.getSearchCount() > searchCount);
    disk.setSearchLatency(0, 0);

    for (int round = 0; round < 7; round++) {
      partition.sendCurrentReadings();
    }

    partition.waitUntil("the reading has a result", () -> !results.isEmpty());
    assertThat(results).singleElement().matches(EventResult::isSaved);
    assertThat(disk.getSearchCount() - searchCount).as("the look-ups").isEqualTo(2);
  }

  /** Without sequences, no search of the newest segments can hide a segment that was skipped. */
  @Test
  void readingsOfAnUnsetClockStayDuplicatesAfterARestartAndMoves() {
    AgedPartition partition =
        new AgedPartition(new SimulatedWorld(1), METER_COUNT, 1, List.of("b"));
    saveReadings(partition, NULL, UNSET_CLOCK_MS);
    partition.world.runFor(SECOND_NS);
    saveReadings(partition, NULL, partition.grid.getNowMs());
    partition.world.runFor(60 * SECOND_NS);
    resendReadings(partition, NULL, UNSET_CLOCK_MS);

    SimulatedNode owner = partition.getOwner();
    owner.kill();
    owner.start();
    resendReadings(partition, NULL, UNSET_CLOCK_MS);

    for (String site : List.of("b", "a")) {
      partition.grid.placeTransformer("T0", "S" + site, site);
      partition.grid.applyTopology();
      partition.waitForImports();
      partition.world.runFor(10 * SECOND_NS);
      resendReadings(partition, NULL, UNSET_CLOCK_MS);
    }
  }
}
