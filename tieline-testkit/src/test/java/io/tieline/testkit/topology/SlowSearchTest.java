package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorSchema;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.IngestReply;
import io.tieline.protocol.ingest.IngestRequest;
import io.tieline.store.file.SegmentFiles;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.simulation.oracle.ReadBackChecker;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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

  @Test
  void aResendGetsTheDuplicateThatItsTimedOutRequestHasFound() {
    MoveFixture fixture = new MoveFixture(1);
    long timestampMs = SimulatedWorld.convertToWallClockMs(fixture.world.getTimeNs());
    assertThat(postReading(fixture, timestampMs, 100)).isEqualTo(EventResult.SAVED);
    fixture.runForSeconds(20);
    fixture.ledger.sendCurrentReading("M0");
    fixture.runForSeconds(20);
    fixture
        .cluster
        .listNodes("a")
        .forEach(node -> node.getDisk().setSearchLatency(900 * MS, 900 * MS));

    assertThat(postReading(fixture, timestampMs, 100).isRetryable()).isTrue();
    fixture.runForSeconds(1);

    assertThat(postReading(fixture, timestampMs, 100)).isEqualTo(EventResult.DUPLICATE);
    assertThat(postReading(fixture, timestampMs, 101).isRetryable()).as("another value").isTrue();
    fixture.runForSeconds(10);
    assertThat(postReading(fixture, timestampMs, 100).isRetryable()).as("expired entry").isTrue();
  }

  /** Sends M0's sequence 1 in a request with a timeout of 600 ms. */
  private static EventResult postReading(MoveFixture fixture, long timestampMs, long powerW) {
    EventBuffer events = new EventBuffer(3);
    long[] fields = {powerW, ActorSchema.NULL, ActorSchema.NULL};
    events.addEvent("M0", 0, 1, timestampMs, fields, 0);
    IngestRequest request = new IngestRequest(0, events, "", true, null, 600 * MS);
    CompletableFuture<IngestReply> reply = new CompletableFuture<>();
    SimulatedNode node = fixture.cluster.getNode("a-1");
    node.getLoop().execute(() -> node.getNode().getIngestRouter().submit(request, reply::complete));
    return fixture.cluster.waitForResult(reply).getResult(0);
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
