package io.tieline.testkit.partition;

import static io.tieline.protocol.ingest.EventResult.DUPLICATE;
import static io.tieline.protocol.ingest.EventResult.SAVED;
import static io.tieline.protocol.ingest.EventResult.SAVED_NOT_SHOWN;
import static io.tieline.protocol.ingest.EventResult.SEQUENCE_CONFLICT;
import static io.tieline.testkit.partition.ScriptedCluster.NULL;
import static io.tieline.testkit.partition.ScriptedMeter.HOUR_MS;
import static io.tieline.testkit.partition.ScriptedMeter.INTERVAL_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.ingest.EventResult;
import io.tieline.testkit.partition.ScriptedCluster.Reading;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Counters, clocks and gateways for which the result is exact without {@code measured_ms}. */
class EventIdentityTest {
  private final ScriptedMeter meter = new ScriptedMeter();

  @Test
  void showsCountersAfterAReadingWithoutASequence() {
    meter.reportReadings(1, 1, true);
    meter.reportReadings(2, 2, false);
    meter.assertLive(2, 2);
    meter.reportReadings(3, 4, true);
    meter.assertLive(4, 4);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 500, 65_532})
  void showsAResetOrWrappedCounterAtOnce(long firstSequence) {
    meter.reportReadings(firstSequence, firstSequence + 3, true);
    assertThat(meter.sendReading(meter.measureReading(1, 77))).isEqualTo(SAVED);
    meter.assertLive(77, 5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsAFileOnceThatIsSentTwice(boolean backfill) {
    List<Reading> readings =
        LongStream.rangeClosed(-5999, 0)
            .mapToObj(index -> meter.createReading(0, NULL, 2000 * index + index % 7, 5 - index))
            .toList();
    assertThat(meter.sendReadings(backfill, readings)).containsOnly(SAVED);
    assertThat(meter.sendReadings(backfill, readings)).containsOnly(DUPLICATE);
    for (Reading reading : readings.subList(500, 505)) {
      meter.cluster.runForMs(INTERVAL_MS);
      assertThat(meter.sendReading(reading)).isEqualTo(DUPLICATE);
    }
    meter.assertHeld(5, 6000);
  }

  @Test
  void showsTheCompleteCopyOfATruncatedLine() {
    Reading truncated = meter.createReading(0, 1, 0, 229);
    Reading complete = meter.createReading(0, 1, 0, 2298);
    assertThat(meter.sendReading(truncated)).isEqualTo(SAVED);
    assertThat(meter.sendReadings(false, List.of(complete, truncated, complete)))
        .containsExactly(SAVED, DUPLICATE, DUPLICATE);
    meter.assertLive(2298, 2);
  }

  @ParameterizedTest
  @CsvSource({"-60000, true", "1, true", "60000, true", "60001, false"})
  void rejectsOnlyACopyWithANearbyTimestamp(long offsetMs, boolean isConflict) {
    meter.sendReading(meter.createReading(0, 1, 0, 5));
    assertThat(meter.sendReadings(true, List.of(meter.createReading(0, 1, offsetMs, 5))))
        .containsExactly(isConflict ? SEQUENCE_CONFLICT : SAVED);
  }

  @Test
  void ignoresMeasuredTimeInAComparison() {
    meter.sendsMeasuredTimes = true;
    meter.reportReadings(1, 1, true);
    assertThat(meter.sendReading(meter.createReading(0, 1, INTERVAL_MS, 1))).isEqualTo(DUPLICATE);
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "false, -1", "true, 1", "true, -1"})
  void savesEachReadingOfACoarseClockOnce(boolean backfill, int direction) {
    List<Reading> readings =
        LongStream.range(0, 300)
            .mapToObj(index ->
                meter.createReading(0, NULL, direction * (index / 3) * 6000 - HOUR_MS, index))
            .toList();
    assertSavedOnce(backfill, readings);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "0, 2", "0, 300", "2000, 1", "2000, 2", "2000, 300"})
  void savesAResetCounterThatRepeatsItsTimestamps(long stepMs, long firstSequence) {
    BiFunction<Long, Long, List<Reading>> createSeries =
        (first, powerW) ->
            LongStream.rangeClosed(first, 3000)
                .mapToObj(sequence ->
                    meter.createReading(
                        0, sequence, stepMs * sequence + HOUR_MS - meter.startMs, powerW))
                .toList();
    assertSavedOnce(false, createSeries.apply(1L, 10L));
    assertSavedOnce(false, createSeries.apply(firstSequence, 20L));
    assertThat(meter.sendReadings(false, createSeries.apply(1L, 10L))).containsOnly(DUPLICATE);
    meter.assertShown(20, 6001 - firstSequence);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void savesOtherValuesUnderAnOldKey(boolean numbered) {
    for (long powerW : new long[] {1, 2}) {
      assertSavedOnce(
          true,
          LongStream.rangeClosed(1, 2000)
              .mapToObj(number ->
                  meter.createReading(
                      0, numbered ? number : NULL, (number - 2000) * INTERVAL_MS, powerW))
              .toList());
    }
    meter.assertHeld(2, 4000);
  }

  @Test
  void showsAClockThatStepsBackOntoSavedTimestamps() {
    assertSavedOnce(
        true,
        LongStream.rangeClosed(-2999, 0)
            .mapToObj(index -> meter.createReading(0, NULL, index * INTERVAL_MS, 0))
            .toList());
    meter.reportReadings(1, 3, false);
    meter.clockErrorMs = -HOUR_MS;
    assertThat(meter.reportReadings(4, 40, false)).isZero();
    meter.assertHeld(40, 3040);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void savesABacklogThatFillsAGapAtItsOriginalPace(boolean numbered) {
    meter.reportReadings(1, 3, numbered);
    List<Reading> backlog = meter.measureReadings(4, 11, numbered);
    meter.reportReadings(12, 12, numbered);
    sendAtOriginalPace(backlog);
    meter.assertHeld(12, 12);
  }

  @Test
  void savesEarlierReadingsAtTheirPaceAfterAnotherGatewayDeliveredTheFirst() {
    List<Reading> backlog = meter.measureReadings(1, 6, true);
    meter.reportReadings(7, 7, true);
    sendAtOriginalPace(backlog);
    meter.assertHeld(7, 7);
  }

  @ParameterizedTest
  @CsvSource({
    "10000, 4, true, false",
    "10000, 4, true, true",
    "10000, 4, false, false",
    "10000, 4, false, true",
    "10000, 1, true, false",
    "17000, 4, true, false",
    "60000, 4, true, true",
    "60000, 4, false, false",
    "10000, 1, false, true",
    "60000, 1, false, true"
  })
  void savesTheBacklogOfAClockThatWasCorrectedInTheOutage(
      long clockErrorMs, long firstMissing, boolean backfill, boolean descending) {
    meter.clockErrorMs = clockErrorMs;
    meter.reportReadings(1, firstMissing - 1, true);
    List<Reading> backlog = meter.measureReadings(firstMissing, 11, true);
    meter.clockErrorMs = 0;
    meter.reportReadings(12, 12, true);
    assertSavedOnce(backfill, descending ? backlog.reversed() : backlog);
    meter.assertShown(12, 12);
    meter.reportReadings(13, 28, true);
    meter.assertLive(28, 28);
  }

  @Test
  void savesBackfillOfAReplacedDeviceWhoseClockWasFast() {
    meter.clockErrorMs = 10_000;
    meter.reportReadings(1, 3, true);
    List<Reading> backlog = meter.measureReadings(4, 11, true);
    assertThat(meter.sendReading(meter.createReading(1, 1, 22_000, 12))).isEqualTo(SAVED);
    assertSavedOnce(true, backlog);
    meter.assertShown(12, 12);
  }

  @ParameterizedTest
  @CsvSource({"0, 50", "-70000, 50", "-3600000, 5", "-3600000, 6", "-3600000, 50"})
  void doesNotShowADelayedCounterOverGatewayTimestamps(long clockErrorMs, long lastNumber) {
    meter.clockErrorMs = clockErrorMs;
    meter.reportReadings(1, 3, true);
    Reading delayed = meter.measureReading(4, 4);
    meter.clockErrorMs = 0;
    meter.reportReadings(5, lastNumber, false);
    assertThat(meter.sendReading(delayed)).isEqualTo(SAVED_NOT_SHOWN);
    meter.assertLive(lastNumber, lastNumber);
  }

  @Test
  void showsASlowCounterThatResumesAfterGatewayTimestamps() {
    meter.reportReadings(1, 50, false);
    meter.clockErrorMs = -HOUR_MS;
    assertThat(meter.reportReadings(51, 55, true)).isLessThan(5);
    meter.assertLive(55, 55);
  }

  @Test
  void showsAResetCounterAfterItsBackfill() {
    meter.reportReadings(501, 504, true);
    assertSavedOnce(true, meter.measureReadings(1, 3, true));
    meter.reportReadings(4, 4, true);
    meter.assertLive(4, 8);
  }

  @Test
  void savesALateReadingThatLeftNoGap() {
    assertSavedOnce(
        true,
        LongStream.range(0, 1200)
            .mapToObj(
                index -> meter.createReading(0, NULL, -index * INTERVAL_MS - index * index % 97, 1))
            .toList()
            .reversed());
    assertSavedOnce(false, List.of(meter.createReading(0, NULL, -2_001_000, 2)));
    meter.assertShown(1, 1201);
  }

  @Test
  void savesAReadingWhoseDelayEqualsTheLeadOfItsClock() {
    meter.clockErrorMs = 16_000;
    meter.reportReadings(1, 3, true);
    Reading delayed = meter.measureReading(NULL, 4);
    meter.reportReadings(5, 12, true);
    assertSavedOnce(false, List.of(delayed));
    meter.assertLive(12, 12);
  }

  @ParameterizedTest
  @CsvSource({"9, -16000", "100, -3600000"})
  void showsACounterThatJumpsWhileItsClockStepsBack(long sequence, long stepMs) {
    meter.reportReadings(0, 6, true);
    meter.clockErrorMs = stepMs;
    assertThat(meter.reportReadings(sequence, sequence + 4, true)).isZero();
    meter.assertLive(sequence + 4, 12);
  }

  @Test
  void isLiveSoonAfterTwoStepsBack() {
    meter.reportReadings(1, 6, true);
    meter.clockErrorMs = -100_000;
    meter.reportReadings(7, 8, true);
    meter.clockErrorMs = -HOUR_MS;
    meter.reportReadings(9, 13, true);
    meter.assertLive(13, 13);
  }

  @ParameterizedTest
  @ValueSource(longs = {-16_000, -20_000})
  void showsTheNextSequenceAsBackfillAfterTheClockSteppedBack(long stepMs) {
    meter.reportReadings(1, 8, true);
    meter.clockErrorMs = stepMs;
    assertSavedOnce(true, meter.measureReadings(9, 9, true));
    meter.assertHeld(9, 9);
  }

  private void sendAtOriginalPace(List<Reading> backlog) {
    for (Reading reading : backlog) {
      meter.cluster.runForMs(INTERVAL_MS);
      assertThat(meter.sendReading(reading)).isEqualTo(SAVED_NOT_SHOWN);
    }
  }

  private void assertSavedOnce(boolean backfill, List<Reading> readings) {
    long readingCount = meter.readTransformer().getOrDefault("reading_count", 0L);
    assertThat(meter.sendReadings(backfill, readings)).allMatch(EventResult::isSaved);
    assertThat(meter.sendReadings(backfill, readings)).containsOnly(DUPLICATE);
    assertThat(meter.readTransformer())
        .containsEntry("reading_count", readingCount + readings.size());
  }
}
