package io.tieline.testkit.partition;

import static io.tieline.protocol.ingest.EventResult.DUPLICATE;
import static io.tieline.protocol.ingest.EventResult.EXPIRED;
import static io.tieline.protocol.ingest.EventResult.SAVED;
import static io.tieline.protocol.ingest.EventResult.SEQUENCE_CONFLICT;
import static io.tieline.testkit.partition.ScriptedCluster.NULL;
import static io.tieline.testkit.partition.ScriptedCluster.createTransformer;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.ingest.EventResult;
import io.tieline.testkit.issue.KnownIssue;
import io.tieline.testkit.partition.ScriptedCluster.Reading;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The effect of the sequence tracker's outcomes on a partition's views. */
class EventIdentityTest {
  private static final long INTERVAL_MS = 2_000;
  private static final long HOUR_MS = 3_600_000;
  private static final long YEAR_2000_MS = 946_684_800_000L;

  private final ScriptedCluster cluster =
      new ScriptedCluster(List.of(List.of(createTransformer("T", 10_000, "M1"))));
  private final long startMs = cluster.loop.getWallClockMs();

  private Reading createReading(long generation, long sequence, long offsetMs, long powerW) {
    return new Reading("M1", generation, sequence, startMs + offsetMs, List.of(powerW, NULL, NULL));
  }

  /** Waits for one interval, and measures on a clock with {@code clockErrorMs}. */
  private Reading measureReading(long sequence, long clockErrorMs, long powerW) {
    cluster.runForMs(INTERVAL_MS);
    long elapsedMs = (cluster.loop.getWallClockMs() - startMs) / INTERVAL_MS * INTERVAL_MS;
    return createReading(0, sequence, elapsedMs + clockErrorMs, powerW);
  }

  private List<EventResult> saveReadings(boolean backfill, List<Reading> readings) {
    cluster.getPartition(0).restartFollowerFromSnapshot();
    List<EventResult> results = cluster.submit(0, "", backfill, readings);
    cluster.getPartition(0).commitProposals();
    return results;
  }

  private EventResult saveReading(Reading reading) {
    return saveReadings(false, List.of(reading)).getFirst();
  }

  /** The power of each reading is its number. */
  private void saveCurrentReadings(long first, long last, boolean numbered, long clockErrorMs) {
    for (long number = first; number <= last; number++) {
      assertThat(saveReading(measureReading(numbered ? number : NULL, clockErrorMs, number)))
          .isEqualTo(SAVED);
    }
  }

  @AfterEach
  void checkReplicasAgree() {
    assertThat(cluster.getPartition(0).writeFollowerSnapshot())
        .isEqualTo(cluster.getPartition(0).writeLeaderSnapshot());
  }

  private void assertTransformer(long powerW, long readingCount) {
    assertThat(cluster.read("transformer/T").value())
        .containsEntry("power_w", powerW)
        .containsEntry("reading_count", readingCount);
  }

  @Test
  void showsCountersAfterAReadingWithoutASequence() {
    assertThat(cluster.save(createReading(0, 1, 1, 10), createReading(0, NULL, 2, 20)))
        .containsOnly(SAVED);
    assertTransformer(20, 2);
    assertThat(cluster.save(createReading(0, 2, 3, 30), createReading(0, 3, 4, 40)))
        .containsOnly(SAVED);
    assertTransformer(40, 4);
  }

  @Test
  void rejectsAWrappedCounterUntilTheGenerationRises() {
    assertThat(
            cluster.save(
                createReading(0, 65_535, 1, 10),
                createReading(0, 0, 2, 20),
                createReading(1, 1, 3, 30)))
        .containsExactly(SAVED, SEQUENCE_CONFLICT, SAVED);
    assertTransformer(30, 2);
  }

  @Test
  void countsAFileOnceThatIsSentTwice() {
    Reading[] readings =
        LongStream.rangeClosed(-3999, 0)
            .mapToObj(index -> createReading(0, NULL, 2000 * index + index % 7, 5 - index))
            .toArray(Reading[]::new);
    assertThat(cluster.save(readings)).containsOnly(SAVED);
    assertThat(cluster.save(readings)).containsOnly(DUPLICATE);
    assertTransformer(5, 4000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectsOtherValuesWithTheTimestampOfAStoppedClock(boolean savedInVersion2) {
    Reading first = createReading(0, NULL, YEAR_2000_MS - startMs, 100);
    Reading second = createReading(0, NULL, YEAR_2000_MS - startMs, 2000);
    cluster.getPartition(0).logsVersion2Events = savedInVersion2;
    assertThat(saveReading(first)).isEqualTo(SAVED);
    cluster.getPartition(0).logsVersion2Events = false;
    EventResult rejection = savedInVersion2 ? EXPIRED : SEQUENCE_CONFLICT;
    assertThat(cluster.save(second, first, second))
        .containsExactly(rejection, DUPLICATE, rejection);
    assertTransformer(100, 1);
  }

  @Test
  void recognizesAResendWithoutADigestThatCarriesAnEarlierVoltage() {
    cluster.getPartition(0).logsVersion2Events = true;
    Reading last = createReading(0, 2, 2000, 20);
    cluster.save(new Reading("M1", 0, 1, startMs, List.of(10L, 230_000L, 5L)), last);
    cluster.getPartition(0).logsVersion2Events = false;
    assertThat(saveReading(last)).isEqualTo(DUPLICATE);
  }

  @Test
  void replaysVersion2EntriesWithTheirResults() {
    cluster.getPartition(0).logsVersion2Events = true;
    assertThat(
            saveReadings(
                true,
                List.of(
                    createReading(0, 1, 0, 1),
                    createReading(0, 3, 4, 3),
                    createReading(0, 3, 4, 4),
                    createReading(0, 2, 5, 2))))
        .containsExactly(SAVED, SAVED, DUPLICATE, SEQUENCE_CONFLICT);
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "false, -1", "true, 1", "true, -1"})
  void givesAResentRequestOfACoarseClockTheSameRejections(boolean backfill, int direction) {
    List<Reading> readings =
        LongStream.range(0, 300)
            .mapToObj(
                index -> createReading(0, NULL, direction * (index / 3) * 6000 - HOUR_MS, index))
            .toList();
    for (EventResult expected : List.of(SAVED, DUPLICATE)) {
      assertThat(saveReadings(backfill, readings))
          .isEqualTo(
              LongStream.range(0, 300)
                  .mapToObj(index -> index % 3 == 0 ? expected : SEQUENCE_CONFLICT)
                  .toList());
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "0, 2", "0, 300", "2000, 1", "2000, 2", "2000, 300"})
  void acknowledgesNoReadingOfAResetCounterThatRepeatsItsTimestamps(
      long stepMs, long firstSequence) {
    List<Reading> saved =
        LongStream.rangeClosed(1, 3000)
            .mapToObj(sequence ->
                createReading(0, sequence, 7 + stepMs * sequence - startMs + HOUR_MS, 10))
            .toList();
    assertThat(saveReadings(false, saved)).containsOnly(SAVED);
    assertThat(saveReadings(false, saved)).containsOnly(DUPLICATE);
    assertThat(saveReadings(false, saved.subList(1000, 1100))).containsOnly(DUPLICATE);
    cluster.runForMs(firstSequence * INTERVAL_MS);
    List<Reading> restarted =
        LongStream.rangeClosed(firstSequence, 3000)
            .mapToObj(sequence ->
                createReading(0, sequence, 7 + stepMs * sequence - startMs + HOUR_MS, 20))
            .toList();
    assertThat(saveReadings(false, restarted)).containsOnly(SEQUENCE_CONFLICT, EXPIRED);
    assertThat(saveReadings(false, saved)).containsOnly(DUPLICATE, EXPIRED);
    assertThat(saveReadings(false, saved.subList(2500, 3000))).containsOnly(DUPLICATE);
    assertTransformer(10, 3000);
  }

  @Test
  void savesTheBacklogBehindACorrectedReading() {
    saveCurrentReadings(1, 2, true, 0);
    List<Reading> backlog = List.of(createReading(0, 2, 4000, 99), measureReading(3, 0, 3));
    saveCurrentReadings(4, 4, true, 0);
    assertThat(saveReadings(false, backlog)).containsExactly(SEQUENCE_CONFLICT, SAVED);
  }

  /**
   * Unless the step is an hour, the first two readings cannot be distinguished from delayed ones.
   */
  @ParameterizedTest
  @CsvSource({"-15001, 2", "-1000000, 2", "-3600000, 0"})
  void rejectsCurrentReadingsWithoutSequencesAfterTheClockSteppedBack(
      long stepMs, int hiddenCount) {
    saveCurrentReadings(1, 30, false, 0);
    saveCurrentReadings(31, 30 + hiddenCount, false, stepMs);
    for (int index = 0; index < 5; index++) {
      Reading reading = measureReading(NULL, stepMs, 99);
      assertThat(saveReading(reading)).isEqualTo(SEQUENCE_CONFLICT);
      assertThat(saveReadings(true, List.of(reading))).containsExactly(SAVED);
      assertThat(saveReading(reading)).isEqualTo(DUPLICATE);
    }
  }

  @Test
  void rejectsACounterThatRestartsBelowItsFirstSequenceOnAStoppedClock() {
    assertThat(saveReading(createReading(0, 500, 0, 500))).isEqualTo(SAVED);
    for (long sequence = 1; sequence <= 6; sequence++) {
      cluster.runForMs(INTERVAL_MS);
      assertThat(saveReading(createReading(0, sequence, 0, sequence)))
          .isEqualTo(sequence <= 2 ? SAVED : SEQUENCE_CONFLICT);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void savesABacklogThatFillsAGapAtItsOriginalPace(boolean numbered) {
    saveCurrentReadings(1, 3, numbered, 0);
    List<Reading> backlog =
        LongStream.range(4, 12)
            .mapToObj(number -> measureReading(numbered ? number : NULL, 0, 0))
            .toList();
    saveCurrentReadings(12, 12, numbered, 0);
    for (Reading reading : backlog) {
      cluster.runForMs(INTERVAL_MS);
      assertThat(saveReading(reading)).isEqualTo(SAVED);
    }
    assertTransformer(12, 12);
  }

  @ParameterizedTest
  @CsvSource({
    "10000, 4, true, false", "10000, 4, true, true", "10000, 4, false, false",
        "10000, 4, false, true",
    "10000, 1, true, false", "17000, 4, true, false", "60000, 4, true, true",
        "60000, 4, false, false",
    "10000, 1, false, true", "60000, 1, false, true"
  })
  void savesTheBacklogOfAClockThatWasCorrectedInTheOutage(
      long clockErrorMs, long firstMissing, boolean backfill, boolean descending) {
    saveCurrentReadings(1, firstMissing - 1, true, clockErrorMs);
    List<Reading> backlog =
        LongStream.range(firstMissing, 12)
            .mapToObj(sequence -> measureReading(sequence, sequence < 11 ? clockErrorMs : 0, 0))
            .toList();
    saveCurrentReadings(12, 12, true, 0);
    assertThat(saveReadings(backfill, descending ? backlog.reversed() : backlog))
        .containsOnly(SAVED);
    assertThat(saveReadings(backfill, backlog)).containsOnly(DUPLICATE);
    assertTransformer(12, 12);
  }

  @Test
  void savesBackfillOfAReplacedDeviceWhoseClockWasFast() {
    saveCurrentReadings(1, 3, true, 10_000);
    List<Reading> backlog =
        LongStream.range(4, 12).mapToObj(sequence -> measureReading(sequence, 10_000, 0)).toList();
    assertThat(saveReading(createReading(1, 1, 22_000, 12))).isEqualTo(SAVED);
    assertThat(saveReadings(true, backlog)).containsOnly(SAVED);
    assertTransformer(12, 12);
  }

  @ParameterizedTest
  @CsvSource({"true, 9, 0", "true, 9, -3600000", "false, 8, 0", "false, 8, 3600000"})
  void hidesNoCurrentReadingBehindOneFromBeforeAnUnseenReset(
      boolean backfill, long formerSequence, long clockErrorMs) {
    Reading beforeReset = measureReading(formerSequence, clockErrorMs, 99);
    saveCurrentReadings(0, 6, true, clockErrorMs);
    assertThat(saveReadings(backfill, List.of(beforeReset))).containsExactly(SAVED);
    assertTransformer(backfill ? 6 : 99, 8);
    assertThat(cluster.read("transformer/T").value())
        .containsEntry("held_meter_count", backfill ? 0L : 1L);
    for (long sequence = 7; sequence <= formerSequence; sequence++) {
      assertThat(saveReading(measureReading(sequence, clockErrorMs, 0)))
          .isEqualTo(SEQUENCE_CONFLICT);
    }
    saveCurrentReadings(10, 10, true, clockErrorMs);
    assertTransformer(10, 9);
    assertThat(cluster.read("transformer/T").value()).containsEntry("held_meter_count", 0L);
  }

  @Test
  void doesNotShowADelayedCounterOverReadingsWithoutSequences() {
    saveCurrentReadings(1, 3, true, 0);
    Reading delayed = measureReading(4, 0, 4);
    saveCurrentReadings(5, 50, false, 0);
    assertThat(saveReading(delayed)).isEqualTo(SAVED);
    assertTransformer(50, 50);
  }

  @Test
  void doesNotShowADelayedGatewayTimestampOverASlowClock() {
    saveCurrentReadings(1, 3, true, -HOUR_MS);
    Reading delayed = measureReading(NULL, 0, 4);
    saveCurrentReadings(5, 10, true, -HOUR_MS);
    assertThat(saveReading(delayed)).isEqualTo(SAVED);
    assertTransformer(10, 10);
    saveCurrentReadings(11, 11, false, 0);
    assertTransformer(11, 11);
    saveCurrentReadings(12, 12, true, -HOUR_MS);
    assertTransformer(12, 12);
  }

  @Test
  void rejectsACurrentSeriesThatIsPostedAtAnotherInterval() {
    saveCurrentReadings(1, 3, false, 0);
    long nextIndex = 0;
    for (long elapsedMs = 0; elapsedMs <= 18_000; elapsedMs += 3_000) {
      cluster.runForMs(3_000);
      for (; nextIndex * INTERVAL_MS <= elapsedMs; nextIndex++) {
        assertThat(saveReading(createReading(0, NULL, nextIndex * INTERVAL_MS - HOUR_MS, 9)))
            .isEqualTo(nextIndex < 2 ? SAVED : SEQUENCE_CONFLICT);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1_050, 1_200, 1_334, 1_400})
  void rejectsACurrentSeriesWhoseRequestIntervalsAlternate(long postingIntervalMs) {
    saveCurrentReadings(1, 3, false, 0);
    long elapsedMs = 0;
    for (int index = 1; index <= 12; index++) {
      long postingMs = Math.ceilDiv(index * INTERVAL_MS, postingIntervalMs) * postingIntervalMs;
      cluster.runForMs(postingMs - elapsedMs);
      elapsedMs = postingMs;
      assertThat(saveReading(createReading(0, NULL, index * INTERVAL_MS - 1_000_000, 9)))
          .as("request %d", index)
          .isEqualTo(index <= 2 ? SAVED : SEQUENCE_CONFLICT);
    }
  }

  @Test
  void rejectsACurrentSeriesThatIsPostedAtIrregularIntervals() {
    saveCurrentReadings(1, 3, false, 0);
    for (int requestIndex = 0; requestIndex < 10; requestIndex++) {
      List<Reading> request =
          LongStream.range(0, requestIndex % 2 == 0 ? 1 : 3)
              .mapToObj(index -> measureReading(NULL, -1_000_000, 9))
              .toList();
      assertThat(saveReadings(false, request))
          .as("request %d", requestIndex)
          .containsOnly(requestIndex < 3 ? SAVED : SEQUENCE_CONFLICT);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {6, 7, 8, 10, 12, 50})
  void doesNotShowADelayedSlowCounterOverGatewayTimestamps(long lastNumber) {
    saveCurrentReadings(1, 3, true, -HOUR_MS);
    Reading delayed = measureReading(4, -HOUR_MS, 4);
    saveCurrentReadings(5, lastNumber, false, 0);
    assertThat(saveReading(delayed)).isEqualTo(SAVED);
    assertTransformer(lastNumber, lastNumber);
  }

  @Test
  void rejectsCurrentReadingsOfAResetCounterAfterItsBackfill() {
    saveCurrentReadings(501, 504, true, 0);
    List<Reading> backlog =
        LongStream.rangeClosed(1, 3)
            .mapToObj(sequence -> measureReading(sequence, -1_500, 9))
            .toList();
    Reading current = measureReading(4, -1_500, 9);
    assertThat(saveReadings(true, backlog)).containsOnly(SAVED);
    assertThat(saveReading(current)).isEqualTo(SEQUENCE_CONFLICT);
    assertThat(saveReading(measureReading(5, -1_500, 9))).isEqualTo(SEQUENCE_CONFLICT);
  }

  @Test
  void savesTheBacklogOfAStoppedClockInSeveralRequests() {
    assertThat(saveReading(createReading(0, 101, 0, 101))).isEqualTo(SAVED);
    for (long sequence = 1; sequence <= 100; sequence++) {
      assertThat(saveReading(createReading(0, sequence, 0, sequence))).isEqualTo(SAVED);
      cluster.runForMs(sequence % 25 == 0 ? 1_000 : 0);
    }
  }

  @Test
  void rejectsAResetCounterThatFollowsALateReadingInItsRequest() {
    Reading late = measureReading(1, 0, 1);
    saveCurrentReadings(2, 3, true, 0);
    assertThat(saveReadings(false, List.of(late, measureReading(0, 0, 4))))
        .containsExactly(SAVED, SEQUENCE_CONFLICT);
    assertTransformer(3, 3);
  }

  @Test
  void savesTheBacklogOfACorrectedClockInTwoRequests() {
    saveCurrentReadings(1, 3, true, 10_000);
    List<Reading> backlog =
        LongStream.range(4, 12).mapToObj(sequence -> measureReading(sequence, 10_000, 0)).toList();
    saveCurrentReadings(12, 12, true, 0);
    assertThat(saveReadings(false, backlog.subList(0, 6))).containsOnly(SAVED);
    cluster.runForMs(1_200);
    assertThat(saveReadings(false, backlog.subList(6, 8))).containsOnly(SAVED);
  }

  @ParameterizedTest
  @ValueSource(longs = {-HOUR_MS, -70_000})
  void doesNotShowADelayedCounterWithAWrongClockOverGatewayTimestamps(long clockErrorMs) {
    saveCurrentReadings(1, 3, true, clockErrorMs);
    List<Reading> delayed =
        List.of(measureReading(4, clockErrorMs, 4), measureReading(5, clockErrorMs, 5));
    saveCurrentReadings(6, 50, false, 0);
    assertThat(saveReadings(false, delayed)).containsOnly(SAVED);
    assertTransformer(50, 50);
    saveCurrentReadings(51, 51, true, clockErrorMs);
    assertTransformer(51, 51);
  }

  @ParameterizedTest
  @CsvSource({"4, 0", "51, 0", "51, -30000", "51, 3600000"})
  void showsASlowCounterThatResumesAfterGatewayTimestamps(long sequence, long clockStepMs) {
    saveCurrentReadings(1, 3, true, -HOUR_MS);
    saveCurrentReadings(4, 50, false, 0);
    saveCurrentReadings(sequence, sequence, true, clockStepMs - HOUR_MS);
    assertTransformer(sequence, 51);
  }

  @Test
  void showsASlowCounterThatAlternatesWithGatewayTimestamps() {
    saveCurrentReadings(1, 3, true, -HOUR_MS);
    saveCurrentReadings(4, 19, false, 0);
    for (long number = 20; number <= 30; number++) {
      boolean numbered = number % 2 == 0;
      saveCurrentReadings(number, number, numbered, numbered ? -HOUR_MS : 0);
      assertTransformer(number, number);
    }
  }

  @Test
  void savesALateReadingThatLeftNoGap() {
    for (int index = 0; index < 60; index++) {
      assertThat(saveReading(measureReading(NULL, -(index * index % 97), 1))).isEqualTo(SAVED);
    }
    Reading late = createReading(0, NULL, 61_000, 2);
    assertThat(saveReading(late)).isEqualTo(SAVED);
    assertThat(saveReading(late)).isEqualTo(DUPLICATE);
    assertTransformer(1, 61);
  }

  @Test
  void savesALateReadingThatLeftNoGapBeforeItsDigests() {
    Reading late = createReading(0, NULL, 601_000, 2);
    for (int index = 0; index < 1200; index++) {
      assertThat(cluster.save(measureReading(NULL, -(index * index % 97), 1))).containsOnly(SAVED);
      if (index >= 330) {
        assertThat(cluster.save(late).getFirst())
            .isIn(index == 330 ? List.of(SAVED) : List.of(DUPLICATE, EXPIRED));
      }
    }
    EventResult result = saveReading(createReading(0, NULL, 603_000, 2));
    KnownIssue.expectFailure("EXPIRED", () -> assertThat(result).isEqualTo(SAVED));
  }

  @Test
  void acknowledgesResendsAtTheirOriginalPaceWhoseDigestsAreGone() {
    List<Reading> readings =
        LongStream.rangeClosed(-1999, 0)
            .mapToObj(index -> createReading(0, NULL, INTERVAL_MS * index, 1))
            .toList();
    assertThat(saveReadings(false, readings)).containsOnly(SAVED);
    List<EventResult> results = new ArrayList<>();
    for (Reading reading : readings.subList(500, 505)) {
      cluster.runForMs(INTERVAL_MS);
      results.add(saveReading(reading));
    }
    assertTransformer(1, 2000);
    KnownIssue.expectFailure("EXPIRED", () -> assertThat(results).containsOnly(DUPLICATE));
  }

  @Test
  void showsOrRejectsTheFirstReadingsOfACounterThatRestartsOnAStoppedClock() {
    assertThat(saveReading(createReading(0, 500, 0, 500))).isEqualTo(SAVED);
    cluster.runForMs(INTERVAL_MS);
    boolean saved = saveReading(createReading(0, 1, 0, 1)) == SAVED;
    KnownIssue.expectFailure("power_w", () -> assertTransformer(saved ? 1 : 500, saved ? 2 : 1));
  }

  @Test
  void rejectsOtherValuesOfAReadingWhoseDigestIsGone() {
    saveReadings(
        false,
        LongStream.rangeClosed(1, 2000)
            .mapToObj(sequence -> createReading(0, sequence, sequence - 2000, 1))
            .toList());
    EventResult result = saveReading(createReading(0, 500, 500 - 2000, 2));
    KnownIssue.expectFailure("DUPLICATE", () -> assertThat(result).isEqualTo(SEQUENCE_CONFLICT));
  }

  @Test
  void showsOrRejectsTheFirstReadingAfterTheClockSteppedBack() {
    saveCurrentReadings(1, 3, false, 0);
    long savedCount = saveReading(measureReading(NULL, -HOUR_MS, 4)) == SAVED ? 4 : 3;
    assertTransformer(savedCount, savedCount);
  }

  @Test
  void showsOrRejectsTheFirstReadingAfterAStepBackOfAnyLength() {
    saveCurrentReadings(1, 3, false, 0);
    long savedCount = saveReading(measureReading(NULL, -1_000_000, 4)) == SAVED ? 4 : 3;
    KnownIssue.expectFailure("power_w", () -> assertTransformer(savedCount, savedCount));
  }

  @Test
  void acknowledgesNoReadingOfARepeatedHourWhoseDigestsAreGone() {
    List<Reading> saved =
        LongStream.rangeClosed(-3000, 0)
            .mapToObj(index -> createReading(0, NULL, index * INTERVAL_MS, 1))
            .toList();
    assertThat(saveReadings(true, saved)).containsOnly(SAVED);
    saveCurrentReadings(1, 3, false, 0);
    Reading current = measureReading(NULL, 0, 4);
    assertThat(saveReadings(false, saved)).containsOnly(DUPLICATE);
    assertThat(saveReading(current)).isEqualTo(SAVED);
    for (int index = 0; index < 40; index++) {
      assertThat(saveReading(measureReading(NULL, -HOUR_MS, 9))).isEqualTo(EXPIRED);
    }
  }

  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void acknowledgesNoReadingOfAFileThatIsResentWithOtherValues(
      boolean numbered, boolean descending) {
    LongFunction<List<Reading>> createFile =
        powerW ->
            LongStream.rangeClosed(1, 2000)
                .mapToObj(number ->
                    createReading(
                        0, numbered ? number : NULL, (number - 2000) * INTERVAL_MS, powerW))
                .toList();
    List<Reading> original = createFile.apply(1);
    List<Reading> changed = createFile.apply(2);
    assertThat(saveReadings(true, original)).containsOnly(SAVED);
    assertThat(saveReadings(true, changed.subList(9, 10))).containsExactly(SEQUENCE_CONFLICT);
    assertThat(saveReadings(true, original.subList(500, 2000))).containsOnly(DUPLICATE);
    assertThat(saveReadings(true, descending ? changed.reversed() : changed))
        .containsOnly(SEQUENCE_CONFLICT, EXPIRED);
  }

  @Test
  void doesNotShowBackfillWithTheNextSequenceFromBeforeAnUnseenReset() {
    Reading beforeReset = measureReading(7, 0, 99);
    saveCurrentReadings(0, 6, true, 0);
    assertThat(saveReadings(true, List.of(beforeReset))).containsExactly(SAVED);
    assertTransformer(6, 8);
  }

  @ParameterizedTest
  @CsvSource({"9, 0", "500, 0", "9, 3600000", "500, -3600000"})
  void rejectsAnEarlierReadingWhoseSequenceTheCounterCannotHaveReached(
      long sequence, long clockErrorMs) {
    Reading beforeReset = measureReading(sequence, clockErrorMs, 99);
    saveCurrentReadings(0, 6, true, clockErrorMs);
    assertThat(saveReading(beforeReset)).isEqualTo(SEQUENCE_CONFLICT);
    assertTransformer(6, 7);
    saveCurrentReadings(7, 10, true, clockErrorMs);
    assertTransformer(10, 11);
    assertThat(cluster.read("transformer/T").value()).containsEntry("held_meter_count", 0L);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, HOUR_MS})
  void savesAnUndeclaredReadingFromBeforeAnUnseenReset(long clockErrorMs) {
    Reading beforeReset = measureReading(9, clockErrorMs, 99);
    saveCurrentReadings(0, 6, true, clockErrorMs);
    EventResult result = saveReading(beforeReset);
    assertThat(saveReadings(true, List.of(beforeReset)).getFirst().isAcknowledged()).isTrue();
    assertTransformer(6, 8);
    KnownIssue.expectFailure("SEQUENCE_CONFLICT", () -> assertThat(result).isEqualTo(SAVED));
  }

  @Test
  void showsACurrentReadingThatSkipsTwoSequencesAfterAStepBack() {
    saveCurrentReadings(0, 6, true, 0);
    saveCurrentReadings(9, 9, true, -16_000);
    assertTransformer(9, 8);
  }

  @Test
  void showsACounterThatJumpsWhileItsClockStepsBack() {
    saveCurrentReadings(0, 6, true, 0);
    List<EventResult> results = new ArrayList<>();
    for (long sequence = 100; sequence < 130; sequence++) {
      results.add(saveReading(measureReading(sequence, -HOUR_MS, sequence)));
    }
    saveCurrentReadings(130, 131, true, -HOUR_MS);
    assertThat(cluster.read("transformer/T").value()).containsEntry("power_w", 131L);
    KnownIssue.expectFailure("SEQUENCE_CONFLICT", () -> assertThat(results).containsOnly(SAVED));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, INTERVAL_MS})
  void acknowledgesAResendOfAnUnsetClockFromBeforeTheUpgrade(long stepMs) {
    List<Reading> readings =
        LongStream.rangeClosed(1, 5)
            .mapToObj(sequence ->
                createReading(0, sequence, HOUR_MS + stepMs * sequence - startMs, sequence))
            .toList();
    cluster.getPartition(0).logsVersion2Events = true;
    assertThat(saveReadings(false, readings)).containsOnly(SAVED);
    cluster.getPartition(0).logsVersion2Events = false;
    List<EventResult> results = saveReadings(false, readings);
    assertThat(results).isSubsetOf(DUPLICATE, EXPIRED).endsWith(DUPLICATE);
    assertTransformer(5, 5);
    KnownIssue.expectFailure("EXPIRED", () -> assertThat(results).containsOnly(DUPLICATE));
  }

  @Test
  void countsAnOverloadInBackfillThatFollowsANewerReading() {
    saveCurrentReadings(1, 1, true, 0);
    Reading overload = measureReading(2, 0, 20_000);
    saveCurrentReadings(3, 3, true, 0);
    assertThat(saveReadings(true, List.of(overload))).containsExactly(SAVED);
    assertTransformer(3, 3);
    KnownIssue.expectFailure(
        "overload_count",
        () ->
            assertThat(cluster.read("transformer/T").value()).containsEntry("overload_count", 1L));
  }

  @Test
  void doesNotShowAReachableSequenceFromBeforeAnUnseenReset() {
    Reading beforeReset = measureReading(7, 0, 99);
    saveCurrentReadings(0, 6, true, 0);
    cluster.runForMs(INTERVAL_MS);
    assertThat(saveReading(beforeReset)).isEqualTo(SAVED);
    KnownIssue.expectFailure("power_w", () -> assertTransformer(6, 8));
    assertThat(cluster.read("transformer/T").value()).containsEntry("held_meter_count", 1L);
  }

  @Test
  void doesNotShowASlowCounterThatOneGatewayTimestampOvertook() {
    saveCurrentReadings(1, 3, true, -HOUR_MS);
    Reading delayed = measureReading(4, -HOUR_MS, 4);
    saveCurrentReadings(5, 5, false, 0);
    assertThat(saveReading(delayed)).isEqualTo(SAVED);
    KnownIssue.expectFailure("power_w", () -> assertTransformer(5, 5));
  }

  @Test
  void showsAReadingAfterLostOnesAndAStepBack() {
    saveCurrentReadings(1, 6, true, 0);
    cluster.runForMs(10 * INTERVAL_MS);
    saveCurrentReadings(17, 17, true, -HOUR_MS);
    assertTransformer(17, 7);
  }

  @Test
  void showsTheNextSequenceAsBackfillAfterTheClockSteppedBack() {
    saveCurrentReadings(1, 8, true, 0);
    assertThat(saveReadings(true, List.of(measureReading(9, -16_000, 9)))).containsExactly(SAVED);
    assertTransformer(9, 9);
    saveCurrentReadings(10, 10, true, -16_000);
    assertTransformer(10, 10);
  }

  @Test
  void showsBackfillAfterAStepBackBeyondTheFirstReading() {
    saveCurrentReadings(1, 8, true, 0);
    assertThat(saveReadings(true, List.of(measureReading(9, -20_000, 9)))).containsExactly(SAVED);
    KnownIssue.expectFailure("power_w", () -> assertTransformer(9, 9));
  }

  @Test
  void savesAReadingWhoseDelayEqualsTheLeadOfItsClock() {
    saveCurrentReadings(1, 3, true, 16_000);
    Reading delayed = measureReading(NULL, 16_000, 4);
    saveCurrentReadings(5, 12, true, 16_000);
    EventResult result = saveReading(delayed);
    assertThat(saveReadings(true, List.of(delayed)).getFirst().isAcknowledged()).isTrue();
    KnownIssue.expectFailure("SEQUENCE_CONFLICT", () -> assertThat(result).isEqualTo(SAVED));
  }

  @Test
  void doesNotSaveADelayedAttemptOfARejectedReading() {
    saveCurrentReadings(1, 3, true, HOUR_MS);
    Reading rejected = measureReading(NULL, 0, 4);
    assertThat(saveReading(rejected)).isEqualTo(SEQUENCE_CONFLICT);
    saveCurrentReadings(5, 50, true, HOUR_MS);
    assertThat(saveReading(rejected)).isEqualTo(SEQUENCE_CONFLICT);
    assertTransformer(50, 49);
  }
}
