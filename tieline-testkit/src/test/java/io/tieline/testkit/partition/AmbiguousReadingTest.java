package io.tieline.testkit.partition;

import static io.tieline.protocol.ingest.EventResult.SAVED;
import static io.tieline.testkit.partition.ScriptedCluster.NULL;
import static io.tieline.testkit.partition.ScriptedMeter.HOUR_MS;
import static io.tieline.testkit.partition.ScriptedMeter.INTERVAL_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.ingest.EventResult;
import io.tieline.testkit.partition.ScriptedCluster.Reading;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * In each test, a second history that needs another answer sends the same requests at the same
 * times. Every reading is saved and the doubtful value is held. With {@code measured_ms}, the
 * answer is exact.
 */
@ParameterizedClass(name = "sendsMeasuredTimes={0}")
@ValueSource(booleans = {false, true})
class AmbiguousReadingTest {
  private final ScriptedMeter meter = new ScriptedMeter();

  AmbiguousReadingTest(boolean sendsMeasuredTimes) {
    meter.sendsMeasuredTimes = sendsMeasuredTimes;
  }

  /** The second history has a clock that has stepped back. */
  @ParameterizedTest
  @CsvSource({"7, false", "9, false", "500, false", "7, true", "9, true"})
  void holdsAReadingFromBeforeAnUnseenReset(long sequence, boolean backfill) {
    Reading beforeReset = meter.measureReading(sequence, 99);
    meter.reportReadings(0, 6, true);
    assertThat(meter.sendReadings(backfill, List.of(beforeReset)))
        .singleElement()
        .matches(EventResult::isSaved);
    assertLiveOrHeld(6, 99, 8);
    meter.reportReadings(7, 10, true);
    meter.assertLive(10, 12);
  }

  /** The second history has a backlog that drains, and a first reading with a longer delay. */
  @Test
  void holdsAWrongClockAfterASilenceIfItsFirstReadingWasDelayed() {
    meter.clockErrorMs = 20_000;
    Reading first = meter.measureReading(1, 1);
    meter.cluster.runForMs(4_000);
    meter.sendReading(first);
    meter.reportReadings(2, 3, true);
    meter.assertLive(3, 3);
    meter.cluster.runForMs(10_000);
    meter.reportReadings(4, 4, true);
    assertLiveOrHeld(4, 4, 4);
    meter.reportReadings(5, 20, true);
    meter.assertLive(20, 20);
  }

  /** The delayed reading seems to correct the clock, so its delay becomes the usual offset. */
  @Test
  void keepsAFastClockLiveWhenItsDelayEndsAfterBackfill() {
    meter.clockErrorMs = 10_000;
    meter.reportReadings(1, 2, true);
    List<Reading> delayed = meter.measureReadings(3, 5, true);
    meter.sendReading(delayed.get(0));
    meter.cluster.runForMs(4_400);
    meter.sendReadings(false, delayed.subList(1, 3));
    meter.sendReadings(true, List.of(meter.measureReading(6, 6)));
    meter.reportReadings(7, 7, true);
    meter.assertLive(7, 7);
  }

  /** The second history has a clock that is corrected, and then set forward behind a backlog. */
  @Test
  void holdsAFastClockAfterBackfillIfALongDelayHadCancelledItsLead() {
    meter.clockErrorMs = 8_000;
    meter.reportReadings(1, 1, true);
    Reading late = meter.measureReading(2, 2);
    Reading later = meter.measureReading(3, 3);
    meter.cluster.runForMs(3_000);
    meter.sendReading(late);
    meter.cluster.runForMs(5_000);
    meter.sendReading(later);
    meter.sendReadings(true, List.of(meter.measureReading(4, 4)));
    meter.cluster.runForMs(2_000);
    meter.reportReadings(5, 5, true);
    assertLiveOrHeld(5, 5, 5);
    meter.reportReadings(6, 21, true);
    meter.assertLive(21, 21);
  }

  /** The second history has a backlog that drains by 2 s per probation. */
  @Test
  void holdsAWrongClockAgainWhenItsOffsetFallsByOverTheJitter() {
    meter.clockErrorMs = -HOUR_MS - 2_030;
    meter.reportReadings(1, 1, true);
    meter.clockErrorMs = -HOUR_MS - 50;
    meter.reportReadings(2, 14, true);
    meter.clockErrorMs = -HOUR_MS;
    meter.reportReadings(15, 29, true);
    assertLiveOrHeld(29, 29, 29);
    meter.reportReadings(30, 31, true);
    meter.assertLive(31, 31);
  }

  /** The second history has a corrected series under its old keys. */
  @Test
  void holdsARestartedCounterWhoseClockHasStopped() {
    for (long sequence : new long[] {1, 2, 3}) {
      sendWithTimestamp(meter.measureReading(sequence, 10), meter.startMs);
    }
    sendWithTimestamp(meter.measureReading(1, 20), meter.startMs);
    assertLiveOrHeld(20, 20, 4);
    for (long sequence = 2; sequence <= 17; sequence++) {
      sendWithTimestamp(meter.measureReading(sequence, 20), meter.startMs);
    }
    meter.assertLive(20, 20);
  }

  /** The second history has timestamps in milliseconds, and a delay of 14 s. */
  @Test
  void holdsTimestampsThatCountReadingsAfterAGapButListsNoOutage() {
    sendWithTimestamp(meter.measureReading(1, 10), 1);
    meter.cluster.runForMs(12_000);
    sendWithTimestamp(meter.measureReading(30, 20), 30);
    assertLiveOrHeld(20, 20, 2);
    assertThat(meter.readTransformer()).containsEntry("dark_meter_count", 0L);
  }

  private void sendWithTimestamp(Reading reading, long timestampMs) {
    meter.sendReading(
        new Reading(
            "M1", 0, reading.sequence(), timestampMs, reading.measuredMs(), reading.fields()));
  }

  /** The second history has a reading from before a reset. */
  @Test
  void holdsAClockThatIsSetBackToAWrongTime() {
    meter.reportReadings(1, 3, true);
    meter.clockErrorMs = -24 * HOUR_MS;
    meter.reportReadings(4, 4, true);
    assertLiveOrHeld(4, 4, 4);
    meter.reportReadings(5, 8, true);
    meter.assertLive(8, 8);
  }

  /** The second history has late readings. The former value expires as usual. */
  @ParameterizedTest
  @ValueSource(longs = {-15_001, -1_000_000, -HOUR_MS})
  void reportsUnnumberedReadingsAfterAStepBackAsNotShown(long stepMs) {
    meter.reportReadings(1, 30, false);
    meter.clockErrorMs = stepMs;
    assertThat(meter.reportReadings(31, 33, false)).isEqualTo(meter.sendsMeasuredTimes ? 0 : 3);
    meter.cluster.runForMs(500);
    assertLiveOrHeld(33, 30, 33);
    meter.reportReadings(34, 35, false);
    meter.assertShown(35, 35);
  }

  /** The second history has a late reading from before a step back. */
  @Test
  void holdsACounterThatRestartsAtAMissingSequence() {
    meter.reportReadings(0, 0, true);
    List<Reading> missing = meter.measureReadings(1, 2, true);
    meter.reportReadings(3, 4, true);
    meter.sendReadings(false, List.of(missing.getLast(), meter.measureReading(1, 77)));
    assertLiveOrHeld(77, 4, 5);
    meter.sendReading(meter.measureReading(2, 78));
    meter.assertLive(78, 6);
  }

  /** The second history has an old backlog. */
  @Test
  void holdsAStoppedClockWhoseCounterRestartsBelowItsFirstSequence() {
    meter.reportReadings(500, 500, true);
    for (long sequence = 1; sequence <= 20; sequence++) {
      meter.clockErrorMs -= INTERVAL_MS;
      assertThat(meter.reportReadings(sequence, sequence, true))
          .isEqualTo(meter.sendsMeasuredTimes ? 0 : 1);
    }
    assertLiveOrHeld(20, 500, 21);
  }

  /** The second history has a restart of the counter and the clock. */
  @Test
  void holdsACorrectionOfAnOldReading() {
    Reading original = meter.measureReading(1, 1);
    meter.sendReading(original);
    meter.reportReadings(2, 9, true);
    meter.sendReading(
        new Reading(
            "M1", 0, 1, original.timestampMs(), original.measuredMs(), List.of(77L, NULL, NULL)));
    assertLiveOrHeld(9, 77, 10);
    meter.reportReadings(10, 10, true);
    meter.assertLive(10, 11);
  }

  /** The second history replays old readings at their pace. */
  @Test
  void holdsANewMeterWhoseClockIsFarBehind() {
    meter.clockErrorMs = -HOUR_MS;
    meter.reportReadings(1, 15, true);
    assertLiveOrHeld(15, 15, 15);
    meter.reportReadings(16, 17, true);
    meter.assertLive(17, 17);
  }

  /** The second history drains a backlog quickly. */
  @Test
  void holdsAClockInMicroseconds() {
    for (long sequence = 1; sequence <= 30; sequence++) {
      meter.clockErrorMs += 999 * INTERVAL_MS;
      meter.reportReadings(sequence, sequence, true);
    }
    assertLiveOrHeld(30, 30, 30);
  }

  /** The second history replays old readings in bursts. */
  @Test
  void holdsACoarseClockThatIsFarBehind() {
    for (long sequence = 1; sequence <= 60; sequence++) {
      meter.clockErrorMs = -24 * HOUR_MS - sequence * INTERVAL_MS % 15_000;
      meter.reportReadings(sequence, sequence, true);
    }
    assertLiveOrHeld(60, 60, 60);
    assertThat(meter.readTransformer()).containsEntry("dark_meter_count", 0L);
  }

  /**
   * The first reading is from the meter's former device, or in the second history from this one.
   */
  @Test
  void showsANewDeviceAfterAReadingOfItsPredecessor() {
    meter.sendReadings(true, meter.measureReadings(500, 500, true));
    meter.assertHeld(500, 1);
    meter.reportReadings(1, 1, true);
    meter.assertLive(1, 2);
  }

  @Test
  void countsOnlyOverloadsOfTheShownSum() {
    meter.reportReadings(1, 1, true);
    Reading overload = meter.measureReading(2, 20_000);
    meter.reportReadings(3, 3, true);
    assertThat(meter.sendReadings(true, List.of(overload))).containsExactly(SAVED);
    meter.assertLive(3, 3);
    assertThat(meter.readTransformer()).containsEntry("overload_count", 0L);
  }

  private void assertLiveOrHeld(long newestPowerW, long heldPowerW, long readingCount) {
    if (meter.sendsMeasuredTimes) {
      meter.assertLive(newestPowerW, readingCount);
    } else {
      meter.assertHeld(heldPowerW, readingCount);
    }
  }
}
