package io.tieline.testkit.query;

import static io.tieline.api.ActorSchema.NULL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tieline.engine.catalog.placement.PlacementLimits;
import io.tieline.engine.timeline.Report;
import io.tieline.protocol.event.RecordedEvent;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.IngestReply;
import io.tieline.protocol.ingest.IngestRequest;
import io.tieline.protocol.ingest.IngestRouter;
import io.tieline.testkit.issue.KnownIssue;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.simulation.events.OutageGrid;
import io.tieline.testkit.simulation.events.QueuedGateway;
import io.tieline.testkit.simulation.events.QueuedGateway.Values;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A transition is captured when its reading is applied, and dated by that reading. */
class CapturedTransitionTest {
  private static final Values OVERLOAD = new Values(3 * OutageGrid.RATING_VA, 230_000, NULL);

  @Test
  void aShortOutageOfManyMetersIsLoggedInFull() {
    List<String> meters = IntStream.range(0, 3_000).mapToObj(index -> "N" + index).toList();
    OutageFixture fixture =
        new OutageFixture(
            List.of("a"),
            PlacementLimits.DEFAULT,
            grid -> meters.forEach(meter -> grid.placeMeter(meter, "T3")));
    for (Values values : List.of(Values.SUPPLY, Values.LAST_GASP, Values.SUPPLY)) {
      meters.forEach(meter -> fixture.sendReading(meter, values));
      fixture.grid.runForMs(10);
    }
    fixture.grid.runForMs(2_000);

    Report report = fixture.grid.computeReport("");
    assertThat(List.of(report.sustainedCount, report.sustainedMs, report.unknownSourceMs))
        .containsExactly(3_000L, 30_000L, 0L);
    assertThat(fixture.listOutageEvents("transformer/T3")).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void delayedReadingsOfSlowMetersKeepTheirTimes(boolean sendsMeasuredTimes) {
    List<String> meters = List.of("N1", "N2");
    OutageFixture fixture =
        new OutageFixture(
            List.of("a"),
            PlacementLimits.DEFAULT,
            grid ->
                meters.forEach(meter -> {
                  grid.placeMeter(meter, "T3");
                  grid.setReportIntervalS(meter, 900);
                }));
    fixture.gateway.sendsMeasuredTimes = sendsMeasuredTimes;
    long startMs = fixture.grid.getNowMs() - 720_000;
    for (String meter : meters) {
      fixture.gateway.addReading(meter, startMs - 120_000, Values.SUPPLY);
      fixture.gateway.addReading(meter, startMs, Values.LAST_GASP);
      fixture.gateway.addReading(meter, startMs + 600_000, Values.SUPPLY);
    }
    fixture.grid.runForMs(1_000);

    for (String actor : List.of("meter/N1", "meter/N2", "transformer/T3")) {
      assertThat(fixture.listOutageEvents(actor))
          .as(actor)
          .map(RecordedEvent::unixMs)
          .containsExactly(startMs, startMs + 600_000);
    }
  }

  @Test
  void aNewOwnerLogsTheCapturesOfTheFormerOne() {
    OutageFixture fixture = new OutageFixture();
    fixture.sendLastGasp("M11");
    fixture.restoreSupply("M11");
    var captures = fixture.getOwnerRecording("T1").getCaptures();
    while (captures.isEmpty() && fixture.grid.getNowMs() % 100_000 < 20_000) {
      fixture.cluster.getWorld().runFor(100_000);
    }
    assertThat(captures.getCount()).isEqualTo(2);
    fixture.grid.getOwner("T1").kill();
    fixture.grid.runForMs(4_000);

    assertThat(fixture.listOutageEvents("meter/M11")).hasSize(2);
  }

  @Test
  void aFullQueueLogsAGap() {
    OutageFixture fixture = new OutageFixture();
    fixture.getOwnerRecording("T2").getCaptures().setMaxBytes(1);
    OutageFixture.listMeters(2).forEach(fixture::sendLastGasp);
    fixture.restoreSupply("M23");
    fixture.grid.runForMs(1_000);

    assertThat(fixture.grid.listEvents("", "recording_gap")).hasSize(1);
    assertThat(fixture.grid.listEvents("", "outage_start"))
        .map(RecordedEvent::view)
        .containsExactlyInAnyOrder("meter/M20", "meter/M21", "meter/M22", "transformer/T2");
  }

  @Test
  void anOverloadBetweenTwoScansIsLogged() {
    OutageFixture fixture = new OutageFixture();
    for (int round = 0; round < 10; round++) {
      fixture.valuesByMeter.remove("M10");
      fixture.sendReading("M10", OVERLOAD);
      fixture.sendReading("M11", new Values(-OVERLOAD.powerW(), 230_000, NULL));
      fixture.grid.runForMs(150);
      fixture.restoreSupply("M10");
      fixture.restoreSupply("M11");
      fixture.grid.runForMs(350);
    }

    assertThat(fixture.grid.listEvents("transformer/T1", "overload_end"))
        .hasSizeGreaterThanOrEqualTo(10)
        .anyMatch(event -> (Long) event.value().getOrDefault("duration_ms", 0L) < 40);
  }

  @Test
  void anOverloadJustBeforeAFailoverIsLogged() {
    OutageFixture fixture = new OutageFixture();
    fixture.valuesByMeter.remove("M10");
    SimulatedNode owner = fixture.grid.getOwner("T1");
    IngestRouter router = owner.getNode().getIngestRouter();
    long sequence = 1_000;
    for (long powerW : new long[] {0, OVERLOAD.powerW(), 0}) {
      if (powerW != 0) {
        // The owner scans at the multiples of 50 ms.
        fixture.cluster.getWorld().runFor(50_000_000 - owner.getLoop().getNowNs() % 50_000_000);
      }
      EventBuffer events = new EventBuffer(3);
      long[] fields = {powerW, 230_000, NULL};
      events.addEvent("M10", 0, sequence++, fixture.grid.getNowMs(), NULL, fields, 0);
      CompletableFuture<IngestReply> reply = new CompletableFuture<>();
      router.submit(new IngestRequest(0, events, "", false, null, 1_000_000_000), reply::complete);
      assertThat(fixture.cluster.waitForResult(reply).getResult(0).isSaved()).isTrue();
    }
    owner.kill();
    fixture.grid.runForMs(2_000);
    List<RecordedEvent> starts = fixture.grid.listEvents("transformer/T1", "overload_start");

    KnownIssue.expectFailure("overloads", () -> assertThat(starts).as("overloads").hasSize(1));
  }

  /** A meter with supply whose gateway drops its reading of that time sends the same requests. */
  @Test
  void aSilenceAroundTheLossOfItsFeedIsLogged() {
    OutageFixture fixture = new OutageFixture();
    fixture.valuesByMeter.remove("M10");
    fixture.grid.runForMs(4_000);
    fixture.otherGateway.paused = true;
    fixture.grid.runForMs(3_000);
    fixture.otherGateway.paused = false;
    fixture.grid.runForMs(4_000);
    fixture.restoreSupply("M10");
    fixture.grid.runForMs(1_000);
    List<RecordedEvent> events = fixture.listOutageEvents("meter/M10");

    assertThat(fixture.grid.listEvents("transformer/T1", "feed_lost")).hasSize(1);
    KnownIssue.expectFailure("outages", () -> assertThat(events).as("outages").hasSize(2));
  }

  /**
   * A tick waits for its commit, so the owner logs no loss while other batches advance its time.
   */
  @Test
  void aStallOfAllDisksIsAGapAndNoOutage() {
    OutageFixture fixture = new OutageFixture();
    IngestRouter router = fixture.grid.getOwner("T1").getNode().getIngestRouter();
    fixture.valuesByMeter.remove("M33");
    fixture.otherGateway.paused = true;
    fixture.cluster.listNodes().forEach(node -> node.getDisk().stallSyncs(8_000_000_000L));
    for (long sequence = 1_000; sequence < 1_020; sequence++) {
      fixture.grid.runForMs(500);
      EventBuffer events = new EventBuffer(3);
      long[] fields = {1_000, 230_000, NULL};
      events.addEvent("M33", 0, sequence, fixture.grid.getNowMs(), NULL, fields, 0);
      router.submit(new IngestRequest(0, events, "", false, null, 1_000_000_000), _ -> {});
    }

    assertThat(fixture.grid.listEvents("", "outage_start")).isEmpty();
    assertThat(fixture.grid.listEvents("", "recording_gap")).isNotEmpty();
  }

  @Test
  void anotherMetersFeedHidesNoSilence() {
    OutageFixture fixture = new OutageFixture();
    long startMs = fixture.grid.getNowMs();
    fixture.valuesByMeter.remove("M11");
    for (int round = 0; round < 3; round++) {
      fixture.otherGateway.paused = true;
      fixture.grid.runForMs(2_500);
      fixture.otherGateway.paused = false;
      fixture.grid.runForMs(2_000);
    }

    assertThat(fixture.grid.listEvents("transformer/T1", "feed_lost")).hasSize(3);
    assertThat(fixture.listOutageEvents("meter/M11")).hasSize(1);
    assertThat(fixture.listOutageEvents("meter/M11").getFirst().unixMs())
        .isBetween(startMs - 600, startMs);
  }

  @Test
  void aLastGaspBehindALaggingFeedIsAnOutageOfUnknownTime() {
    OutageFixture fixture = new OutageFixture();
    fixture.gateway.behind = true;
    fixture.grid.runForMs(4_000);
    fixture.sendLastGasp("M20");
    fixture.grid.runForMs(8_000);
    fixture.restoreSupply("M20");
    fixture.grid.runForMs(1_000);

    assertThat(fixture.listOutageEvents("transformer/T2")).hasSize(2);
    assertThat(fixture.listOutageEvents("meter/M20").getLast().value())
        .containsEntry("duration_ms", 8_000L)
        .containsEntry("unknown_ms", 8_000L);
  }

  @Test
  void aLastGaspThatHasWaitedForItsFeedKeepsItsTime() {
    OutageFixture fixture = new OutageFixture();
    fixture.otherGateway.paused = true;
    fixture.grid.runForMs(200);
    fixture.sendLastGasp("M10");
    fixture.grid.runForMs(8_000);
    fixture.otherGateway.paused = false;
    fixture.grid.runForMs(4_000);
    fixture.restoreSupply("M10");
    fixture.grid.runForMs(1_000);

    List<RecordedEvent> events = fixture.listOutageEvents("meter/M10");
    assertThat(events).hasSize(2);
    assertThat(events.getLast().value()).containsEntry("duration_ms", 12_000L);
    assertThat((Long) events.getLast().value().get("unknown_ms")).isCloseTo(8_000L, within(600L));
  }

  @Test
  void aLastGaspAtTheEndOfAFeedsBacklogIsListedAtOnce() {
    OutageFixture fixture = new OutageFixture();
    fixture.otherGateway.paused = true;
    fixture.grid.runForMs(1_000);
    long lastGaspMs = fixture.grid.getNowMs();
    fixture.sendLastGasp("M10");
    fixture.grid.runForMs(15_000);
    fixture.otherGateway.paused = false;
    fixture.grid.runForMs(1_000);

    assertThat(fixture.readField("T1", "confirmed_dark_meter_count")).isOne();
    assertThat(fixture.listOutageEvents("meter/M10"))
        .map(RecordedEvent::unixMs)
        .containsExactly(lastGaspMs);
  }

  /** Disconnects N1's gateway, which has no feed, and returns it. */
  private static QueuedGateway disconnectGatewayWithoutFeed(
      OutageFixture fixture, boolean sendsMeasuredTimes) {
    QueuedGateway gateway = new QueuedGateway(fixture.cluster, "a", "");
    gateway.sendsMeasuredTimes = sendsMeasuredTimes;
    fixture.gatewaysByMeter.put("N1", gateway);
    fixture.restoreSupply("N1");
    fixture.grid.runForMs(2_000);
    gateway.paused = true;
    return gateway;
  }

  private static OutageFixture createFixtureWithMeterN1() {
    return new OutageFixture(
        List.of("a"), PlacementLimits.DEFAULT, grid -> grid.placeMeter("N1", "T1"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOutageDuringADisconnectionWithoutAFeedIsLoggedOnce(boolean sendsMeasuredTimes) {
    OutageFixture fixture = createFixtureWithMeterN1();
    QueuedGateway gateway = disconnectGatewayWithoutFeed(fixture, sendsMeasuredTimes);
    fixture.grid.runForMs(2_000);
    fixture.sendLastGasp("N1");
    fixture.grid.runForMs(15_000);
    gateway.paused = false;
    fixture.grid.runForMs(8_000);
    fixture.restoreSupply("N1");
    fixture.grid.runForMs(1_000);

    List<RecordedEvent> events = fixture.listOutageEvents("meter/N1");
    assertThat(events).hasSize(2);
    assertThat((Long) events.getLast().value().get("duration_ms")).isBetween(23_000L, 26_000L);
  }

  @Test
  void twoOutagesDuringADisconnectionWithoutAFeedStayTwo() {
    OutageFixture fixture = createFixtureWithMeterN1();
    QueuedGateway gateway = disconnectGatewayWithoutFeed(fixture, false);
    gateway.paused = false;
    fixture.valuesByMeter.remove("N1");
    fixture.grid.runForMs(8_000);
    gateway.paused = true;
    fixture.sendReading("N1", Values.SUPPLY);
    fixture.grid.runForMs(1_000);
    fixture.sendLastGasp("N1");
    fixture.grid.runForMs(15_000);
    gateway.paused = false;
    fixture.grid.runForMs(1_000);

    assertThat(fixture.listOutageEvents("meter/N1")).hasSize(3);
  }

  /** The disconnection is logged before the backlog shows that the meter had supply in it. */
  @Test
  void anOutageLongAfterADisconnectionWithoutAFeedIsLoggedOnce() {
    OutageFixture fixture = createFixtureWithMeterN1();
    QueuedGateway gateway = disconnectGatewayWithoutFeed(fixture, true);
    fixture.grid.runForMs(10_000);
    fixture.sendLastGasp("N1");
    fixture.grid.runForMs(8_000);
    gateway.paused = false;
    fixture.grid.runForMs(1_000);
    List<RecordedEvent> starts = fixture.grid.listEvents("meter/N1", "outage_start");

    KnownIssue.expectFailure("outages", () -> assertThat(starts).as("outages").hasSize(1));
  }

  /** Only the meter's own feed confirms a last gasp, and a moved meter has a feed of its own. */
  @ParameterizedTest
  @ValueSource(strings = {"", "other"})
  void aSecondLastGaspAsBackfillSplitsNoOutage(String feed) {
    OutageFixture fixture = new OutageFixture();
    fixture.sendLastGasp("M11");
    fixture.grid.runForMs(1_000);
    EventBuffer events = new EventBuffer(3);
    events.addEvent("M11", 0, 1_000, fixture.grid.getNowMs(), NULL, new long[] {0, 0, NULL}, 0);
    CompletableFuture<IngestReply> reply = new CompletableFuture<>();
    fixture
        .grid
        .getOwner("T1")
        .getNode()
        .getIngestRouter()
        .submit(new IngestRequest(0, events, feed, true, null, 1_000_000_000), reply::complete);
    assertThat(fixture.cluster.waitForResult(reply).getResult(0).isSaved()).isTrue();
    fixture.grid.runForMs(500);
    assertThat(fixture.readField("T1", "dark_meter_count")).isOne();
    fixture.grid.runForMs(8_000);

    assertThat(fixture.listOutageEvents("meter/M11")).hasSize(1);
  }

  @Test
  void aStartDoesNotPrecedeThePreviousEnd() {
    OutageFixture fixture = new OutageFixture();
    OutageFixture.listMeters(2).forEach(fixture.valuesByMeter::remove);
    fixture.grid.runForMs(8_000);
    for (String meter : OutageFixture.listMeters(2)) {
      fixture.sendReading(meter, Values.SUPPLY);
      fixture.grid.runForMs(300);
    }
    fixture.grid.runForMs(8_000);

    assertThat(fixture.listOutageEvents("transformer/T2"))
        .map(RecordedEvent::unixMs)
        .hasSize(3)
        .isSorted();
  }

  @Test
  void aFullStopEndsNoOverload() {
    OutageFixture fixture =
        new OutageFixture(
            List.of("a"),
            PlacementLimits.DEFAULT,
            grid -> {
              grid.placeTransformer("T4", "S2", "a");
              grid.placeMeter("N1", "T4");
            });
    QueuedGateway gateway = new QueuedGateway(fixture.cluster, "a", "");
    gateway.addReading("N1", fixture.grid.getNowMs(), OVERLOAD);
    fixture.grid.runForMs(1_000);
    fixture.cluster.listNodes().forEach(SimulatedNode::kill);
    fixture.grid.runForMs(8_000);
    fixture.cluster.listNodes().forEach(SimulatedNode::start);
    fixture.grid.runForMs(4_000);
    gateway.addReading("N1", fixture.grid.getNowMs(), OVERLOAD);
    fixture.grid.runForMs(3_000);

    assertThat(fixture.grid.listEvents("", "overload_start", "overload_end"))
        .map(RecordedEvent::type)
        .containsExactly("overload_start");
  }
}
