package io.tieline.testkit.query;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tieline.engine.catalog.placement.PlacementLimits;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.partition.change.ChangeStatus.Phase;
import io.tieline.engine.standby.operation.SiteTakeover;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.event.RecordedEvent;
import io.tieline.testkit.issue.KnownIssue;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNetwork;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.simulation.events.QueuedGateway;
import io.tieline.testkit.simulation.events.QueuedGateway.Values;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each second of a meter counts once, and its outages follow it to its present parent. */
class MovedOutageTest {
  private static OutageFixture createFixture(boolean hasSmallPartitions) {
    return new OutageFixture(
        List.of("a"),
        hasSmallPartitions ? SimulatedCluster.SMALL_PARTITIONS : PlacementLimits.DEFAULT,
        _ -> {});
  }

  private static void interruptSupply(OutageFixture fixture, List<String> meters) {
    meters.forEach(fixture::sendLastGasp);
    fixture.grid.runForMs(1_000);
    meters.forEach(fixture::restoreSupply);
    fixture.grid.runForMs(1_000);
  }

  private static List<Long> countInterruptions(OutageFixture fixture, String... views) {
    fixture.grid.runForMs(2_000);
    return Stream.of(views).map(view -> fixture.grid.computeReport(view).sustainedCount).toList();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReplacedTransformerStaysInItsSubstation(boolean hasSmallPartitions) {
    OutageFixture fixture = createFixture(hasSmallPartitions);
    interruptSupply(fixture, OutageFixture.listMeters(2));
    fixture.grid.placeTransformer("T9", "S1", "a");
    OutageFixture.listMeters(2).forEach(meter -> fixture.grid.placeMeter(meter, "T9"));
    fixture.grid.placeMeter("M22", "T3");
    fixture.grid.removeMeter("M23");
    fixture.grid.applyTopology();

    assertThat(
            countInterruptions(
                fixture, "region/R", "substation/S1", "substation/S2", "transformer/T9"))
        .containsExactly(4L, 3L, 1L, 2L);
    assertThat(fixture.grid.listEvents("substation/S1", "outage_end"))
        .map(RecordedEvent::view)
        .containsExactlyInAnyOrder("meter/M20", "meter/M21", "meter/M23", "transformer/T2");
  }

  @Test
  void aRemovedMetersOutageStaysWhenItsTransformersIdIsUsedAgain() {
    OutageFixture fixture = createFixture(false);
    interruptSupply(fixture, List.of("M20"));
    OutageFixture.listMeters(2).forEach(fixture.grid::removeMeter);
    fixture.grid.applyTopology();
    fixture.grid.placeTransformer("T2", "S2", "a");
    fixture.grid.placeMeter("M30", "T2");
    fixture.grid.applyTopology();
    assertThat(countInterruptions(fixture, "substation/S1", "substation/S2"))
        .containsExactly(1L, 0L);

    interruptSupply(fixture, List.of("M30"));
    assertThat(countInterruptions(fixture, "substation/S1", "substation/S2", "transformer/T2"))
        .containsExactly(1L, 1L, 2L);
    assertThat(fixture.grid.listEvents("substation/S1", "outage_end"))
        .map(RecordedEvent::view)
        .containsExactly("meter/M20", "transformer/T2");
    assertThat(fixture.grid.listEvents("substation/S2", "outage_end"))
        .map(RecordedEvent::view)
        .containsExactly("meter/M30", "transformer/T2");
  }

  /** A region links its transformers, so it is one of their last parents. */
  @ParameterizedTest
  @CsvSource({"a, false, false", "a, true, true", "b, true, false"})
  void aRemovedTransformerCountsInOneRegionAfterItsSubstationMoves(
      String siteOfT2, boolean hasSmallPartitions, boolean isOneChange) {
    OutageFixture fixture =
        new OutageFixture(
            Stream.of("a", siteOfT2).distinct().toList(),
            hasSmallPartitions ? SimulatedCluster.SMALL_PARTITIONS : PlacementLimits.DEFAULT,
            grid -> {
              grid.placeTransformer("T2", "S1", siteOfT2);
              grid.placeTransformer("T4", "S4", "a");
              grid.placeMeter("M40", "T4");
              grid.placeSubstation("S4", "Q");
            });
    interruptSupply(fixture, List.of("M20", "M21", "M22"));
    OutageFixture.listMeters(2).forEach(fixture.grid::removeMeter);
    fixture.grid.placeMeter("M22", "T1");
    if (!isOneChange) {
      fixture.grid.applyTopology();
    }
    fixture.grid.placeSubstation("S1", "Q");
    fixture.grid.applyTopology();
    assertThat(countInterruptions(fixture, "", "region/R", "region/Q", "substation/S1"))
        .containsExactly(3L, 2L, 1L, 3L);

    fixture.grid.placeSubstation("S2", "Q");
    fixture.grid.applyTopology();
    assertThat(countInterruptions(fixture, "region/Q")).containsExactly(3L);
  }

  @Test
  void aRemovedTransformerCountsInOneLocalView() {
    OutageFixture fixture =
        new OutageFixture(
            List.of("a", "b"),
            PlacementLimits.DEFAULT,
            grid -> {
              grid.placeTransformer("T2", "S1", "b");
              grid.placeTransformer("T4", "S4", "b");
              grid.placeMeter("M40", "T4");
            });
    interruptSupply(fixture, List.of("M20", "M21"));
    OutageFixture.listMeters(2).forEach(fixture.grid::removeMeter);
    fixture.grid.applyTopology();
    assertThat(countInterruptions(fixture, "region/R", "region_local/R@b")).containsExactly(2L, 2L);
    List<Long> counts = countInterruptions(fixture, "region_local/R@a");
    KnownIssue.expectFailure(
        "interruptions in site a",
        () -> assertThat(counts).as("interruptions in site a").containsExactly(0L));
  }

  @Test
  void aSubstationThatIsAddedAgainKeepsItsRemovedTransformersInTheRegion() {
    OutageFixture fixture = createFixture(false);
    interruptSupply(fixture, List.of("M30"));
    OutageFixture.listMeters(3).forEach(fixture.grid::removeMeter);
    fixture.grid.applyTopology();
    fixture.grid.placeTransformer("T9", "S2", "a");
    fixture.grid.placeMeter("M11", "T9");
    fixture.grid.applyTopology();

    assertThat(countInterruptions(fixture, "region/R", "substation/S1", "substation/S2"))
        .containsExactly(1L, 0L, 1L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRemovedMetersOutagesStayWithItsLastParent(boolean hasSmallPartitions) {
    OutageFixture fixture = createFixture(hasSmallPartitions);
    interruptSupply(fixture, List.of("M11"));
    fixture.grid.placeMeter("M11", "T3");
    fixture.grid.applyTopology();
    fixture.grid.removeMeter("M11");
    fixture.grid.applyTopology();

    assertThat(countInterruptions(fixture, "substation/S1", "substation/S2", "transformer/T3"))
        .containsExactly(0L, 1L, 1L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMeterThatIsAddedAgainMovesOnlyItsOwnOutages(boolean hasSmallPartitions) {
    OutageFixture fixture = createFixture(hasSmallPartitions);
    interruptSupply(fixture, List.of("M11"));
    fixture.grid.removeMeter("M11");
    fixture.grid.applyTopology();
    fixture.grid.placeMeter("M11", "T1");
    fixture.grid.applyTopology();
    fixture.grid.runForMs(1_000);
    interruptSupply(fixture, List.of("M11"));
    interruptSupply(fixture, List.of("M11"));
    fixture.grid.placeMeter("M11", "T3");
    fixture.grid.applyTopology();
    assertThat(countInterruptions(fixture, "substation/S1", "substation/S2"))
        .containsExactly(1L, 2L);
    assertThat(fixture.listOutageEvents("meter/M11")).hasSize(6);

    fixture.grid.removeMeter("M11");
    fixture.grid.applyTopology();
    assertThat(countInterruptions(fixture, "substation/S1", "substation/S2"))
        .containsExactly(1L, 2L);
  }

  @Test
  void aTransformerWhoseIdIsUsedAgainLeavesItsFormerSubstation() {
    OutageFixture fixture =
        new OutageFixture(
            List.of("a", "b"),
            PlacementLimits.DEFAULT,
            grid -> {
              // The region is in site b, so site a never links T2 again.
              grid.placeTransformer("T3", "S2", "b");
              OutageFixture.listMeters(1).stream()
                  .skip(1)
                  .forEach(meter -> grid.placeMeter(meter, "T3"));
            });
    OutageFixture.listMeters(2).forEach(meter -> fixture.grid.placeMeter(meter, "T1"));
    fixture.grid.applyTopology();
    fixture.grid.placeTransformer("T2", "S2", "b");
    fixture.grid.placeMeter("M30", "T2");
    fixture.grid.applyTopology();
    fixture.grid.runForMs(2_000);
    interruptSupply(fixture, List.of("M30"));
    assertThat(countInterruptions(fixture, "substation/S1", "substation/S2"))
        .containsExactly(0L, 1L);

    fixture.grid.removeMeter("M30");
    fixture.grid.applyTopology();
    assertThat(countInterruptions(fixture, "substation/S1", "substation/S2"))
        .containsExactly(0L, 1L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endedOutagesFollowTheirMeter(boolean hasSmallPartitions) {
    OutageFixture fixture = createFixture(hasSmallPartitions);
    for (String transformer : List.of("T3", "T2")) {
      interruptSupply(fixture, List.of("M11"));
      fixture.grid.placeMeter("M11", transformer);
      fixture.grid.applyTopology();
      fixture.grid.runForMs(1_000);
    }

    assertThat(
            countInterruptions(
                fixture, "transformer/T1", "transformer/T2", "transformer/T3", "substation/S1"))
        .containsExactly(0L, 2L, 0L, 2L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theUnknownTimeOfAMovedMeterCountsOnce(boolean hasSmallPartitions) {
    OutageFixture fixture = createFixture(hasSmallPartitions);
    long lossMs = fixture.grid.getNowMs();
    fixture.otherGateway.paused = true;
    fixture.grid.runForMs(10_000);
    fixture.grid.placeMeter("M10", "T3");
    fixture.grid.applyTopology();
    fixture.grid.runForMs(3_000);

    assertThat(fixture.grid.computeReport("").unknownSourceMs)
        .isCloseTo(fixture.grid.getNowMs() - lossMs, within(1_500L));
  }

  @Test
  void theUnknownTimeOfAMovedMeterFollowsIt() {
    OutageFixture fixture = createFixture(false);
    fixture.otherGateway.paused = true;
    fixture.grid.runForMs(5_000);
    fixture.otherGateway.paused = false;
    fixture.grid.runForMs(2_000);
    fixture.grid.placeMeter("M10", "T3");
    fixture.grid.applyTopology();
    fixture.grid.runForMs(2_000);
    long unknownMs = fixture.grid.computeReport("transformer/T3").unknownSourceMs;

    KnownIssue.expectFailure(
        "unknown time of T3",
        () -> assertThat(unknownMs).as("unknown time of T3").isCloseTo(5_000L, within(1_000L)));
  }

  /** Returns by how much a replacement of T2, whose meters are all dark, delays its outage. */
  private static long measureDelayOfOutageStartMs(OutageFixture fixture) {
    fixture.grid.runForMs(8_000);
    long sinceMs = fixture.findFirstOutage().sinceUnixMs();
    fixture.grid.placeTransformer("T9", "S1", "a");
    OutageFixture.listMeters(2).forEach(meter -> fixture.grid.placeMeter(meter, "T9"));
    fixture.grid.applyTopology();
    fixture.grid.runForMs(2_000);
    return fixture.findFirstOutage().sinceUnixMs() - sinceMs;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReplacedTransformerKeepsTheStartOfItsOutage(boolean hasSmallPartitions) {
    OutageFixture fixture = createFixture(hasSmallPartitions);
    OutageFixture.listMeters(2).forEach(fixture::sendLastGasp);

    assertThat(measureDelayOfOutageStartMs(fixture)).isBetween(-100L, 100L);
  }

  @Test
  void aReplacedTransformerKeepsTheFirstReportOfZeroVolts() {
    OutageFixture fixture = createFixture(false);
    OutageFixture.listMeters(2).forEach(id -> fixture.valuesByMeter.put(id, Values.LAST_GASP));
    long delayMs = measureDelayOfOutageStartMs(fixture);

    KnownIssue.expectFailure("delay", () -> assertThat(delayMs).as("delay").isLessThan(1_000));
  }

  /** T2 moves from site a to b, where it waits for T3 from site c, which is disconnected. */
  private static void moveWithLongFreeze(OutageFixture fixture, Runnable stepDuringFreeze) {
    SimulatedCluster cluster = fixture.cluster;
    int destinationId = fixture.grid.locateTransformer("T1");
    fixture.grid.placeTransformer("T2", "S1", "b");
    fixture.grid.placeTransformer("T3", "S2", "b");
    var change = fixture.grid.startTopologyChange();
    cluster.waitUntil(
        "the freeze", 5_000_000_000L, () -> getPhase(cluster, destinationId) == Phase.FROZEN);
    SimulatedNetwork.Rule cut = cluster.getNetwork().isolate("c");
    fixture.grid.runForMs(5_000);
    stepDuringFreeze.run();
    fixture.grid.runForMs(5_000);
    cut.remove();
    cluster.waitForResult(change);
    fixture.grid.runForMs(3_000);
  }

  private static Phase getPhase(SimulatedCluster cluster, int partitionId) {
    PartitionHost host =
        requireNonNull(cluster.findOwner(partitionId)).getNode().getPartitionHost();
    return requireNonNull(host.findOwnedState(partitionId)).getChange().getStatus().phase();
  }

  private static OutageFixture createFixtureOfThreeSites() {
    return new OutageFixture(
        List.of("b", "a", "c"),
        PlacementLimits.DEFAULT,
        grid -> {
          grid.placeTransformer("T1", "S1", "b");
          grid.placeTransformer("T3", "S2", "c");
          grid.placeMeter("M24", "T2");
        });
  }

  /** The destination's new owner lacks the proof that the meters had at their freeze. */
  @Test
  void aLongFreezeIsUnknownTimeAfterAFailoverOfTheDestination() {
    OutageFixture fixture = createFixtureOfThreeSites();
    fixture.sendLastGasp("M20");
    fixture.grid.runForMs(1_000);
    moveWithLongFreeze(
        fixture,
        () -> {
          fixture.grid.getOwner("T1").kill();
          fixture.restoreSupply("M20");
        });

    assertThat(fixture.listOutageEvents("meter/M21")).isEmpty();
    // The end has its reading's time, or that of its arrival if that is over 6 s later.
    RecordedEvent end = fixture.listOutageEvents("meter/M20").getLast();
    long lossMs = fixture.grid.listEvents("transformer/T2", "feed_lost").getFirst().unixMs();
    assertThat((Long) end.value().get("unknown_ms"))
        .isEqualTo(end.unixMs() - lossMs)
        .isGreaterThan(5_000);
    assertThat(fixture.grid.computeReport("transformer/T2").unknownSourceMs)
        .isBetween(4 * 10_000L, 4 * 13_000L);
  }

  @Test
  void aLongFreezeStartsNoOutageOfAMeterWithoutAFeed() {
    OutageFixture fixture = createFixtureOfThreeSites();
    fixture.gatewaysByMeter.put("M24", new QueuedGateway(fixture.cluster, "b", ""));
    fixture.restoreSupply("M24");
    fixture.grid.runForMs(1_000);
    moveWithLongFreeze(
        fixture,
        () -> {
          fixture.grid.runForMs(3_000);
          assertThat(fixture.readField("T2", "held_meter_count")).isEqualTo(5);
          assertThat(fixture.readField("T2", "dark_meter_count")).isZero();
        });

    assertThat(fixture.listOutageEvents("meter/M24")).isEmpty();
  }

  /** Each request has whole outages, so the freeze follows some that are not logged. */
  @Test
  void shortConditionsJustBeforeAFreezeAreLogged() {
    OutageFixture fixture = createFixture(true);
    fixture.valuesByMeter.remove("M20");
    int outageCount = 0;
    for (String transformer : List.of("T3", "T1", "T2", "T3", "T1", "T2")) {
      fixture.grid.placeMeter("M20", transformer);
      var change = fixture.grid.startTopologyChange();
      for (int remaining = 30; remaining > 0 || !change.isDone(); remaining--) {
        fixture.sendReading("M20", Values.LAST_GASP);
        fixture.grid.runForMs(5);
        fixture.sendReading("M20", Values.SUPPLY);
        fixture.grid.runForMs(5);
        outageCount++;
      }
    }
    fixture.grid.runForMs(2_000);

    assertThat(fixture.listOutageEvents("meter/M20")).hasSize(2 * outageCount);
  }

  @Test
  void aMoveAfterAShortLossOfTheFeedDoesNotDelayTheOutageList() {
    OutageFixture fixture = createFixture(true);
    fixture.valuesByMeter.remove("M10");
    fixture.grid.runForMs(3_000);
    fixture.otherGateway.paused = true;
    fixture.grid.runForMs(1_500);
    fixture.otherGateway.paused = false;
    fixture.grid.runForMs(500);
    fixture.grid.placeMeter("M10", "T3");
    fixture.grid.applyTopology();
    fixture.grid.runForMs(2_000);

    assertThat(fixture.readField("T3", "dark_meter_count")).isOne();
  }

  @Test
  void aMovedMeterTakesItsLoweredTimeout() {
    OutageFixture fixture =
        new OutageFixture(
            List.of("a"),
            SimulatedCluster.SMALL_PARTITIONS,
            grid -> grid.setReportIntervalS("M20", 900));
    fixture.grid.placeMeter("M20", "T3");
    fixture.grid.setReportIntervalS("M20", 2);
    fixture.grid.applyTopology();
    fixture.grid.runForMs(1_000);
    fixture.valuesByMeter.remove("M20");
    fixture.grid.runForMs(7_000);

    assertThat(fixture.readField("T3", "dark_meter_count")).isOne();
    assertThat(fixture.listOutageEvents("meter/M20")).hasSize(1);
  }

  @Test
  void aMoveDoesNotRestartTheSilenceTimeout() {
    OutageFixture fixture = createFixture(true);
    long startMs = fixture.grid.getNowMs();
    fixture.valuesByMeter.remove("M20");
    fixture.grid.runForMs(4_000);
    fixture.grid.placeMeter("M20", "T3");
    fixture.grid.applyTopology();
    fixture.grid.runForMs(3_000);
    fixture.restoreSupply("M20");
    fixture.grid.runForMs(1_000);

    List<RecordedEvent> events = fixture.listOutageEvents("meter/M20");
    assertThat(events).hasSize(2);
    assertThat(events.getFirst().unixMs()).isBetween(startMs - 600, startMs);
  }

  @Test
  @Tag("slow")
  void aTakeoverFromBeforeAMoveEndsNoOutageAgain() {
    OutageFixture fixture =
        new OutageFixture(
            List.of("b", "a", "c"),
            PlacementLimits.DEFAULT,
            grid -> grid.placeTransformer("T1", "S1", "b"));
    SimulatedCluster cluster = fixture.cluster;
    fixture.sendLastGasp("M20");
    fixture.grid.runForMs(10_000);
    ClusterMap map = cluster.getNewestMap("b");
    cluster.waitForResult(
        cluster
            .createAdminClient("b")
            .changeSettings(
                map, map.getSites().getFirst(), Map.of("standby_interval_ms", "86400000")));
    fixture.grid.runForMs(10_000);
    fixture.grid.placeTransformer("T2", "S1", "b");
    fixture.grid.applyTopology();
    fixture.restoreSupply("M20");
    fixture.grid.runForMs(1_000);
    cluster.listNodes("a").forEach(SimulatedNode::losePower);
    cluster.listNodes("a").forEach(SimulatedNode::markRemoved);
    cluster.waitForResult(
        new SiteTakeover(cluster.createAdminClient("b"), cluster.getNewestMap("b"), "a", null)
            .takeOverSite());
    fixture.grid.runForMs(10_000);

    for (String actor : List.of("meter/M20", "transformer/T2")) {
      assertThat(fixture.listOutageEvents(actor))
          .map(event -> event.type() + " " + event.site())
          .containsExactly("outage_start a", "outage_end b");
    }
  }
}
