package io.tieline.testkit.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.catalog.placement.PlacementLimits;
import io.tieline.engine.timeline.Report;
import io.tieline.engine.timeline.ReportRequest;
import io.tieline.engine.timeline.TimelineService;
import io.tieline.protocol.event.EventQuery;
import io.tieline.protocol.event.RecordedEvent;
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
}
