package io.tieline.testkit.partition;

import static io.tieline.protocol.ingest.EventResult.SAVED;
import static io.tieline.protocol.link.ViewStatus.DEGRADED;
import static io.tieline.protocol.link.ViewStatus.FRESH;
import static io.tieline.testkit.partition.ScriptedCluster.NULL;
import static io.tieline.testkit.partition.ScriptedCluster.createTransformer;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.testkit.partition.ScriptedCluster.Reading;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which saved readings make a meter live, and which values are no readings. */
class CurrentEventTest {
  private static final String VIEW = "transformer/T";
  private static final long INTERVAL_MS = 2_000;
  private static final long PROBATION_MS = 30_000;
  private static final long DAY_MS = 86_400_000;

  private final ScriptedCluster cluster =
      new ScriptedCluster(
          List.of(
              List.of(createTransformer("T", 250_000, "M"), createTransformer("unrated", 0, "U"))));
  private final ScriptedPartition partition = cluster.getPartition(0);
  private boolean numbered = true;
  private long sequence;

  @AfterEach
  void checkReplicasAgree() {
    assertThat(partition.writeFollowerSnapshot()).isEqualTo(partition.writeLeaderSnapshot());
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "true, 1600", "false, 0", "false, 1600"})
  void backlogIsHeldUntilItIsDrained(boolean hasSequences, long drainIntervalMs) {
    numbered = hasSequences;
    long timestampMs = reportLive(3, timeMs -> timeMs);
    partition.deposeLeader();
    cluster.runForMs(20_000);
    partition.electLeader();
    cluster.runForMs(100);
    drainBacklog(timestampMs, drainIntervalMs);
  }

  @Test
  void clockInSecondsIsLiveAfterBackfillOfAnOutage() {
    reportLive(3, timeMs -> timeMs / 1_000);
    for (int index = 0; index < 40; index++) {
      report(getNowMs() / 1_000, true);
      cluster.runForMs(INTERVAL_MS);
    }
    passProbation(timeMs -> timeMs / 1_000);
  }

  @Test
  void backlogIsHeldAfterRestartOfAllReplicas() {
    long timestampMs = reportLive(3, timeMs -> timeMs);
    partition.deposeLeader();
    cluster.runForMs(50_000);
    partition.restartReplicas();
    partition.electLeader();
    cluster.runForMs(100);
    drainBacklog(timestampMs, 0);
  }

  @Test
  void backlogIsHeldIfTheNewOwnerAppliedTheLastEntryLate() {
    long timestampMs = reportLive(5, timeMs -> timeMs);
    cluster.submit(0, "", false, List.of(ScriptedCluster.createReading("U", 1, 100)));
    partition.deposeLeaderWithDelayedCommit(() -> cluster.runForMs(20_000));
    partition.electLeader();
    cluster.runForMs(100);
    assertThat(report(timestampMs + INTERVAL_MS, false)).isEqualTo(DEGRADED);
  }

  @Test
  void briefRestartOfAllReplicasDelaysNoReading() {
    passProbation(timeMs -> timeMs - DAY_MS);
    partition.deposeLeader();
    partition.restartReplicas();
    partition.electLeader();
    cluster.runForMs(100);
    assertThat(cluster.read(VIEW).status()).isEqualTo(DEGRADED);
    reportLive(3, timeMs -> timeMs - DAY_MS);
  }

  @Test
  void outageThatAWrongWallClockOverstatedDelaysNoReading() {
    reportLive(3, timeMs -> timeMs);
    partition.deposeLeader();
    cluster.runForMs(20_000);
    cluster.loop.stepWallClock(230_000);
    partition.restartReplicas();
    partition.electLeader();
    cluster.runForMs(2_000);
    cluster.loop.stepWallClock(-230_000);
    reportLive(3, timeMs -> timeMs);
  }

  @Test
  void wallClockThatStepsForwardAndBackDoesNotShortenAnOutage() {
    long timestampMs = reportLive(3, timeMs -> timeMs);
    partition.deposeLeader();
    cluster.runForMs(20_000);
    partition.restartReplicas();
    partition.electLeader();
    for (long stepMs : new long[] {0, 230_000, -230_000}) {
      cluster.loop.stepWallClock(stepMs);
      cluster.runForMs(2_000);
    }
    drainBacklog(timestampMs, 0);
  }

  @Test
  void gatewayThatFallsBehindGraduallyIsHeld() {
    long timestampMs = reportLive(3, timeMs -> timeMs);
    for (int index = 0; index < 40; index++) {
      timestampMs += INTERVAL_MS;
      assertThat(report(timestampMs, false)).isEqualTo(index > 9 ? DEGRADED : FRESH);
      cluster.runForMs(INTERVAL_MS + 700);
    }
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void readingOfYesterdayIsSavedButEndsNoSilence(boolean hasSequences, boolean backfill) {
    numbered = hasSequences;
    if (numbered) {
      reportLive(1, timeMs -> timeMs);
      cluster.runForMs(7_000);
    }
    assertThat(report(getNowMs() - DAY_MS, backfill)).isEqualTo(DEGRADED);
    assertThat(cluster.read(VIEW).value())
        .containsAllEntriesOf(
            Map.of(
                "power_w",
                sequence,
                "silent_meter_count",
                1L,
                "held_power_w",
                sequence,
                "min_voltage_mv",
                NULL));
    assertThat(report(getNowMs(), false)).isEqualTo(FRESH);
  }

  @Test
  void replayedHistoryOfNewNumberedMeterIsHeld() {
    long startMs = getNowMs() - DAY_MS;
    for (int index = 0; index < 200; index++) {
      ViewStatus status = report(startMs + index * INTERVAL_MS, false);
      assertThat(status).as("reading %d", index).isEqualTo(DEGRADED);
      cluster.runForMs(index % 10 == 9 ? INTERVAL_MS : 0);
    }
  }

  static List<Named<LongUnaryOperator>> listFaultyClocks() {
    SplittableRandom random = new SplittableRandom(1);
    return List.of(
        Named.of("a day slow", timeMs -> timeMs - DAY_MS),
        Named.of("a day fast", timeMs -> timeMs + DAY_MS),
        Named.of("stopped", timeMs -> 1_000),
        Named.of("stopped at 0", timeMs -> 0),
        Named.of("in seconds", timeMs -> timeMs / 1_000),
        Named.of("in microseconds", timeMs -> timeMs * 1_000),
        Named.of("with jitter", timeMs -> timeMs - random.nextLong(4_000)),
        Named.of("in steps of 10 s", timeMs -> timeMs - timeMs % 10_000),
        Named.of("in steps of 1 min", timeMs -> timeMs - timeMs % 60_000),
        Named.of("a day slow, in steps of 1 min", timeMs -> timeMs - timeMs % 60_000 - DAY_MS));
  }

  @ParameterizedTest
  @MethodSource("listFaultyClocks")
  void numberedMeterWithFaultyClockStaysLive(LongUnaryOperator clock) {
    passProbation(clock);
    reportLive(70, clock);
    report(clock.applyAsLong(getNowMs()), true);
    cluster.runForMs(INTERVAL_MS);
    passProbation(clock);
    reportLive(5, clock);
  }

  @ParameterizedTest
  @ValueSource(longs = {50, 100, 600})
  void slowClockStaysLiveAndRecoversAtOnceFromABacklog(long driftDivisor) {
    long startMs = getNowMs();
    LongUnaryOperator clock = timeMs -> timeMs - (timeMs - startMs) / driftDivisor;
    long timestampMs = reportLive(1_000, clock);
    cluster.runForMs(20_000);
    assertThat(report(timestampMs + INTERVAL_MS, false)).isEqualTo(DEGRADED);
    reportLive(3, timeMs -> clock.applyAsLong(timeMs) - 800);
  }

  @ParameterizedTest
  @ValueSource(longs = {7_000, 8_000, 8_192, 12_000, 15_000, 32_000, 900_000})
  void clockWithAnyTickStaysLive(long tickMs) {
    passProbation(timeMs -> timeMs / tickMs * tickMs + 123);
    report(getNowMs() / tickMs * tickMs + 123, false);
    for (long periodMs : new long[] {5_000, 2_000, 2_700, 3_500, 4_400}) {
      long postIntervalMs = 2 * periodMs < 6_000 ? 2 * periodMs : periodMs;
      for (int index = 0; index < 40; index++) {
        cluster.runForMs(postIntervalMs);
        for (long delayMs = postIntervalMs - periodMs; delayMs >= 0; delayMs -= periodMs) {
          long timestampMs = (getNowMs() - delayMs) / tickMs * tickMs + 123;
          assertThat(report(timestampMs, false)).as("reading %d", sequence).isEqualTo(FRESH);
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {8_000, 12_000, 32_000})
  void clockWithAnyTickIsHeldOnlyDuringItsBacklog(long tickMs) {
    LongUnaryOperator clock = timeMs -> timeMs / tickMs * tickMs + 123;
    reportLive(40, clock);
    long startMs = getNowMs();
    cluster.runForMs(9 * tickMs - startMs % tickMs - 700);
    for (long timeMs = startMs + tickMs; timeMs < getNowMs(); timeMs += INTERVAL_MS) {
      ViewStatus status = report(clock.applyAsLong(timeMs), false);
      if (getNowMs() - timeMs > 2 * tickMs) {
        assertThat(status).isEqualTo(DEGRADED);
      }
    }
    passProbation(clock);
    reportLive(40, clock);
    cluster.runForMs(3 * tickMs - getNowMs() % tickMs - 700);
    passProbation(clock);
    reportLive(40, clock);
  }

  @Test
  void repeatedTimestampOfACoarseClockIsHeldBeyondItsTick() {
    long timestampMs = reportLive(20, timeMs -> timeMs / 8_000 * 8_000 + 123);
    cluster.runForMs(30_000);
    assertThat(report(timestampMs, false)).isEqualTo(DEGRADED);
  }

  @Test
  void fastCoarseClockThatIsCorrectedStaysLive() {
    cluster.runForMs(7_500 - getNowMs() % 4_000);
    reportLive(10, timeMs -> (timeMs + 47_000) / 4_000 * 4_000);
    reportLive(10, timeMs -> timeMs / 4_000 * 4_000);
  }

  @Test
  void fastClockThatIsCorrectedStaysLive() {
    reportLive(3, timeMs -> timeMs + 45_000);
    long timestampMs = reportLive(3, timeMs -> timeMs);
    cluster.runForMs(10_000);
    assertThat(report(timestampMs + INTERVAL_MS, false)).isEqualTo(DEGRADED);
  }

  @Test
  void wrongClockIsLiveAfterAnInitialBacklogAndAnOutage() {
    long errorMs = -12_000;
    for (long delayMs = 14_900; delayMs > 0; delayMs -= INTERVAL_MS) {
      report(getNowMs() + errorMs - delayMs, false);
    }
    cluster.runForMs(10_000);
    ViewStatus status = report(getNowMs() + errorMs, false);
    // The backlog may only have paused.
    assertThat(status).isEqualTo(DEGRADED);
    cluster.runForMs(INTERVAL_MS);
    passProbation(timeMs -> timeMs + errorMs);
  }

  @ParameterizedTest
  @CsvSource({"10000, 2500", "10000, 5300", "60000, 51000", "7000, 1000", "15000, 7000"})
  void coarseClockThatIsSetBackIsLiveAfterItsProbation(long tickMs, long phaseMs) {
    LongUnaryOperator clock = timeMs -> timeMs - timeMs % tickMs;
    cluster.runForMs(Math.floorMod(phaseMs - getNowMs() - 3 * INTERVAL_MS, tickMs));
    reportLive(3, clock);
    LongUnaryOperator resetClock = clock.andThen(timeMs -> timeMs - 7 * DAY_MS);
    passProbation(resetClock);
    reportLive(40, resetClock);
  }

  @Test
  void backlogOfACoarseClockThatIsSetBackStaysHeld() {
    long timestampMs = reportLive(8, timeMs -> timeMs - timeMs % 10_000) - DAY_MS;
    for (int index = 0; index < 60; index++) {
      assertThat(report(timestampMs + index / 5 * 10_000L, false))
          .as("reading %d", index)
          .isEqualTo(DEGRADED);
      cluster.runForMs(INTERVAL_MS / 3);
    }
  }

  @Test
  void coarseClockIsLiveAfterMissingReadings() {
    LongUnaryOperator clock = timeMs -> timeMs - timeMs % 60_000;
    reportLive(35, clock);
    cluster.runForMs(100_000 - getNowMs() % 60_000);
    passProbation(clock);
    reportLive(15, clock);
  }

  @ParameterizedTest
  @CsvSource({"4700, FRESH", "6500, DEGRADED"})
  void clockThatCountsReadingsStaysLiveAfterAShortGap(long gapMs, ViewStatus expectedStatus) {
    long timestampMs = reportLive(5, timeMs -> 1_000_000 + sequence);
    cluster.runForMs(gapMs - INTERVAL_MS);
    sequence += 29;
    assertThat(report(timestampMs + 30, false)).isEqualTo(expectedStatus);
  }

  @Test
  void clockThatStopsOrIsSetForwardStaysLive() {
    reportLive(3, timeMs -> timeMs);
    reportLive(1, timeMs -> timeMs + 365 * DAY_MS);
    reportLive(3, timeMs -> timeMs);
    long timestampMs = reportLive(3, timeMs -> timeMs + 3_600_000);
    reportLive(10, timeMs -> timestampMs);
  }

  @ParameterizedTest
  @ValueSource(longs = {9_000, 47_000})
  void delayedReadingIsHeldJustAfterTheClockWasSetForward(long stepMs) {
    passProbation(timeMs -> timeMs - DAY_MS);
    long timestampMs = reportLive(1, timeMs -> timeMs - DAY_MS + stepMs);
    cluster.runForMs(8_500);
    assertThat(report(timestampMs + INTERVAL_MS, false)).isEqualTo(DEGRADED);
    reportLive(3, timeMs -> timeMs - DAY_MS + stepMs);
  }

  @ParameterizedTest
  @ValueSource(longs = {1_700, 5_500, 9_000})
  void delayCountsFromAStepForwardWhileItGrows(long stepMs) {
    passProbation(timeMs -> timeMs - DAY_MS);
    long timestampMs = reportLive(1, timeMs -> timeMs - DAY_MS + stepMs);
    for (long delayMs = 2_200; delayMs < 12_000; delayMs += 2_200) {
      cluster.runForMs(2_200);
      timestampMs += INTERVAL_MS;
      assertThat(report(timestampMs, false)).isEqualTo(delayMs > 6_000 ? DEGRADED : FRESH);
      partition.restartFollowerFromSnapshot();
      partition.failOver();
      cluster.runForMs(INTERVAL_MS);
    }
    reportLive(3, timeMs -> timeMs - DAY_MS + stepMs);
  }

  @ParameterizedTest
  @ValueSource(longs = {1_700, 5_500})
  void delayedReadingIsHeldSoonAfterASmallStepForward(long stepMs) {
    passProbation(timeMs -> timeMs + 12_000);
    long timestampMs = reportLive(4, timeMs -> timeMs + 12_000 + stepMs);
    cluster.runForMs(6_500);
    assertThat(report(timestampMs + INTERVAL_MS, false)).isEqualTo(DEGRADED);
    reportLive(3, timeMs -> timeMs + 12_000 + stepMs);
  }

  @ParameterizedTest
  @CsvSource({
    "false, 1, 0, 30",
    "true, 1, 0, 30",
    "true, 1, 1, 1",
    "true, 3, 0, 0",
    "true, 3, 9000, 0",
    "true, 3, 9000, 5"
  })
  void delayedReadingWithAShortStepEndsNoSilence(
      boolean hasSequences, int readingCount, long errorDays, long stepMs) {
    numbered = hasSequences;
    LongUnaryOperator clock = timeMs -> timeMs + 123 - errorDays * DAY_MS;
    if (errorDays > 0) {
      passProbation(clock);
    }
    long timestampMs = reportLive(readingCount, clock);
    cluster.runForMs(16_000);
    assertThat(report(timestampMs + stepMs, false)).isEqualTo(DEGRADED);
    // The backlog stalls before another such pair.
    assertThat(report(timestampMs + INTERVAL_MS, false)).isEqualTo(DEGRADED);
    cluster.runForMs(16_000);
    assertThat(report(timestampMs + INTERVAL_MS + stepMs, false)).isEqualTo(DEGRADED);
    reportLive(3, clock);
  }

  @Test
  void backlogOfASourceWithAShortIntervalIsHeld() {
    long timestampMs = reportLive(3, timeMs -> timeMs + 123);
    cluster.runForMs(16_000);
    for (int index = 1; index <= 60; index++) {
      assertThat(report(timestampMs + 5L * index, false)).isEqualTo(DEGRADED);
      cluster.runForMs(200);
    }
  }

  @Test
  void delayedTimestampOnAFullMinuteIsHeldWithoutASequence() {
    numbered = false;
    cluster.runForMs(60_000 - getNowMs() % 60_000);
    long timestampMs = reportLive(1, timeMs -> timeMs - timeMs % 60_000);
    cluster.runForMs(90_000);
    assertThat(report(timestampMs + 60_000, false)).isEqualTo(DEGRADED);
  }

  @ParameterizedTest
  @MethodSource("listFaultyClocks")
  void faultyClockIsLiveAfterItsBacklog(LongUnaryOperator clock) {
    passProbation(clock);
    long startMs = getNowMs();
    cluster.runForMs(200_000 - startMs % 60_000);
    for (long timeMs = startMs; timeMs < getNowMs(); timeMs += INTERVAL_MS) {
      report(clock.applyAsLong(timeMs), false);
    }
    cluster.runForMs(200);
    passProbation(clock);
    reportLive(30, clock);
  }

  @Test
  void newMeterWithAWrongClockIsLiveAfterItsBacklog() {
    for (long ageMs = 60_000; ageMs >= 0; ageMs -= INTERVAL_MS) {
      report(getNowMs() - DAY_MS - ageMs, false);
    }
    cluster.runForMs(INTERVAL_MS);
    assertThat(report(getNowMs() - DAY_MS, false)).isEqualTo(DEGRADED);
    cluster.runForMs(INTERVAL_MS);
    passProbation(timeMs -> timeMs - DAY_MS);
  }

  @Test
  void clockThatLostSecondsDuringAnOutageIsLiveSoonAfterItsBacklog() {
    long timestampMs = reportLive(3, timeMs -> timeMs);
    cluster.runForMs(30_000);
    assertThat(report(timestampMs + INTERVAL_MS, false)).isEqualTo(DEGRADED);
    reportLive(3, timeMs -> timeMs - 5_000);
  }

  @Test
  void clockThatIsSetBackIsLiveAtOnceOnlyWithinTheLimit() {
    reportLive(3, timeMs -> timeMs);
    reportLive(1, timeMs -> timeMs - 5_950);
    passProbation(timeMs -> timeMs - 6_150);
  }

  @Test
  void clockThatIsSetBackIsLiveOnceItsOffsetIsSteady() {
    reportLive(3, timeMs -> timeMs);
    for (long elapsedMs = 0; elapsedMs < 6_000; elapsedMs += INTERVAL_MS) {
      assertThat(report(getNowMs() - 3_600_000, false)).isEqualTo(DEGRADED);
      cluster.runForMs(INTERVAL_MS);
    }
    reportLive(3, timeMs -> timeMs - 3_600_000);
  }

  static List<long[]> listDelaysMs() {
    return List.of(
        new long[] {0, 0, 0, 0, 0},
        new long[] {1_500, 0, 0, 0, 0, 0},
        new long[] {0, 0, 0, 0, 0, 1_500},
        new long[] {700, 150, 150, 150, 0, 0});
  }

  /** A clock that was set back during an outage looks like a constant delay. */
  @ParameterizedTest
  @MethodSource("listDelaysMs")
  void jitterDoesNotRestartTheWaitForASteadyOffset(long[] delaysMs) {
    reportLive(3, timeMs -> timeMs);
    cluster.runForMs(30_000);
    for (long delayMs : delaysMs) {
      assertThat(report(getNowMs() - 30_000 - delayMs, false)).isEqualTo(DEGRADED);
      cluster.runForMs(INTERVAL_MS);
    }
    for (int index = delaysMs.length; index < PROBATION_MS / INTERVAL_MS; index++) {
      assertThat(report(getNowMs() - 30_000, false)).isEqualTo(DEGRADED);
      cluster.runForMs(INTERVAL_MS);
    }
    reportLive(3, timeMs -> timeMs - 30_000);
  }

  @ParameterizedTest
  @CsvSource({
    "M, 2147483647, 230000, 5",
    "M, -2147483648, 230000, 5",
    "M, 4294967295, 230000, 5",
    "M, 8388607, 230000, 5",
    "M, 9999999, 230000, 5",
    "M, 50000000, 230000, 5",
    "U, 2147483647, 230000, 5",
    "U, 214748365, 230000, 5",
    "U, 65535000, 230000, 5",
    "M, 100, 6553500, 5",
    "M, 100, 230000, 4294967295"
  })
  void noDataValueIsRejectedEachTime(String meterId, long powerW, long voltageMv, long energyWh) {
    for (int index = 0; index < 3; index++) {
      assertThat(saveValues(meterId, powerW, voltageMv, energyWh))
          .isEqualTo(EventResult.IMPLAUSIBLE_VALUE);
    }
    assertThat(cluster.read("meter/" + meterId).value()).containsEntry("power_w", NULL);
    assertThat(cluster.read("meter/" + meterId).status()).isEqualTo(DEGRADED);
  }

  @ParameterizedTest
  @ValueSource(longs = {327_670, 999_999, -2_500_000, 10_000_000})
  void overloadIsLive(long powerW) {
    assertThat(saveValues("M", powerW, 230_000, 5)).isEqualTo(SAVED);
    assertThat(cluster.read(VIEW).status()).isEqualTo(FRESH);
    assertThat(cluster.read(VIEW).value()).containsEntry("overloaded_transformer_count", 1L);
  }

  @Test
  void sortedBatchRejectsExactlyItsNoDataValues() {
    List<Reading> readings = new ArrayList<>();
    List<EventResult> expected = new ArrayList<>();
    for (int index = 1; index <= 600; index++) {
      readings.add(
          ScriptedCluster.createReading(
              index % 2 == 0 ? "M" : "U", index, index % 7 == 0 ? Integer.MAX_VALUE : 100));
      expected.add(index % 7 == 0 ? EventResult.IMPLAUSIBLE_VALUE : EventResult.SAVED);
    }
    assertThat(cluster.save("", readings)).isEqualTo(expected);
  }

  @Test
  void registerMayPassThroughCode() {
    assertThat(saveValues("U", 65_535, 6_600_000, Integer.MAX_VALUE - 40)).isEqualTo(SAVED);
    assertThat(saveValues("U", 80_000_000, 6_553_500, Integer.MAX_VALUE)).isEqualTo(SAVED);
  }

  @Test
  void registerMayPassThroughCodeWithinOneBatch() {
    List<Reading> readings = new ArrayList<>();
    List<EventResult> expected = new ArrayList<>();
    for (int index = 1; index <= 600; index++) {
      // Reading 512 has the value 2^31, which is a code.
      boolean noData = index % 100 < 2;
      long energyWh = noData ? 4_294_967_295L : (long) index << 22;
      readings.add(new Reading("M", 0, index, getNowMs(), List.of(100L, 230_000L, energyWh)));
      expected.add(noData ? EventResult.IMPLAUSIBLE_VALUE : SAVED);
    }
    assertThat(cluster.save("", readings)).isEqualTo(expected);
    assertThat(cluster.read("meter/M").value()).containsEntry("reading_count", 588L);
  }

  /**
   * Sends the readings after {@code lastTimestampMs}, each to an owner restored from a snapshot.
   */
  private void drainBacklog(long lastTimestampMs, long drainIntervalMs) {
    long timestampMs = lastTimestampMs + INTERVAL_MS;
    for (; getNowMs() - timestampMs > 6_000; timestampMs += INTERVAL_MS) {
      assertThat(report(timestampMs, false))
          .as("%d ms behind", getNowMs() - timestampMs)
          .isEqualTo(DEGRADED);
      assertThat(cluster.read(VIEW).value()).containsEntry("silent_power_w", sequence);
      partition.restartFollowerFromSnapshot();
      partition.failOver();
      cluster.runForMs(drainIntervalMs + 20);
    }
    assertThat(report(timestampMs + INTERVAL_MS, false)).isEqualTo(FRESH);
  }

  /** Reports until an earlier probation and the next one must have ended, and checks liveness. */
  private void passProbation(LongUnaryOperator clock) {
    for (long elapsedMs = 0; elapsedMs < 12_000 + PROBATION_MS; elapsedMs += INTERVAL_MS) {
      report(clock.applyAsLong(getNowMs()), false);
      cluster.runForMs(INTERVAL_MS);
    }
    reportLive(3, clock);
  }

  /** Reports on schedule, checks that the view stays fresh, and returns the last timestamp. */
  private long reportLive(int readingCount, LongUnaryOperator clock) {
    long timestampMs = 0;
    for (int index = 0; index < readingCount; index++) {
      timestampMs = clock.applyAsLong(getNowMs());
      assertThat(report(timestampMs, false)).as("reading %d", index).isEqualTo(FRESH);
      cluster.runForMs(INTERVAL_MS);
    }
    return timestampMs;
  }

  /** Saves a reading whose power is its number, and returns the status of the view. */
  private ViewStatus report(long timestampMs, boolean backfill) {
    sequence++;
    Reading reading =
        new Reading(
            "M", 0, numbered ? sequence : NULL, timestampMs, List.of(sequence, 230_000L, NULL));
    List<EventResult> results = cluster.submit(0, "", backfill, List.of(reading));
    cluster.commitBatch(0, results);
    assertThat(results).containsExactly(SAVED);
    return cluster.read(VIEW).status();
  }

  private EventResult saveValues(String meterId, long powerW, long voltageMv, long energyWh) {
    return cluster
        .save(new Reading(meterId, 0, ++sequence, getNowMs(), List.of(powerW, voltageMv, energyWh)))
        .getFirst();
  }

  private long getNowMs() {
    return cluster.loop.getWallClockMs();
  }
}
