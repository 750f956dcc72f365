package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.store.file.SegmentFiles;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.simulation.oracle.ReadBackChecker;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each job of a node's search thread takes time, as on a slow disk. */
final class SlowSearchTest {
  private static final int SEGMENT_COUNT = 4;

  private static MoveFixture createFixture(int meterCount, long searchLatencyMs) {
    MoveFixture fixture = new MoveFixture(meterCount);
    for (int count = 0; count < SEGMENT_COUNT; count++) {
      fixture.grid.listMovingMeterIds().forEach(fixture.ledger::sendCurrentReading);
      fixture.runForSeconds(9);
    }
    fixture
        .cluster
        .listNodes("a")
        .forEach(
            node -> node.getDisk().setSearchLatency(searchLatencyMs * MS, searchLatencyMs * MS));
    return fixture;
  }

  @Test
  void listingsThatTogetherExceedTheirTimeoutEndAndDelayNoLookup() {
    MoveFixture fixture = createFixture(60, 20);
    long[] resendDurationNs = {Long.MAX_VALUE};
    List<Integer> readingCounts = new ArrayList<>();
    fixture.world.schedule(
        500 * MS,
        () -> {
          long startNs = fixture.world.getTimeNs();
          fixture.ledger.resendReadings("M0");
          pollResults(fixture, () -> resendDurationNs[0] = fixture.world.getTimeNs() - startNs);
        });

    ReadBackChecker.readMeters(
        fixture.cluster,
        fixture.grid.listMovingMeterIds(),
        (_, page) -> readingCounts.add(page.readings().size()));

    assertThat(readingCounts).hasSize(60).containsOnly(SEGMENT_COUNT);
    assertThat(resendDurationNs[0]).isLessThan(500 * MS);
  }

  @Test
  void aLookupOfManyStepsWaitsForASlowLoopOnlyOnce() {
    MoveFixture fixture = createFixture(300, 0);
    SimulatedNode owner = requireNonNull(fixture.cluster.findOwner(fixture.locateMeter("M0")));
    long searchCount = owner.getDisk().getSearchCount();

    fixture.grid.listMovingMeterIds().forEach(fixture.ledger::resendReadings);
    fixture.ledger.waitForResults();

    // The 1,200 readings fit in one look-up. Each job ends with a task on the loop.
    assertThat(owner.getDisk().getSearchCount() - searchCount).isEqualTo(1);
  }

  private static void pollResults(MoveFixture fixture, Runnable listener) {
    if (fixture.ledger.hasAllResults()) {
      listener.run();
    } else {
      fixture.world.schedule(10 * MS, () -> pollResults(fixture, listener));
    }
  }

  @Test
  void aMoveDoesNotWaitForQueuedSearches() {
    MoveFixture fixture = createFixture(1, 20);
    for (SimulatedNode node : fixture.cluster.listNodes("a")) {
      SegmentFiles files = node.getNode().getPartitionHost().getHistoryService().getFiles();
      for (int count = 0; count < 500; count++) {
        files.runSearch(_ -> {}, _ -> {});
      }
    }
    long startNs = fixture.world.getTimeNs();

    fixture.moveMeters(2);

    assertThat(fixture.world.getTimeNs() - startNs).isLessThan(3_000 * MS);
    fixture.ledger.checkMeters(Long.MAX_VALUE);
  }

  @Test
  void aMoveEndsAlthoughItsPrefetchOutlastsARequest() {
    MoveFixture fixture = createFixture(1, 800);

    fixture.moveMeters(2);

    fixture.cluster.listNodes().forEach(node -> node.getDisk().setSearchLatency(0, 0));
    fixture.ledger.checkMeters(Long.MAX_VALUE);
  }
}
