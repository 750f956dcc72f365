package io.tieline.testkit.query;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.engine.catalog.placement.PlacementLimits;
import io.tieline.engine.node.Node;
import io.tieline.engine.query.QueryPage;
import io.tieline.engine.query.QueryRequest;
import io.tieline.engine.recording.EventRows;
import io.tieline.engine.timeline.Report;
import io.tieline.engine.timeline.ReportRequest;
import io.tieline.engine.timeline.TimelineService;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.event.EventQuery;
import io.tieline.protocol.event.RecordedEvent;
import io.tieline.testkit.issue.KnownIssue;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.simulation.events.OutageGrid;
import io.tieline.testkit.simulation.events.QueuedGateway;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Reports and followers while the partitions activate a change at different times. */
class ReadDuringChangeTest {
  private final OutageFixture fixture =
      new OutageFixture(
          List.of("a", "b", "c"),
          PlacementLimits.DEFAULT,
          grid -> grid.placeTransformer("T3", "S2", "b"));
  private boolean hasGap;

  private TimelineService getService(String site) {
    return fixture.cluster.listNodes(site).getFirst().getNode().getTimelineService();
  }

  @Test
  void aReportCountsEachMovingMeterOnce() {
    OutageFixture.listMeters(2).forEach(fixture::sendLastGasp);
    fixture.grid.runForMs(1_000);
    fixture.grid.placeTransformer("T2", "S2", "b");
    CompletableFuture<?> change = fixture.grid.startTopologyChange();
    List<CompletableFuture<Report>> reports = new ArrayList<>();
    while (!change.isDone()) {
      for (String site : fixture.cluster.listSites()) {
        for (String view : List.of("", "region/R")) {
          reports.add(
              getService(site)
                  .computeReport(new ReportRequest(view, "outage", 0, Long.MAX_VALUE, 0)));
        }
      }
      fixture.grid.runForMs(20);
    }
    fixture.grid.runForMs(4_000);

    assertThat(reports)
        .map(CompletableFuture::resultNow)
        .map(report -> List.of(report.sourceCount, report.sustainedCount))
        .containsOnly(List.of(12L, 4L));
  }

  private void followEvents(String site, EventQuery query, List<RecordedEvent> followedEvents) {
    var unused =
        getService(site)
            .readEvents(query)
            .thenAccept(page -> {
              followedEvents.addAll(page.events());
              hasGap |= page.gap();
              followEvents(site, query.withCursor(page.nextCursor()), followedEvents);
            });
  }

  @Test
  void aFollowerGetsEveryEventWhileATransformerIsReplaced() {
    fixture.grid.placeTransformer("T2", "S1", "b");
    fixture.grid.applyTopology();
    fixture.grid.runForMs(2_000);
    EventQuery query = EventQuery.ALL.withView("substation/S1").withTypes(List.of("outage_start"));
    Map<String, List<RecordedEvent>> eventsBySite = new TreeMap<>();
    for (String site : fixture.cluster.listSites()) {
      followEvents(site, query, eventsBySite.computeIfAbsent(site, _ -> new ArrayList<>()));
    }
    fixture.grid.runForMs(1_000);
    fixture.grid.placeTransformer("T9", "S1", "b");
    OutageFixture.listMeters(2).forEach(meter -> fixture.grid.placeMeter(meter, "T9"));
    CompletableFuture<?> change = fixture.grid.startTopologyChange();
    for (int outageCount = 0; outageCount < 50; outageCount++) {
      fixture.sendLastGasp("M20");
      fixture.grid.runForMs(20);
      fixture.restoreSupply("M20");
      fixture.grid.runForMs(20);
    }
    fixture.grid.runForMs(3_000);

    assertThat(change).isCompleted();
    assertThat(hasGap).isFalse();
    List<RecordedEvent> expectedEvents = fixture.grid.listEvents("substation/S1", "outage_start");
    assertThat(expectedEvents).filteredOn(RecordedEvent::view, "meter/M20").hasSize(50);
    assertThat(eventsBySite.values()).containsOnly(expectedEvents);
  }

  @Test
  void readsAfterAHealAreFlaggedUntilTheViewsAreRelinked() {
    OutageFixture spanning =
        new OutageFixture(
            List.of("a", "b"),
            PlacementLimits.DEFAULT,
            grid -> {
              for (int number = 4; number <= 6; number++) {
                grid.placeTransformer("T" + number, number == 4 ? "S1" : "S2", "b");
                grid.placeMeter("M" + number + "0", "T" + number);
              }
            });
    OutageGrid grid = spanning.grid;
    EventFollower follower =
        new EventFollower(spanning.cluster, "a", EventQuery.ALL.withView("substation/S1"));
    QueuedGateway gateway = new QueuedGateway(spanning.cluster, "b", "remote");
    spanning.gatewaysByMeter.put("M60", gateway);
    spanning.restoreSupply("M60");
    grid.runForMs(2_000);
    spanning.cluster.getNetwork().isolate("a");
    grid.placeTransformer("T6", "S1", "b");
    spanning.cluster.waitForResult(grid.startTopologyChange("b"));
    spanning.sendLastGasp("M60");
    grid.runForMs(3_000);
    spanning.cluster.getNetwork().heal();
    Node node = spanning.cluster.listNodes("a").getFirst().getNode();
    List<QueryPage> pages = new ArrayList<>();
    for (int step = 0; step < 250; step++) {
      node.getQueryService()
          .queryView(
              spanning.cluster.getNewestMap("a"),
              QueryRequest.VIEW_KEYS,
              ActorAddress.parse("substation/S1"),
              pages::add,
              _ -> {});
      grid.runForMs(20);
    }

    long movedKey = EventRows.computeKey("transformer/T6");
    ClusterMap map = spanning.cluster.getNewestMap("a");
    assertThat(pages)
        .filteredOn(page -> !page.isTopologyChanging() && page.listUnreachableSites(map).isEmpty())
        .isNotEmpty()
        .allMatch(page -> page.streamViewKeys().anyMatch(key -> key == movedKey));
    assertThat(grid.listEvents("substation/S1", "outage_start"))
        .anyMatch(event -> event.view().equals("meter/M60"))
        .allMatch(event -> follower.gapCount > 0 || follower.events.contains(event));
  }

  @Test
  void readsOfAnUnchangedViewAreNotFlaggedWhileTheSiteThatSkippedItIsDown() {
    fixture.cluster.getNetwork().isolate("b");
    fixture.grid.placeMeter("M14", "T1");
    fixture.cluster.waitForResult(fixture.grid.startTopologyChange("a"));
    fixture.grid.runForMs(2_000);
    fixture.cluster.listNodes("a").forEach(SimulatedNode::kill);
    fixture.cluster.getNetwork().heal();
    fixture.grid.runForMs(15_000);

    Node node = fixture.cluster.listNodes("b").getFirst().getNode();
    ClusterMap map = requireNonNull(node.getDirectory().getMap());
    CompletableFuture<QueryPage> reply = new CompletableFuture<>();
    node.getQueryService()
        .queryView(
            map,
            QueryRequest.VIEW_KEYS,
            ActorAddress.parse("substation/S2"),
            reply::complete,
            failure -> reply.completeExceptionally(new AssertionError(failure.message())));
    QueryPage page = fixture.cluster.waitForResult(reply);

    assertThat(page.listUnreachableSites(map)).isEmpty();
    KnownIssue.expectFailure(
        "topology_changing",
        () -> assertThat(page.isTopologyChanging()).as("topology_changing").isFalse());
  }
}
