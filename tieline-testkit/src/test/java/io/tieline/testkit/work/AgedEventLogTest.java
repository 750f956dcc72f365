package io.tieline.testkit.work;

import static io.tieline.testkit.work.AgedPartition.DAY_MS;
import static io.tieline.testkit.work.AgedPartition.SECOND_NS;
import static io.tieline.testkit.work.AgedPartition.SUSTAINED_AFTER_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.timeline.Report;
import io.tieline.engine.timeline.ReportRequest;
import io.tieline.protocol.event.EventPage;
import io.tieline.protocol.event.EventQuery;
import io.tieline.store.Segment;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.work.AgedPartition.Outage;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** A read of 400 days of events costs what its range holds, and ends with its caller. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class AgedEventLogTest {
  private static final long MS = 1_000_000;

  private final AgedPartition partition =
      new AgedPartition(new SimulatedWorld(1), 200, 1, List.of())
          .logEvents(AgedPartition.EVENT_DAY_COUNT, 1)
          .logSamples(4);
  private final SimulatedNode node = partition.getOwner();
  private final long storedBytes = partition.countStoredBytes(Segment.Kind.EVENTS);

  /** Empties the caches of pages and indexes. */
  @BeforeEach
  void restartNode() {
    node.kill();
    node.start();
    partition.waitUntil("the node is ready", node::isReady);
    partition.world.runFor(SECOND_NS);
  }

  @AfterEach
  void resetSearchLatency() {
    node.getDisk().setSearchLatency(0, 0);
  }

  private void checkReport(ReportRequest request, CompletableFuture<Report> result) {
    partition.waitUntil("the report has ended", result::isDone);
    Report report = result.join();
    List<Long> durationsMs =
        partition.outages.stream()
            .filter(outage ->
                outage.startMs() >= request.fromUnixMs()
                    && outage.startMs() <= request.toUnixMs()
                    && (request.view().isEmpty()
                        || AgedPartition.getTransformer(outage.meter())
                            .toString()
                            .equals(request.view())))
            .map(outage -> outage.endMs() - outage.startMs())
            .toList();
    List<Long> sustainedMs = durationsMs.stream().filter(ms -> ms > SUSTAINED_AFTER_MS).toList();
    assertThat(report.unreachableSites).isEmpty();
    assertThat(
            List.of(
                report.sourceCount,
                report.momentaryCount + report.sustainedCount,
                report.sustainedMs))
        .as(request.toString())
        .containsExactly(
            request.view().isEmpty() ? 200L : 50L,
            (long) durationsMs.size(),
            sustainedMs.stream().mapToLong(Long::longValue).sum());
  }

  private void checkReport(ReportRequest request) {
    checkReport(request, partition.getTimeline().computeReport(request));
  }

  @Test
  void aReportOfAnEarlyMonthReadsThatMonth() {
    long byteCount =
        partition.measureSearchedBytes(
            () -> checkReport(partition.createReportRequest("", 360, 330)));

    assertThat(byteCount).isBetween(storedBytes / 20, storedBytes / 3);
  }

  @Test
  void reportsOfAnyRangeAreExact() {
    SplittableRandom random = new SplittableRandom(1);
    for (int index = 0; index < 10; index++) {
      Outage first = partition.outages.get(random.nextInt(partition.outages.size()));
      long lengthMs = (1L << random.nextInt(35)) - 1;
      checkReport(
          new ReportRequest(
              index % 2 == 0 ? "" : AgedPartition.getTransformer(first.meter()).toString(),
              "outage",
              first.startMs() - (index < 5 ? 0 : lengthMs),
              first.startMs() + (index < 5 ? lengthMs : 0),
              SUSTAINED_AFTER_MS));
    }
    // Only the starts of the longest interruptions precede the log.
    checkReport(partition.createReportRequest("", 600, 400));
  }

  @Test
  void aReportThatTakesOver20SecondsIsExact() {
    node.getDisk().setSearchLatency(250 * MS, 300 * MS);
    long startNs = partition.world.getTimeNs();

    checkReport(partition.createReportRequest("transformer/T1", 600, 0));

    assertThat(partition.world.getTimeNs() - startNs).isGreaterThan(20 * SECOND_NS);
  }

  @Test
  void aDayOfEventsReadsThatDayInEitherOrder() {
    long fromMs = partition.endMs - 200 * DAY_MS - DAY_MS / 2;
    long expectedCount =
        partition.outages.stream()
            .flatMap(outage -> Stream.of(outage.startMs(), outage.endMs()))
            .filter(unixMs -> unixMs >= fromMs && unixMs <= fromMs + DAY_MS)
            .count();
    for (boolean newestFirst : new boolean[] {false, true}) {
      EventQuery query =
          new EventQuery(
              "", List.of(), List.of(), fromMs, fromMs + DAY_MS, newestFirst, 10_000, "", 0);
      long byteCount =
          partition.measureSearchedBytes(() -> {
            EventPage page =
                partition.cluster.waitForResult(partition.getTimeline().readEvents(query));
            assertThat(page.hasMore()).isFalse();
            assertThat(page.events()).hasSize((int) expectedCount);
          });
      assertThat(byteCount).isLessThan(storedBytes / 5);
    }
  }

  @Test
  void aDayOfOneViewReadsItsSamples() {
    long byteCount = partition.measureSearchedBytes(() -> partition.readSampleDay(20));

    assertThat(byteCount).isLessThan(partition.countStoredBytes(Segment.Kind.SAMPLES) / 5);
  }

  @Test
  void reportsDelayNoOtherReadAndEndWithTheirCallers() {
    node.getDisk().setSearchLatency(MS, MS);
    boolean[] haveCallersLeft = {false};
    List<CompletableFuture<Report>> reports = new ArrayList<>();
    for (int index = 0; index < 300; index++) {
      reports.add(
          partition
              .getTimeline()
              .computeReport(partition.createReportRequest("", 600, 0), () -> haveCallersLeft[0]));
    }
    partition.world.runFor(SECOND_NS / 2);

    EventPage page =
        partition.cluster.waitForResult(partition.getTimeline().readEvents(EventQuery.ALL));
    assertThat(page.unreachableSites()).isEmpty();
    assertThat(page.events()).hasSize(EventQuery.ALL.limit());
    assertThat(reports).as("refused reports").filteredOn(CompletableFuture::isDone).hasSize(44);

    haveCallersLeft[0] = true;
    partition.world.runFor(2 * SECOND_NS);
    assertThat(reports).allMatch(CompletableFuture::isCompletedExceptionally);
    long searchCount = node.getDisk().getSearchCount();
    partition.world.runFor(SECOND_NS);
    assertThat(node.getDisk().getSearchCount()).isEqualTo(searchCount);
  }
}
