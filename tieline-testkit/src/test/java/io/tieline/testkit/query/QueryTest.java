package io.tieline.testkit.query;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.api.Graph;
import io.tieline.api.ViewDefinition;
import io.tieline.engine.query.Match;
import io.tieline.engine.query.Match.Rank;
import io.tieline.engine.query.QueryPage;
import io.tieline.engine.topology.PartitionSplitter;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The grid's queries and the parents of actors, on a simulated cluster. */
class QueryTest {
  private static List<String> listIds(QueryPage page) {
    return page.listMatches().stream().map(match -> match.rank().id()).toList();
  }

  @Test
  void overloadsAreRankedByTheirShareOfTheRating() {
    QueryFixture fixture = new QueryFixture(Map.of());
    fixture.powersW[10] = 199_100;
    fixture.powersW[30] = -20_900;
    fixture.powersW[40] = 9_101;
    fixture.powersW[50] = 9_100;
    QueryPage page = fixture.startGateways().runQuery("overloads", "");
    assertThat(listIds(page)).containsExactly("T3", "T1", "T4");
    assertThat(page.listMatches())
        .map(match -> match.values().subList(0, 3))
        .containsExactly(
            List.of(-20_000L, 10_000L, 200L),
            List.of(200_000L, 190_000L, 106L),
            List.of(10_001L, 10_000L, 101L));
    assertThat(listIds(fixture.runQuery("overloads", "substation/S2"))).containsExactly("T3", "T4");
    assertThat(listIds(fixture.runQuery("overloads", "transformer/T1"))).containsExactly("T1");
    assertThat(listIds(fixture.runQuery("overloads", "meter/M10"))).isEmpty();
  }

  /** Returns the id, dark_meter_count, is_partial and is_confirmed of each outage. */
  private static List<String> describeOutages(QueryFixture fixture) {
    return fixture.listMatches("outages").stream()
        .map(match -> match.rank().id() + match.values().subList(0, 3))
        .toList();
  }

  @Test
  void outagesSayWhetherTheyArePartialAndConfirmed() {
    QueryFixture fixture = new QueryFixture(Map.of()).startGateways();
    long startMs = fixture.getWallClockMs();
    fixture.silentMeters.set(0);
    fixture.deenergizedMeters.set(10);
    fixture.silentMeters.set(20, 23);
    fixture.deenergizedMeters.set(30, 39);
    fixture.silentMeters.set(40, 50);
    fixture.deenergizedMeters.set(50, 60);
    fixture.runForMs(8_000);
    assertThat(describeOutages(fixture))
        .containsExactly(
            "T4[10, 0, 0]", "T5[10, 0, 1]", "T3[9, 1, 1]", "T2[3, 1, 0]", "T1[1, 1, 1]");

    fixture.silentMeters.clear();
    fixture.deenergizedMeters.clear(50, 55);
    fixture.sites[3] = "b";
    fixture.applyTopology();
    fixture.getOwner("transformer/T5").kill();
    fixture.runForMs(4_000);
    checkMatches(fixture.runQuery("outages", ""), startMs, List.of("T3", "T5", "T1"));
  }

  @Test
  void aDarkSubstationIsOneGroupedOutage() {
    QueryFixture fixture = QueryFixture.createWithLargePartitions().startGateways();
    fixture.deenergizedMeters.set(1, 10);
    fixture.deenergizedMeters.set(20, 59);
    fixture.runForMs(1_000);
    assertThat(listIds(fixture.runQuery("grouped_outages", "")))
        .containsExactly("T2", "T3", "T4", "T0", "T5");

    fixture.deenergizedMeters.set(59);
    fixture.runForMs(1_000);
    assertThat(fixture.runQuery("grouped_outages", "region/R").listMatches())
        .map(match -> match.rank().id() + " " + match.parent())
        .containsExactly("T3 substation/S2", "T2 ", "T0 ");
  }

  @Test
  void aSearchFindsEachTransformerOfAGroupedOutage() {
    QueryFixture fixture = QueryFixture.createWithLargePartitions().startGateways();
    fixture.deenergizedMeters.set(20, 60);
    fixture.runForMs(1_000);
    for (String id : List.of("T3", "T4", "T5")) {
      assertThat(listIds(fixture.runQuery("grouped_outages", "", id, Rank.START, 100)))
          .containsExactly(id);
      assertThat(listIds(fixture.runQuery("grouped_outages", "transformer/" + id)))
          .containsExactly(id);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void outagesAreExactOrFlaggedWhileDarkMetersMove(boolean hasLostGateway) {
    QueryFixture fixture = new QueryFixture(Map.of()).startGateways();
    fixture.deenergizedMeters.set(30, 33);
    fixture.silentMeters.set(33, 40);
    fixture.stoppedGateways.set(4, hasLostGateway);
    fixture.runForMs(8_000);
    Arrays.fill(fixture.sites, 3, 5, "b");
    // The transit feed expires in a move that takes over a second.
    fixture.setCrossSiteDelayMs(150);
    CompletableFuture<?> change =
        fixture.startTopologyChange().thenRun(() -> fixture.setCrossSiteDelayMs(10));
    int unflaggedCount = 0;
    for (long endMs = Long.MAX_VALUE; fixture.getWallClockMs() < endMs; fixture.runForMs(10)) {
      endMs = change.isDone() ? Math.min(endMs, fixture.getWallClockMs() + 2_000) : endMs;
      QueryPage page = fixture.runQuery("outages", "");
      if (!page.isTopologyChanging() && page.listUnreachableSites(fixture.getMap()).isEmpty()) {
        unflaggedCount += change.isDone() ? 1 : 0;
        assertThat(page.listMatches())
            .map(match -> match.rank().id() + match.values().subList(0, 3))
            .containsExactly("T3[10, 0, 1]");
      }
    }
    assertThat(change).isCompleted();
    assertThat(unflaggedCount).isPositive();
  }

  @Test
  void anOutageWhoseFeedReturnsBetweenTwoPagesIsListed() {
    QueryFixture fixture = new QueryFixture(Map.of()).startGateways();
    fixture.deenergizedMeters.set(10, 15);
    fixture.deenergizedMeters.set(30, 33);
    fixture.silentMeters.set(33, 40);
    fixture.runForMs(8_000);
    fixture.stoppedGateways.set(3);
    fixture.runForMs(2_000);
    Match first = fixture.runQuery("outages", "", "", Rank.START, 1).listMatches().getFirst();
    fixture.stoppedGateways.clear();
    fixture.runForMs(2_000);

    QueryPage others = fixture.runQuery("outages", "", "", first.rank(), 100);

    assertThat(first.rank().id()).isEqualTo("T3");
    assertThat(listIds(others)).containsExactly("T1");
  }

  /**
   * The gateway posts requests, and has the dark T3 and the live T4, whose destination activates
   * late.
   */
  @Test
  void aMoveOfAGatewaysOtherTransformerLeavesItsDarkMetersDark() {
    QueryFixture fixture = QueryFixture.createWithLargePartitions();
    fixture.gatewayMeterCount = 30;
    fixture.startGateways();
    fixture.silentMeters.set(30, 40);
    fixture.runForMs(8_000);
    fixture.sites[4] = "b";
    long activationMs = fixture.getWallClockMs() + 2_500;
    fixture
        .cluster
        .getWorld()
        .setFrameFilter((_, to, _, frame) ->
            to.getPeer().site().equals("b") && fixture.getWallClockMs() < activationMs
                ? new String(frame, ISO_8859_1)
                    .replace("topology.activate", "topology.withhold")
                    .getBytes(ISO_8859_1)
                : frame);
    CompletableFuture<?> change = fixture.startTopologyChange();

    for (; fixture.getWallClockMs() < activationMs + 1_500; fixture.runForMs(50)) {
      assertThat(describeOutages(fixture)).containsExactly("T3[10, 0, 0]");
    }
    assertThat(change).isCompleted();
  }

  @Test
  void darkMetersStayDarkAndListedWhileTheyAreFrozenForSeconds() {
    QueryFixture fixture = new QueryFixture(Map.of()).startGateways();
    fixture.deenergizedMeters.set(30, 33);
    fixture.silentMeters.set(33, 40);
    fixture.runForMs(500);
    fixture.silentMeters.set(30, 33);
    fixture.runForMs(8_000);
    fixture.sites[3] = "b";
    fixture
        .cluster
        .listNodes("a")
        .forEach(node -> node.getDisk().setSyncLatency(250_000_000, 250_000_000));
    CompletableFuture<?> change = fixture.startTopologyChange();
    int pageCount = 0;
    int exactPageCount = 0;
    for (; !change.isDone(); fixture.runForMs(20), pageCount++) {
      QueryPage page = fixture.runQuery("outages", "");
      assertThat(page.listMatches())
          .map(match -> match.rank().id() + match.values().subList(0, 3))
          .isSubsetOf("T3[10, 0, 1]");
      if (!page.isTopologyChanging() && page.listUnreachableSites(fixture.getMap()).isEmpty()) {
        assertThat(page.listMatches()).hasSize(1);
        exactPageCount++;
      }
    }
    change.join();
    assertThat(exactPageCount).isGreaterThan(pageCount / 2);
  }

  @Test
  void zeroVoltsWithPowerAreAnOutageOnlyOnceTheMeterStops() {
    QueryFixture fixture = new QueryFixture(Map.of()).startGateways();
    fixture.zeroVoltageMeters.set(0, 20);
    fixture.runForMs(8_000);
    assertThat(describeOutages(fixture)).isEmpty();

    fixture.silentMeters.set(0, 10);
    fixture.stoppedGateways.set(1);
    fixture.runForMs(8_000);
    assertThat(describeOutages(fixture)).containsExactly("T0[10, 0, 1]");
  }

  @Test
  void aTransformerWithoutSupplyIsNoOverload() {
    QueryFixture fixture = new QueryFixture(Map.of());
    fixture.powersW[0] = 20_000;
    assertThat(listIds(fixture.startGateways().runQuery("overloads", ""))).containsExactly("T0");
    fixture.silentMeters.set(0, 10);
    fixture.runForMs(8_000);
    assertThat(fixture.listMatches("overloads")).isEmpty();
  }

  @Test
  void startTimesSurviveAMoveAndAFailover() {
    QueryFixture fixture = new QueryFixture(Map.of()).startGateways();
    long startMs = fixture.getWallClockMs();
    // T1 becomes silent, T2 keeps reporting 0 V, and T3 sends a last gasp before its silence.
    fixture.silentMeters.set(10, 20);
    fixture.deenergizedMeters.set(20, 30);
    fixture.zeroVoltageMeters.set(30, 40);
    fixture.stoppedGateways.set(4);
    fixture.powersW[50] = 20_000;
    fixture.runForMs(250);
    fixture.silentMeters.set(30, 40);
    fixture.runForMs(10_000);
    checkStartTimes(fixture, startMs);

    Arrays.fill(fixture.sites, 1, 3, "c");
    Arrays.fill(fixture.sites, 3, 6, "b");
    fixture.applyTopology();
    checkStartTimes(fixture, startMs);

    fixture.getOwner("transformer/T2").kill();
    fixture.getOwner("transformer/T5").kill();
    fixture.runForMs(4_000);
    checkStartTimes(fixture, startMs);

    fixture.silentMeters.clear();
    fixture.deenergizedMeters.clear();
    fixture.zeroVoltageMeters.clear();
    fixture.stoppedGateways.clear();
    fixture.powersW[50] = 100;
    fixture.runForMs(2_000);
    assertThat(List.of("outages", "overloads", "unreachable_transformers", "missing_meters"))
        .flatMap(fixture::listMatches)
        .isEmpty();

    long secondStartMs = fixture.getWallClockMs();
    fixture.deenergizedMeters.set(20, 30);
    fixture.powersW[50] = 20_000;
    fixture.runForMs(3_000);
    checkMatches(fixture.runQuery("outages", ""), secondStartMs, List.of("T2"));
    checkMatches(fixture.runQuery("overloads", ""), secondStartMs, List.of("T5"));
  }

  private static void checkStartTimes(QueryFixture fixture, long startMs) {
    checkMatches(fixture.runQuery("outages", ""), startMs, List.of("T1", "T2", "T3"));
    checkMatches(fixture.runQuery("overloads", ""), startMs, List.of("T5"));
    QueryPage unreachable = fixture.runQuery("unreachable_transformers", "");
    checkMatches(unreachable, startMs, List.of("T4"));
    assertThat(unreachable.listMatches().getFirst().lostFeed()).isEqualTo("gateway-4");
    checkMatches(
        fixture.runQuery("missing_meters", ""),
        startMs,
        IntStream.range(10, 50)
            .filter(meter -> meter / 10 != 2)
            .mapToObj(meter -> "M" + meter)
            .toList());
  }

  private static void checkMatches(QueryPage page, long startMs, List<String> expectedIds) {
    assertThat(listIds(page)).isEqualTo(expectedIds);
    assertThat(page.getTotalCount()).isEqualTo(expectedIds.size());
    assertThat(page.listMatches())
        .allSatisfy(match -> assertThat(match.sinceUnixMs()).isCloseTo(startMs, within(600L)));
  }

  @Test
  void pagesListEachMissingMeterOnce() {
    QueryFixture fixture = new QueryFixture(Map.of());
    fixture.silentMeters.set(1);
    fixture.powersW[44] = -500;
    fixture.startGateways().silentMeters.set(5, 55);
    fixture.runForMs(7_000);
    List<Match> matches = new ArrayList<>();
    for (Rank after = Rank.START; after != null; ) {
      QueryPage page = fixture.runQuery("missing_meters", "region/R", "", after, 3);
      assertThat(page.getTotalCount()).isEqualTo(51);
      assertThat(page.listMatches()).hasSize(3);
      matches.addAll(page.listMatches());
      after = page.findNextCursor();
    }
    List<String> expectedIds = new ArrayList<>(List.of("M44"));
    IntStream.range(5, 55)
        .filter(meter -> meter != 44)
        .forEach(meter -> expectedIds.add("M" + meter));
    expectedIds.add("M1");
    assertThat(matches).map(match -> match.rank().id()).isEqualTo(expectedIds);
    assertThat(matches.getFirst().parent()).isEqualTo("transformer/T4");
    assertThat(matches.getLast().sinceUnixMs()).isEqualTo(ActorSchema.NULL);
    assertThat(listIds(fixture.runQuery("missing_meters", "meter/M44"))).containsExactly("M44");
    assertThat(listIds(fixture.runQuery("meters", "", "m5", Rank.START, 2)))
        .containsExactly("M5", "M50");
  }

  @ParameterizedTest
  @ValueSource(strings = {"transformers", "substations"})
  void aViewWhoseOwnerIsCutOffIsAnsweredForTheReachableSites(String regionInputs) {
    QueryFixture fixture = new QueryFixture(Map.of("region_inputs", regionInputs));
    fixture.deenergizedMeters.set(0, 60);
    fixture.startGateways();
    assertThat(listIds(fixture.runQuery("outages", "substation/S2")))
        .containsExactly("T2", "T3", "T4", "T5");
    fixture.cluster.getNetwork().isolate("c");
    checkOutages(fixture, "", List.of("T0", "T1", "T2"), "c");
    checkOutages(fixture, "region/R", List.of("T0", "T1", "T2"), "c");
    checkOutages(fixture, "substation/S2", List.of("T2"), "c");
    checkOutages(fixture, "substation/S1", List.of("T1"));
    fixture.cluster.getNetwork().heal();
    fixture.cluster.getNetwork().isolate("b");
    fixture.runForMs(2_000);
    checkOutages(fixture, "substation/S2", List.of("T3", "T4", "T5"), "b");
  }

  @Test
  void anActorWithSeveralPathsToTheViewCountsOnce() {
    QueryFixture fixture =
        new QueryFixture(
            Map.of(),
            graph -> {
              List<ViewDefinition> views = new ArrayList<>(graph.views());
              views.add(createView("substation/P", "a", "transformer/T0", "transformer/T3"));
              views.add(
                  createView(
                      "substation/Q", "b", "transformer/T0", "transformer/T1", "transformer/T3"));
              views.add(createView("region/X", "c", "substation/P", "substation/Q"));
              return new Graph(views);
            });
    fixture.deenergizedMeters.set(0, 60);
    fixture.silentMeters.set(7, 12);
    fixture.startGateways();
    QueryPage outages = fixture.runQuery("outages", "region/X");
    assertThat(listIds(outages)).containsExactly("T0", "T1", "T3");
    assertThat(outages.getTotalCount()).isEqualTo(3);
    QueryPage meters = fixture.runQuery("missing_meters", "region/X");
    assertThat(listIds(meters)).contains("M7", "M11");
    assertThat(meters.getTotalCount()).isEqualTo(meters.listMatches().size());
  }

  private static ViewDefinition createView(String address, String site, String... inputs) {
    return new ViewDefinition(
        ActorAddress.parse(address),
        site,
        List.of(address),
        List.of(),
        "",
        List.of(),
        Arrays.stream(inputs).map(ActorAddress::parse).toList(),
        Map.of());
  }

  private static void checkOutages(
      QueryFixture fixture, String view, List<String> expectedIds, String... unreachableSites) {
    QueryPage page = fixture.runQuery("outages", view);
    assertThat(listIds(page)).as(view).isEqualTo(expectedIds);
    assertThat(page.listUnreachableSites(fixture.getMap()))
        .as(view)
        .containsExactly(unreachableSites);
  }

  @Test
  void parentsFollowAMoveAndAreKnownWhileTheirOwnersAreCutOff() {
    QueryFixture fixture = new QueryFixture(Map.of()).startGateways();
    assertThat(fixture.listParents("meter/M20")).containsExactly("transformer/T2");
    assertThat(fixture.listParents("transformer/T3"))
        .startsWith("substation/S2", "region_local/R@c", "region/R");
    assertThat(fixture.listParents("region/R")).isEmpty();
    fixture.sites[2] = "a";
    fixture.applyTopology();
    fixture.cluster.getNetwork().isolate("c");
    assertThat(fixture.listParents("transformer/T2"))
        .startsWith("substation/S2", "region_local/R@a", "region/R");
  }

  @Test
  void aQueryWhoseMapLacksAPartitionSaysThatItIsIncomplete() {
    QueryFixture fixture = new QueryFixture(Map.of()).startGateways();
    SimulatedCluster cluster = fixture.cluster;
    ClusterMap formerMap = fixture.getMap();
    cluster.waitForResult(
        new PartitionSplitter(cluster.createAdminClient("c"), formerMap, progress -> {})
            .splitPartition(cluster.locatePartition(ActorAddress.parse("transformer/T3")), 3));
    fixture.runForMs(3_000);

    QueryPage page =
        cluster.waitForResult(fixture.startQuery(formerMap, "meters", "", "", Rank.START, 1));
    assertThat(page.getTotalCount()).isLessThan(60);
    assertThat(page.isTopologyChanging()).isTrue();
    page = fixture.runQuery("meters", "");
    assertThat(page.getTotalCount()).isEqualTo(60);
    assertThat(page.isTopologyChanging()).isFalse();
  }

  @Test
  void aQueryOfARemoteViewInAnIsolatedSiteTakesOneTimeout() {
    QueryFixture fixture = new QueryFixture(Map.of()).startGateways();
    fixture.runQuery("meters", "");
    fixture.cluster.getNetwork().isolate("a");
    CompletableFuture<QueryPage> page =
        fixture.startQuery(fixture.getMap(), "meters", "substation/S2", "", Rank.START, 1);
    fixture.runForMs(1_300);
    assertThat(page).isCompleted();
    assertThat(page.join().listUnreachableSites(fixture.getMap())).containsExactly("b", "c");
  }

  @Test
  void theStartOfAMixedOutageSurvivesTheLossOfItsFeed() {
    QueryFixture fixture = new QueryFixture(Map.of()).startGateways();
    fixture.deenergizedMeters.set(10);
    fixture.silentMeters.set(11, 20);
    fixture.runForMs(10_000);
    long startMs = fixture.listMatches("outages").getFirst().sinceUnixMs();
    fixture.stoppedGateways.set(1);
    fixture.runForMs(8_000);
    fixture.stoppedGateways.clear();
    fixture.runForMs(2_000);
    assertThat(fixture.listMatches("outages")).map(Match::sinceUnixMs).containsExactly(startMs);
  }

  @Test
  void aMoveGivesNoStartTimeToMetersWithOnlyBackfill() {
    QueryFixture fixture = new QueryFixture(Map.of());
    fixture.backfillingGateways.set(1);
    assertThat(fixture.startGateways().listMatches("outages")).isEmpty();
    fixture.stoppedGateways.set(1);
    fixture.runForMs(7_000);
    fixture.sites[1] = "c";
    fixture.applyTopology();
    assertThat(List.of("outages", "missing_meters"))
        .flatMap(fixture::listMatches)
        .map(Match::sinceUnixMs)
        .hasSize(11)
        .containsOnly(ActorSchema.NULL);
  }
}
