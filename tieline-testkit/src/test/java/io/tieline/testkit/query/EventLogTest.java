package io.tieline.testkit.query;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.rule.RuleAdministration;
import io.tieline.engine.rule.book.Restoration;
import io.tieline.engine.rule.book.Rule;
import io.tieline.engine.timeline.Report;
import io.tieline.engine.timeline.ReportRequest;
import io.tieline.engine.timeline.TimelineService;
import io.tieline.engine.topology.PartitionSplitter;
import io.tieline.protocol.event.EventPage;
import io.tieline.protocol.event.EventQuery;
import io.tieline.protocol.event.RecordedEvent;
import io.tieline.store.Segment;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The event log through restarts, rollbacks, expiry and random faults. */
class EventLogTest {
  private static final EventQuery METER_EVENTS = EventQuery.ALL.withViewTypes(List.of("meter"));

  private static List<String> describeEvents(List<RecordedEvent> events) {
    return events.stream().map(event -> event.type() + " " + event.view()).toList();
  }

  private static EventPage readPage(QueryFixture fixture, EventQuery query) {
    return fixture.cluster.waitForResult(fixture.getNode().getTimelineService().readEvents(query));
  }

  private static Report computeReport(QueryFixture fixture) {
    return fixture.cluster.waitForResult(
        fixture
            .getNode()
            .getTimelineService()
            .computeReport(new ReportRequest("", "outage", 0, Long.MAX_VALUE, 300_000)));
  }

  @Test
  @Tag("slow")
  void aStoppedSiteIsUnknownTimeAndNoOutage() {
    QueryFixture fixture = new QueryFixture(Map.of()).startGateways();
    fixture.deenergizedMeters.set(10);
    fixture.runForMs(1_000);
    EventFollower follower = new EventFollower(fixture.cluster, "a", METER_EVENTS);
    fixture.cluster.listNodes("b").forEach(SimulatedNode::kill);
    fixture.runForMs(30_000);
    fixture.cluster.listNodes("b").forEach(SimulatedNode::start);
    fixture.runForMs(15_000);
    fixture.deenergizedMeters.clear();
    fixture.runForMs(1_000);

    assertThat(describeEvents(follower.events))
        .containsExactly("outage_start meter/M10", "outage_end meter/M10");
    assertThat((Long) follower.events.getLast().value().get("unknown_ms"))
        .isBetween(30_000L, 35_000L);
    assertThat(computeReport(fixture).unknownSourceMs).isBetween(20 * 30_000L, 20 * 35_000L);
    assertThat(follower.gapCount).isZero();
  }

  @Test
  void aPlannedHandoverMakesNoSiteUnreachable() {
    QueryFixture fixture = new QueryFixture(Map.of()).startGateways();
    int partitionId = fixture.getMap().getSites().getFirst().partitions().getFirst().id();
    SimulatedNode owner = requireNonNull(fixture.cluster.findOwner(partitionId));
    SimulatedNode successor =
        fixture.cluster.listNodes(owner.getSite()).stream()
            .filter(node -> !node.equals(owner))
            .findFirst()
            .orElseThrow();
    List<CompletableFuture<EventPage>> pages = new ArrayList<>();

    requireNonNull(owner.getNode().getPartitionHost().findReplica(partitionId))
        .transferLeadership(successor.getName());
    for (int count = 0; count < 40; count++) {
      pages.add(fixture.getNode().getTimelineService().readEvents(METER_EVENTS));
      fixture.runForMs(1);
    }

    assertThat(pages)
        .allSatisfy(
            page -> assertThat(fixture.cluster.waitForResult(page).unreachableSites()).isEmpty());
    assertThat(fixture.cluster.findOwner(partitionId)).isSameAs(successor);
  }

  /** A region links no substation, and S2 is in none of its local views. */
  @Test
  void aRegionsRulesAndEventsIncludeItsSubstations() {
    QueryFixture fixture = new QueryFixture(Map.of()).startGateways();
    Rule rule =
        new Rule(
            "rule",
            ActorAddress.parse("substation/*"),
            "meter_count",
            1,
            0,
            0,
            false,
            "",
            5_000,
            Rule.DEFAULT_MAX_HELD_PERCENT,
            Rule.DEFAULT_MAX_CLOCK_LAG_MS,
            "",
            false,
            Rule.DEFAULT_RESTORE_AFTER_MS,
            0,
            Restoration.createDefault(0),
            "",
            ActorAddress.parse("region/R"));
    fixture.cluster.waitForResult(
        new RuleAdministration(fixture.cluster.createAdminClient("a"), fixture.getMap())
            .replaceRules(List.of(rule)));
    fixture.runForMs(10_000);
    EventQuery decisions = EventQuery.ALL.withTypes(List.of("decision"));

    assertThat(describeEvents(readPage(fixture, decisions.withView("region/R")).events()))
        .containsExactlyInAnyOrder(
            "decision substation/S0", "decision substation/S1", "decision substation/S2");
    assertThat(readPage(fixture, decisions).events().getFirst().value())
        .containsEntry("sends_command", false);
    assertThat(readPage(fixture, decisions.withView("transformer/T2")).events()).isEmpty();
  }

  /** The gateway returns after the move, and within the silence timeout after the gap. */
  @Test
  void aGapMovesWithItsSilentMeters() {
    QueryFixture fixture = new QueryFixture(Map.of());
    fixture.usesFeeds = false;
    fixture.startGateways();
    EventFollower follower = new EventFollower(fixture.cluster, "a", METER_EVENTS);
    fixture.silentMeters.set(10, 20);
    fixture.cluster.listNodes("b").forEach(SimulatedNode::kill);
    fixture.runForMs(30_000);
    fixture.cluster.listNodes("b").forEach(SimulatedNode::start);
    fixture.runForMs(1_500);
    fixture.sites[1] = "c";
    fixture.applyTopology();
    fixture.silentMeters.clear(11, 20);
    fixture.runForMs(10_000);

    assertThat(describeEvents(follower.events)).containsExactly("outage_start meter/M10");
    assertThat(follower.events.getFirst().unixMs())
        .isGreaterThan(fixture.getWallClockMs() - 20_000);
  }

  @Test
  void metersOfALostSplitHaveNoOutage() {
    QueryFixture fixture = new QueryFixture(Map.of());
    fixture.usesFeeds = false;
    fixture.startGateways();
    List<SimulatedNode> nodes = fixture.cluster.listNodes("c");
    var images = nodes.stream().map(node -> node.getDisk().captureImage()).toList();
    fixture.cluster.waitForResult(
        new PartitionSplitter(fixture.cluster.createAdminClient("c"), fixture.getMap(), _ -> {})
            .splitPartition(
                fixture.cluster.locatePartition(ActorAddress.parse("transformer/T3")), 2));
    fixture.runForMs(1_000);
    fixture.silentMeters.set(30, 60);
    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).losePower();
      nodes.get(index).getDisk().restoreImage(images.get(index));
    }
    fixture.runForMs(20_000);
    nodes.forEach(SimulatedNode::start);
    fixture.runForMs(5_000);
    fixture.silentMeters.clear();
    fixture.runForMs(10_000);

    assertThat(describeEvents(readPage(fixture, METER_EVENTS).events())).isEmpty();
  }

  @Test
  void historyFromBeforeAMetersFirstCurrentReadingIsNoOutage() {
    QueryFixture fixture = new QueryFixture(Map.of());
    fixture.backfillingGateways.set(1);
    fixture.startGateways();
    EventFollower follower = new EventFollower(fixture.cluster, "a", METER_EVENTS);
    fixture.runForMs(15_000);
    fixture.backfillingGateways.clear();
    fixture.runForMs(2_000);
    assertThat(follower.events).isEmpty();
    fixture.silentMeters.set(10);
    fixture.runForMs(8_000);
    assertThat(describeEvents(follower.events)).containsExactly("outage_start meter/M10");
  }

  @Test
  @Tag("slow")
  void aSlowMeterHasItsOwnTimeoutAfterAGap() {
    QueryFixture fixture = new QueryFixture(Map.of()).startGateways();
    fixture.reportIntervalsS.put("M10", 10);
    fixture.applyTopology();
    EventFollower follower = new EventFollower(fixture.cluster, "a", METER_EVENTS);
    fixture.silentMeters.set(10);
    fixture.cluster.listNodes("b").forEach(SimulatedNode::kill);
    fixture.runForMs(30_000);
    fixture.cluster.listNodes("b").forEach(SimulatedNode::start);
    fixture.runForMs(20_000);
    assertThat(follower.events).isEmpty();
    fixture.runForMs(20_000);
    assertThat(describeEvents(follower.events)).containsExactly("outage_start meter/M10");
  }

  @Test
  void aRollbackIsAGapAfterWhichNoEventIsSkipped() {
    QueryFixture fixture = new QueryFixture(Map.of()).startGateways();
    List<SimulatedNode> nodes = fixture.cluster.listNodes("b");
    var images = nodes.stream().map(node -> node.getDisk().captureImage()).toList();
    fixture.deenergizedMeters.set(10, 12);
    fixture.runForMs(1_000);
    EventPage before = readPage(fixture, METER_EVENTS);
    fixture.deenergizedMeters.clear();
    fixture.deenergizedMeters.set(13, 19);
    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).losePower();
      nodes.get(index).getDisk().restoreImage(images.get(index));
    }
    nodes.forEach(SimulatedNode::start);
    fixture.runForMs(20_000);

    EventPage after = readPage(fixture, METER_EVENTS.withCursor(before.nextCursor()));

    assertThat(before.events()).hasSize(2);
    assertThat(after.gap()).isTrue();
    assertThat(after.events())
        .hasSize(6)
        .map(RecordedEvent::id)
        .doesNotContainAnyElementsOf(before.events().stream().map(RecordedEvent::id).toList());
    assertThat(readPage(fixture, METER_EVENTS.withCursor(after.nextCursor())).gap()).isFalse();
  }

  @Test
  @Tag("slow")
  void aCursorBehindExpiredEventsGetsAGap() {
    QueryFixture fixture = QueryFixture.createVaried(1).startGateways();
    String cursor = readPage(fixture, METER_EVENTS).nextCursor();
    fixture
        .cluster
        .listNodes("a")
        .forEach(node ->
            node.getNode()
                .getPartitionHost()
                .getHistoryService()
                .getFiles()
                .getInventory()
                .setMaxBytes(40_000));
    for (int round = 0; round < 300; round++) {
      fixture.deenergizedMeters.flip(0, 10);
      fixture.runForMs(400);
    }
    fixture.runForMs(5_000);

    EventPage page = readPage(fixture, METER_EVENTS.withCursor(cursor).withLimit(10_000));

    assertThat(page.gap()).isTrue();
    assertThat(page.events().getFirst().unixMs()).isGreaterThan(fixture.getWallClockMs() - 115_000);
    assertThat(computeReport(fixture).retainedFromUnixMs)
        .isCloseTo(page.events().getFirst().unixMs(), within(1_000L));
    assertThat(readPage(fixture, METER_EVENTS.withCursor(page.nextCursor())).gap()).isFalse();
  }

  @Test
  void theOutageOfARemovedMeterEnds() {
    QueryFixture fixture = new QueryFixture(Map.of()).startGateways();
    fixture.silentMeters.set(31);
    fixture.runForMs(8_000);
    assertThat(computeReport(fixture).unclassifiedCount).isEqualTo(1);
    fixture.removedMeters.set(31);
    fixture.applyTopology();

    assertThat(describeEvents(readPage(fixture, METER_EVENTS.withView("transformer/T3")).events()))
        .containsExactly("outage_start meter/M31", "outage_end meter/M31");
    assertThat(computeReport(fixture).unclassifiedCount).isZero();
    assertThat(readPage(fixture, EventQuery.ALL.withTypes(List.of("topology_change"))).events())
        .anyMatch(event ->
            event.view().equals("site/c")
                && Long.valueOf(1).equals(event.value().get("departed_count")));
  }

  @Test
  void aWaitingRequestEndsWithTheNextEvent() {
    QueryFixture fixture = new QueryFixture(Map.of()).startGateways();
    var page = fixture.getNode().getTimelineService().readEvents(METER_EVENTS.withWaitMs(20_000));
    fixture.runForMs(5_000);
    assertThat(page).isNotDone();
    fixture.deenergizedMeters.set(55);
    fixture.runForMs(800);

    assertThat(page).isDone();
    assertThat(describeEvents(page.join().events())).containsExactly("outage_start meter/M55");
    assertThatThrownBy(() ->
            readPage(
                fixture, METER_EVENTS.withNewestFirst(true).withCursor(page.join().nextCursor())))
        .hasMessageContaining("the same order");
  }

  @Test
  void aWaitingRequestEndsWhenItsCallerHasLeft() {
    QueryFixture fixture = new QueryFixture(Map.of()).startGateways();
    AtomicBoolean hasCallerLeft = new AtomicBoolean();
    TimelineService service = fixture.getNode().getTimelineService();
    var page = service.readEvents(METER_EVENTS.withWaitMs(30_000), hasCallerLeft::get);
    fixture.runForMs(1_000);
    assertThat(page).isNotDone();
    hasCallerLeft.set(true);
    fixture.runForMs(800);
    assertThat(page).isCompleted();
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("recording.seeds", 1));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  @Tag("slow")
  void startsAndEndsAlternateThroughRandomFaults(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    QueryFixture fixture = QueryFixture.createVaried(seed).startGateways();
    EventFollower follower = new EventFollower(fixture.cluster, "a", EventQuery.ALL.withLimit(50));
    flipMeters(fixture, random, 1_000);
    for (int round = 0; round < 12; round++) {
      String site = random.nextBoolean() ? "b" : "c";
      SimulatedNode node = fixture.cluster.listNodes(site).get(random.nextInt(3));
      switch (random.nextInt(3)) {
        case 0 -> {
          node.losePower();
          fixture.runForMs(random.nextInt(3_000));
          node.start();
        }
        case 1 -> {
          fixture.cluster.getNetwork().isolate(site);
          fixture.runForMs(random.nextInt(3_000));
          fixture.cluster.getNetwork().heal();
        }
        default -> {
          fixture.sites[3 + random.nextInt(3)] = site;
          fixture.applyTopology();
        }
      }
      fixture.runForMs(3_000);
    }
    fixture.runForMs(80_000 - 12 * 3_000);

    List<RecordedEvent> events =
        EventFollower.readAll(fixture.cluster, "b", EventQuery.ALL.withLimit(1_000));
    assertThat(follower.events.stream().map(RecordedEvent::id).sorted().toList())
        .isEqualTo(events.stream().map(RecordedEvent::id).sorted().toList());
    assertThat(follower.gapCount).isZero();
    Map<String, Long> startsMs = new HashMap<>();
    for (RecordedEvent event : events) {
      if (event.type().equals("outage_start")) {
        assertThat(startsMs.put(event.view(), event.unixMs())).as("%s", event).isNull();
      } else if (event.type().equals("outage_end")) {
        assertThat(startsMs.remove(event.view()))
            .as("%s", event)
            .isEqualTo(event.value().get("start_unix_ms"));
      }
    }
    assertThat(startsMs.keySet().stream().filter(view -> view.startsWith("meter/")))
        .containsExactlyInAnyOrderElementsOf(
            fixture.deenergizedMeters.stream().mapToObj(meter -> "meter/M" + meter).toList());
    assertThat(fixture.cluster.listNodes())
        .anyMatch(node -> {
          PartitionHost host = node.getNode().getPartitionHost();
          return host.listPartitionIds().stream()
              .map(id -> Objects.requireNonNull(host.findHistory(id)).getCommittedCatalog())
              .anyMatch(catalog -> !catalog.listSegments(Segment.Kind.EVENTS).isEmpty());
        });
  }

  private static void flipMeters(
      QueryFixture fixture, SplittableRandom random, int remainingCount) {
    random.ints(10, 0, 60).forEach(fixture.deenergizedMeters::flip);
    if (remainingCount > 0) {
      fixture
          .cluster
          .getWorld()
          .schedule(70_000_000, () -> flipMeters(fixture, random, remainingCount - 1));
    }
  }
}
