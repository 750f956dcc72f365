package io.tieline.testkit.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.engine.timeline.Report;
import io.tieline.engine.timeline.ReportRequest;
import io.tieline.engine.timeline.SampleRequest;
import io.tieline.engine.timeline.SampleSeries.Sample;
import io.tieline.engine.timeline.TimelineService;
import io.tieline.protocol.event.EventQuery;
import io.tieline.protocol.event.RecordedEvent;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares the events, samples and indices of a generated storm with a computation from its script.
 * An owner in site c is killed, T4 moves from c to a, site b is cut off, and the gateway of T5
 * stops. Outages and overloads last through each of these.
 */
@ParameterizedClass
@MethodSource("listSeeds")
@Tag("slow")
class RecordedStormTest {
  private static final int METER_COUNT = 60;
  private static final int POWER_FIELD = 2;

  private static final long KILL_MS = 20_000;
  private static final long MOVE_MS = 45_000;
  private static final long CUT_MS = 70_000;
  private static final long HEAL_MS = 120_000;
  private static final long FEED_STOP_MS = 130_000;
  private static final long FEED_START_MS = 145_000;
  private static final long END_MS = 260_000;
  private static final long SUSTAINED_AFTER_MS = 25_500;

  /** A gateway's period of 200 ms, a round trip, and the recorder's delay. */
  private static final long TOLERANCE_MS = 450;

  private record Outage(int meter, boolean silent, long startMs, long endMs) {
    long computeUnknownMs() {
      return meter >= 50 && startMs < FEED_STOP_MS && endMs > FEED_START_MS
          ? FEED_START_MS - FEED_STOP_MS
          : 0;
    }
  }

  private final QueryFixture fixture;
  private final List<Outage> outages = new ArrayList<>();
  private long originMs;

  private final long seed;

  RecordedStormTest(long seed) {
    this.seed = seed;
    fixture = QueryFixture.createVaried(seed).startGateways();
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("recording.seeds", 1));
  }

  @Test
  void theRecordEqualsTheScript() {
    generateOutages(new SplittableRandom(seed));
    originMs = fixture.getWallClockMs();
    EventFollower follower = new EventFollower(fixture.cluster, "a", EventQuery.ALL.withLimit(7));
    EventFollower substationFollower =
        new EventFollower(fixture.cluster, "b", EventQuery.ALL.withView("substation/S2"));
    runStorm();

    List<RecordedEvent> events = EventFollower.readAll(fixture.cluster, "c", EventQuery.ALL);
    assertThat(events).map(RecordedEvent::id).doesNotHaveDuplicates();
    assertThat(follower.events).containsExactlyInAnyOrderElementsOf(events);
    assertThat(follower.unreachableSites).contains("b");
    assertThat(substationFollower.events)
        .containsExactlyInAnyOrderElementsOf(
            events.stream()
                .filter(event ->
                    (event.parent() == null ? event.view() : event.parent())
                        .matches("transformer/T[2-5]"))
                .toList());
    assertThat(follower.gapCount + substationFollower.gapCount).isZero();
    assertThat(
            EventFollower.readAll(
                fixture.cluster, "a", EventQuery.ALL.withNewestFirst(true).withLimit(11)))
        .containsExactlyInAnyOrderElementsOf(events)
        .isSortedAccordingTo(
            (first, second) -> Long.compare(second.recordedUnixMs(), first.recordedUnixMs()));
    IntStream.range(0, METER_COUNT).forEach(meter -> checkMeterEvents(events, meter));
    checkTransformerEvents(events);
    checkReport("", meter -> true);
    checkReport("substation/S2", meter -> meter >= 20);
    checkReport("transformer/T4", meter -> meter / 10 == 4);
    assertThat(checkSamples("region/R", meter -> true, CUT_MS + 1_500, HEAL_MS)).isGreaterThan(12);
    assertThat(
            checkSamples(
                "transformer/T5", meter -> meter >= 50, FEED_STOP_MS + 1_500, FEED_START_MS))
        .isPositive();
    assertThat(checkSamples("transformer/T4", meter -> meter / 10 == 4, 0, 0)).isGreaterThan(1);
    assertThat(readSamples("region_local/R@b", CUT_MS, HEAL_MS))
        .hasSizeGreaterThan(4)
        .noneMatch(sample -> sample.status() == ViewStatus.STALE);
  }

  /**
   * T1 loses supply as a whole inside the cut. A meter's outages are over 8 s long, or have a last
   * gasp.
   */
  private void generateOutages(SplittableRandom random) {
    IntStream.range(10, 20)
        .forEach(meter -> outages.add(new Outage(meter, meter % 2 == 0, 80_000, 110_000)));
    for (int meter = 0; meter < METER_COUNT; meter++) {
      for (long timeMs = 2_000; meter / 10 != 1 && meter % 10 != 0 && timeMs < END_MS - 100_000; ) {
        boolean silent = random.nextBoolean();
        long startMs = avoidFaults(timeMs + 1_000 * random.nextLong(1, 50));
        timeMs = avoidFaults(startMs + 1_000 * random.nextLong(silent ? 8 : 1, 45));
        outages.add(new Outage(meter, silent, startMs, timeMs));
      }
    }
  }

  /** The gateways resend nothing, so the time of a change during a fault is not observable. */
  private static long avoidFaults(long timeMs) {
    for (long[] fault :
        new long[][] {{KILL_MS, KILL_MS}, {MOVE_MS, MOVE_MS}, {FEED_STOP_MS, FEED_START_MS}}) {
      if (timeMs > fault[0] - 8_000 && timeMs < fault[1] + 5_000) {
        return fault[1] + 5_000;
      }
    }
    return timeMs;
  }

  /** M40 overloads T4 from before the failover until after the move. */
  private static long getLoadW(int meter, long timeMs) {
    return meter == 40 && timeMs >= 5_000 && timeMs < 60_000 ? 20_000 : 100 + meter;
  }

  private void runStorm() {
    for (long timeMs = 0; timeMs < END_MS; timeMs += 1_000) {
      long eventMs = timeMs;
      fixture.cluster.getWorld().schedule(timeMs * 1_000_000, () -> applyScript(eventMs));
    }
    runUntil(KILL_MS);
    SimulatedNode owner = fixture.getOwner("transformer/T3");
    owner.kill();
    runUntil(KILL_MS + 10_000);
    owner.start();
    runUntil(MOVE_MS);
    fixture.sites[4] = "a";
    fixture.applyTopology();
    runUntil(CUT_MS);
    fixture.cluster.getNetwork().isolate("b");
    runUntil(HEAL_MS - 6_000);
    checkSides();
    runUntil(HEAL_MS);
    fixture.cluster.getNetwork().heal();
    runUntil(END_MS);
  }

  private void runUntil(long timeMs) {
    fixture.runForMs(originMs + timeMs - fixture.getWallClockMs());
  }

  private void applyScript(long timeMs) {
    IntStream.range(0, METER_COUNT)
        .forEach(meter -> fixture.powersW[meter] = getLoadW(meter, timeMs));
    fixture.stoppedGateways.set(5, timeMs >= FEED_STOP_MS && timeMs < FEED_START_MS);
    for (Outage outage : outages) {
      if (outage.startMs() == timeMs || outage.endMs() == timeMs) {
        (outage.silent() ? fixture.silentMeters : fixture.deenergizedMeters)
            .set(outage.meter(), outage.startMs() == timeMs);
      }
    }
  }

  private void checkSides() {
    EventQuery query = EventQuery.ALL.withViewTypes(List.of("transformer")).withLimit(10_000);
    var inside = getService("b").readEvents(query);
    var outside = getService("a").readEvents(query);
    var report =
        getService("b")
            .computeReport(
                new ReportRequest("region/R", "outage", 0, Long.MAX_VALUE, SUSTAINED_AFTER_MS));
    assertThat(fixture.cluster.waitForResult(inside).unreachableSites()).containsExactly("a", "c");
    assertThat(inside.join().events())
        .filteredOn(event -> event.view().equals("transformer/T1"))
        .hasSize(2);
    assertThat(fixture.cluster.waitForResult(outside).unreachableSites()).containsExactly("b");
    assertThat(outside.join().events()).isNotEmpty().noneMatch(event -> event.site().equals("b"));
    assertThat(fixture.cluster.waitForResult(report).unreachableSites).containsExactly("a", "c");
    assertThat(report.join().sourceCount).isEqualTo(20);
  }

  private TimelineService getService(String site) {
    return fixture.cluster.listNodes(site).getFirst().getNode().getTimelineService();
  }

  private void checkMeterEvents(List<RecordedEvent> events, int meter) {
    long[] expectedMs =
        outages.stream()
            .filter(outage -> outage.meter() == meter)
            .flatMapToLong(outage -> LongStream.of(outage.startMs(), outage.endMs()))
            .toArray();
    checkTimes(events, "meter/M" + meter, "outage", expectedMs);
  }

  private void checkTransformerEvents(List<RecordedEvent> events) {
    checkTimes(events, "transformer/T1", "outage", 80_000, 110_000);
    for (int index = 0; index < 6; index++) {
      checkTimes(
          events,
          "transformer/T" + index,
          "overload",
          index == 4 ? new long[] {5_000, 60_000} : new long[0]);
    }
    List<RecordedEvent> feedEvents =
        events.stream()
            .filter(
                event -> event.type().startsWith("feed_") && event.unixMs() > originMs + HEAL_MS)
            .toList();
    assertThat(feedEvents)
        .map(event -> event.type() + " " + event.view())
        .containsExactly("feed_lost transformer/T5", "feed_restored transformer/T5");
    assertThat(feedEvents.getFirst().value())
        .containsEntry("feed", "gateway-5")
        .containsEntry("unreachable_source_count", 10L);
  }

  /** {@code expectedMs} alternates between starts and ends. */
  private void checkTimes(
      List<RecordedEvent> events, String view, String condition, long... expectedMs) {
    List<RecordedEvent> actual =
        events.stream()
            .filter(event -> event.view().equals(view) && event.type().startsWith(condition))
            .toList();
    assertThat(actual).as("%s of %s", condition, view).hasSize(expectedMs.length);
    for (int index = 0; index < expectedMs.length; index++) {
      RecordedEvent event = actual.get(index);
      assertThat(event.type()).isEqualTo(condition + (index % 2 == 0 ? "_start" : "_end"));
      assertThat(event.unixMs() - originMs)
          .as("%s", event)
          .isCloseTo(expectedMs[index], within(TOLERANCE_MS));
      if (index % 2 == 1) {
        assertThat(event.value()).containsEntry("start_unix_ms", actual.get(index - 1).unixMs());
      }
    }
  }

  private void checkReport(String view, IntPredicate isSelected) {
    long fromMs = 30_500;
    long toMs = 150_500;
    List<Outage> selected =
        outages.stream()
            .filter(outage ->
                isSelected.test(outage.meter())
                    && outage.startMs() > fromMs
                    && outage.startMs() < toMs)
            .toList();
    LongSummaryStatistics sustainedMs =
        selected.stream()
            .mapToLong(outage -> outage.endMs() - outage.startMs() - outage.computeUnknownMs())
            .filter(knownMs -> knownMs > SUSTAINED_AFTER_MS)
            .summaryStatistics();
    long momentaryCount =
        selected.stream()
            .filter(outage -> outage.endMs() - outage.startMs() <= SUSTAINED_AFTER_MS)
            .count();

    Report report =
        fixture.cluster.waitForResult(
            getService("a")
                .computeReport(
                    new ReportRequest(
                        view, "outage", originMs + fromMs, originMs + toMs, SUSTAINED_AFTER_MS)));

    assertThat(report.sourceCount)
        .isEqualTo(IntStream.range(0, METER_COUNT).filter(isSelected).count());
    assertThat(List.of(report.sustainedCount, report.momentaryCount, report.unclassifiedCount))
        .as("sustained, momentary and unclassified in '%s'", view)
        .containsExactly(
            sustainedMs.getCount(),
            momentaryCount,
            selected.size() - sustainedMs.getCount() - momentaryCount);
    assertThat(report.sustainedMs)
        .isCloseTo(sustainedMs.getSum(), within(TOLERANCE_MS * sustainedMs.getCount()));
    assertThat(report.unknownSourceMs)
        .isCloseTo(
            isSelected.test(50) ? 10 * (FEED_START_MS - FEED_STOP_MS) : 0,
            within(20 * TOLERANCE_MS));
  }

  private List<Sample> readSamples(String view, long fromMs, long toMs) {
    SampleRequest request =
        new SampleRequest(
            ActorAddress.parse(view), POWER_FIELD, originMs + fromMs, originMs + toMs, 1);
    return fixture.cluster.waitForResult(getService("a").readSamples(request)).listSamples();
  }

  /**
   * Returns the number of known samples. The view was stale from {@code staleFromMs} to {@code
   * staleToMs}.
   */
  private int checkSamples(String view, IntPredicate isSelected, long staleFromMs, long staleToMs) {
    List<Sample> samples = readSamples(view, 0, END_MS);
    long stepMs = samples.get(1).unixMs() - samples.getFirst().unixMs();
    // A transformer is polled once a second, as often as the script changes.
    long marginMs = stepMs == 60_000 ? 1_000 + TOLERANCE_MS : TOLERANCE_MS;
    int knownCount = 0;
    for (Sample sample : samples) {
      long startMs = sample.unixMs() - originMs;
      if (startMs < staleToMs && startMs + stepMs > staleFromMs) {
        assertThat(sample)
            .isEqualTo(
                new Sample(
                    sample.unixMs(),
                    ActorSchema.NULL,
                    ActorSchema.NULL,
                    ActorSchema.NULL,
                    ViewStatus.STALE));
      } else if (sample.status() != ViewStatus.STALE) {
        knownCount++;
        LongSummaryStatistics inner =
            summarizePower(isSelected, startMs + marginMs, startMs + stepMs - marginMs);
        LongSummaryStatistics outer =
            summarizePower(isSelected, startMs - marginMs, startMs + stepMs + marginMs);
        // Changes of one second arrive in any order, so a row can lie between two states of the
        // script.
        long slackW = 160L * 4;
        assertThat(sample.min())
            .as("%s %s", view, sample)
            .isBetween(outer.getMin() - slackW, inner.getMin());
        assertThat(sample.max())
            .as("%s %s", view, sample)
            .isBetween(inner.getMax(), outer.getMax() + slackW);
        assertThat((double) sample.mean())
            .as("%s %s", view, sample)
            .isCloseTo(
                summarizePower(isSelected, startMs, startMs + stepMs).getAverage(),
                within(
                    1
                        + (double)
                                (sumChangesW(isSelected, startMs - marginMs, startMs + stepMs)
                                    * marginMs)
                            / (double) stepMs));
      }
    }
    return knownCount;
  }

  /** Each change that arrives late shifts the mean by its size times its share of the interval. */
  private long sumChangesW(IntPredicate isSelected, long fromMs, long toMs) {
    return LongStream.iterate(fromMs, timeMs -> timeMs < toMs, timeMs -> timeMs + 100)
        .mapToObj(timeMs -> summarizePower(isSelected, timeMs, timeMs + 200))
        .mapToLong(pair -> pair.getMax() - pair.getMin())
        .sum();
  }

  /** A silent meter keeps its last power. */
  private LongSummaryStatistics summarizePower(IntPredicate isSelected, long fromMs, long toMs) {
    return LongStream.iterate(fromMs, timeMs -> timeMs < toMs, timeMs -> timeMs + 100)
        .map(timeMs ->
            IntStream.range(0, METER_COUNT)
                    .filter(isSelected)
                    .mapToLong(meter -> getLoadW(meter, timeMs))
                    .sum()
                - outages.stream()
                    .filter(outage ->
                        !outage.silent()
                            && isSelected.test(outage.meter())
                            && outage.startMs() <= timeMs
                            && timeMs < outage.endMs())
                    .mapToLong(outage -> getLoadW(outage.meter(), timeMs))
                    .sum())
        .summaryStatistics();
  }
}
