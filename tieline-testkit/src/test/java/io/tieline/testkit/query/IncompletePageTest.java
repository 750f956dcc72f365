package io.tieline.testkit.query;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.engine.timeline.Report;
import io.tieline.engine.timeline.ReportRequest;
import io.tieline.engine.timeline.SampleRequest;
import io.tieline.engine.timeline.SampleSeries.Sample;
import io.tieline.protocol.event.EventPage;
import io.tieline.protocol.event.EventQuery;
import io.tieline.protocol.event.RecordedEvent;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.store.Segment;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A page, a cursor or a step that lacks anything says so. */
class IncompletePageTest {
  private static final int POWER_FIELD = 2;
  private static final long STEP_MS = 30_000;
  private static final EventQuery REGION_EVENTS =
      EventQuery.ALL.withView("region/R").withViewTypes(List.of("meter"));

  private static EventPage readPage(QueryFixture fixture, int nodeIndex, EventQuery query) {
    return fixture.cluster.waitForResult(
        fixture
            .cluster
            .listNodes("a")
            .get(nodeIndex)
            .getNode()
            .getTimelineService()
            .readEvents(query));
  }

  /** Site a has the events of T0, which only site b can then find below the region. */
  private static String logOutageBeforeMoveToUnreachableSite(QueryFixture fixture) {
    String cursor = readPage(fixture, 0, REGION_EVENTS).nextCursor();
    fixture.deenergizedMeters.set(0);
    fixture.runForMs(1_000);
    fixture.sites[0] = "b";
    fixture.applyTopology();
    fixture.cluster.getNetwork().isolate("b");
    return cursor;
  }

  @Test
  void aCursorKeepsTheViewsOfAnUnreachableSite() {
    QueryFixture fixture = new QueryFixture(Map.of()).startGateways();
    String cursor = logOutageBeforeMoveToUnreachableSite(fixture);

    EventPage page = readPage(fixture, 0, REGION_EVENTS.withCursor(cursor));

    assertThat(page.unreachableSites()).containsExactly("b");
    assertThat(page.events()).map(RecordedEvent::view).containsExactly("meter/M0");
  }

  @Test
  void aCursorThatAdvancedWithAnIncompleteScopeGetsOneGap() {
    QueryFixture fixture = new QueryFixture(Map.of()).startGateways();
    String cursor = logOutageBeforeMoveToUnreachableSite(fixture);
    EventPage during = readPage(fixture, 1, REGION_EVENTS.withCursor(cursor));
    fixture.cluster.getNetwork().heal();
    fixture.runForMs(5_000);

    EventPage after = readPage(fixture, 1, REGION_EVENTS.withCursor(during.nextCursor()));

    assertThat(during.events()).isEmpty();
    assertThat(after.gap()).isTrue();
    assertThat(readPage(fixture, 1, REGION_EVENTS.withCursor(after.nextCursor())).gap()).isFalse();
  }

  @Test
  void aReportHasNoFiguresOfASiteWithAnUnreachablePartition() {
    QueryFixture fixture = new QueryFixture(Map.of());
    int partitionId = fixture.cluster.locatePartition(ActorAddress.parse("transformer/T1"));
    assertThat(fixture.cluster.locatePartition(ActorAddress.parse("transformer/T2")))
        .isNotEqualTo(partitionId);
    fixture
        .cluster
        .listNodes("b")
        .forEach(node -> node.getNode().getReplicationHost().discardReplica(partitionId));

    Report report =
        fixture.cluster.waitForResult(
            fixture
                .getNode()
                .getTimelineService()
                .computeReport(new ReportRequest("", "outage", 0, Long.MAX_VALUE, 0)));

    assertThat(report.unreachableSites).containsExactly("b");
    assertThat(report.sourceCount).isEqualTo(40);
  }

  @Test
  @Tag("slow")
  void aFirstPageReportsALostSegment() {
    QueryFixture fixture = QueryFixture.createVaried(1).startGateways();
    for (int round = 0; round < 100 && listEventSegments(fixture).size() < 2; round++) {
      fixture.deenergizedMeters.flip(0, 10);
      fixture.runForMs(400);
    }
    fixture.runForMs(5_000);
    String fileName = listEventSegments(fixture).getFirst().getFileName();
    for (SimulatedNode node : fixture.cluster.listNodes()) {
      node.getDisk().getFiles().deleteFile(fileName);
      node.getDisk().getFiles().syncDirectory();
    }
    for (int second = 0;
        second < 60 && listEventSegments(fixture).stream().noneMatch(Segment::lost);
        second++) {
      readPage(fixture, 0, EventQuery.ALL);
      fixture.runForMs(1_000);
    }

    assertThat(listEventSegments(fixture)).anyMatch(Segment::lost);
    assertThat(readPage(fixture, 0, EventQuery.ALL.withLimit(10_000)).gap()).isTrue();
  }

  private static List<Segment> listEventSegments(QueryFixture fixture) {
    int partitionId = fixture.cluster.locatePartition(ActorAddress.parse("transformer/T0"));
    return requireNonNull(
            fixture
                .getOwner("transformer/T0")
                .getNode()
                .getPartitionHost()
                .findHistory(partitionId))
        .getCommittedCatalog()
        .listSegments(Segment.Kind.EVENTS);
  }

  @Test
  @Tag("slow")
  void aStepDoesNotDependOnTheRange() {
    QueryFixture fixture = new QueryFixture(Map.of()).startGateways();
    long startMs = (fixture.getWallClockMs() / STEP_MS + 1) * STEP_MS;
    fixture.powersW[10] = 5_000;
    fixture.runForMs(startMs + 5_000 - fixture.getWallClockMs());
    fixture.powersW[10] = 100;
    fixture.runForMs(STEP_MS + 8_000);
    assertThat(readSamples(fixture, startMs, startMs + 2 * STEP_MS)).hasSize(1);
    fixture.cluster.listNodes("b").forEach(SimulatedNode::kill);
    fixture.runForMs(STEP_MS - 10_000);
    fixture.cluster.listNodes("b").forEach(SimulatedNode::start);
    fixture.runForMs(6_000);

    assertThat(readSamples(fixture, startMs + 15_000, startMs + 16_000))
        .isEqualTo(readSamples(fixture, startMs, startMs + STEP_MS - 1))
        .map(Sample::max)
        .containsExactly(5_900L);
    assertThat(readSamples(fixture, startMs + STEP_MS, startMs + 2 * STEP_MS - 1))
        .containsExactly(
            new Sample(
                startMs + STEP_MS,
                ActorSchema.NULL,
                ActorSchema.NULL,
                ActorSchema.NULL,
                ViewStatus.STALE));
  }

  private static List<Sample> readSamples(QueryFixture fixture, long fromMs, long toMs) {
    SampleRequest request =
        new SampleRequest(ActorAddress.parse("substation/S1"), POWER_FIELD, fromMs, toMs, STEP_MS);
    return fixture
        .cluster
        .waitForResult(fixture.getNode().getTimelineService().readSamples(request))
        .listSamples();
  }
}
