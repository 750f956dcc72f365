package io.tieline.testkit.partition;

import static io.tieline.testkit.partition.ScriptedCluster.NULL;
import static io.tieline.testkit.partition.ScriptedMeter.HOUR_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.testkit.partition.ScriptedCluster.Reading;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which reading a meter shows around a restart of its counter or a step of its clock. */
class RestartOrderTest {
  private final ScriptedMeter meter = new ScriptedMeter();

  private Reading measureReading(long sequence, long powerW, long voltageMv, long energyWh) {
    Reading reading = meter.measureReading(sequence, powerW);
    return new Reading(
        "M1",
        0,
        sequence,
        reading.timestampMs(),
        reading.measuredMs(),
        List.of(powerW, voltageMv, energyWh));
  }

  /** The powers differ from the later cycle's, whose readings would otherwise seem to be copies. */
  private void reportFirstCycle(long lastSequence) {
    for (long sequence = 1; sequence <= lastSequence; sequence++) {
      meter.sendReading(meter.measureReading(sequence, 600 + sequence));
    }
  }

  private Reading measureEnergy(long sequence, long energyWh) {
    return measureReading(sequence, NULL, NULL, energyWh);
  }

  private void assertField(String field, long expected) {
    assertThat(meter.readTransformer()).containsEntry(field, expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void queuedReadingsFromBeforeARestartReplaceNoTimelyOne(boolean backfill) {
    reportFirstCycle(6);
    List<Reading> queued = List.of(meter.measureReading(7, 655), measureReading(8, 0, 0, NULL));
    meter.cluster.runForMs(9_000);
    meter.reportReadings(1, 3, true);
    meter.sendReadings(backfill, queued);
    meter.assertLive(3, 11);
    assertField("dark_meter_count", 0);
    meter.reportReadings(4, 12, true);
    meter.assertLive(12, 20);
  }

  @Test
  void aReorderedReadingIsNoSecondRestart() {
    reportFirstCycle(8);
    meter.reportReadings(1, 1, true);
    Reading late = meter.measureReading(2, 420);
    meter.reportReadings(3, 5, true);
    meter.sendReading(late);
    meter.assertLive(5, 13);
  }

  @Test
  void aClockThatStepsBackAfterARestartPassesItsProbation() {
    reportFirstCycle(8);
    meter.reportReadings(1, 3, true);
    meter.clockErrorMs = -HOUR_MS;
    meter.reportReadings(4, 8, true);
    meter.assertLive(8, 16);
  }

  @Test
  void aLastGaspFromBeforeAnUnseenResetIsNoKnownZero() {
    List<Reading> queued = List.of(meter.measureReading(7, 655), measureReading(8, 0, 0, NULL));
    meter.cluster.runForMs(9_000);
    meter.cluster.save("gateway", meter.measureReadings(1, 1, true));
    meter.cluster.confirmFeed(0, "gateway");
    meter.cluster.save("gateway", queued);
    assertField("held_meter_count", 1);
    assertField("dark_meter_count", 0);
  }

  @Test
  void aCorrectedClockSupersedesAHeldReadingFromTheFuture() {
    meter.reportReadings(1, 4, false);
    meter.cluster.runForMs(8_000);
    meter.clockErrorMs = 55_000;
    meter.reportReadings(5, 6, false);
    meter.clockErrorMs = 0;
    assertThat(meter.reportReadings(7, 8, false)).isZero();
    meter.assertLive(8, 8);
  }

  @Test
  void aLateLastGaspIsNoOutageOfAMeterThatKeepsReporting() {
    meter.reportReadings(1, 4, false);
    Reading lastGasp = measureReading(NULL, 0, 0, NULL);
    meter.cluster.runForMs(8_000);
    meter.clockErrorMs = -2 * HOUR_MS;
    Reading outlier = meter.measureReading(NULL, 5);
    meter.reportReadings(6, 14, false);
    meter.sendReading(lastGasp);
    for (long number = 15; number <= 24; number++) {
      if (number == 17) {
        meter.sendReading(outlier);
      }
      meter.reportReadings(number, number, false);
      meter.cluster.runForMs(1_900);
      assertField("dark_meter_count", 0);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLastGaspAtTheEndOfABacklogIsAnOutageAtOnce(boolean sendsMeasuredTimes) {
    meter.sendsMeasuredTimes = sendsMeasuredTimes;
    meter.reportReadings(1, 4, true);
    Reading delayed = meter.measureReading(5, 5);
    meter.cluster.runForMs(500);
    Reading lastGasp = measureReading(6, 0, 0, NULL);
    meter.cluster.runForMs(15_000);
    meter.sendReadings(false, List.of(delayed, lastGasp));
    assertField("confirmed_dark_meter_count", 1);
  }

  @Test
  void aRisingRegisterOrdersReadingsAfterARebootWithoutAClock() {
    meter.sendReading(measureReading(2_450, 1, 230_000, 48_000));
    Reading late = measureReading(2_451, 2, 230_000, 48_002);
    meter.cluster.runForMs(8_000);
    meter.clockErrorMs = 1_262_304_000_000L - meter.startMs;
    meter.sendReading(measureReading(0, 3, 230_000, 48_011));
    meter.assertHeld(3, 2);
    meter.sendReading(late);
    meter.assertHeld(3, 3);
  }

  @Test
  void aLateRegisterAboveACarriedOneEndsNoLastGasp() {
    meter.sendReading(measureReading(NULL, 1, 230_000, 100));
    Reading late = measureReading(NULL, 2, 230_000, 101);
    meter.sendReading(measureReading(NULL, 0, 0, NULL));
    meter.cluster.runForMs(8_000);
    meter.sendReading(late);
    assertField("dark_meter_count", 1);
  }

  @Test
  void measuredTimesOrderEnergyReadingsAfterAStepBack() {
    meter.sendsMeasuredTimes = true;
    meter.sendReading(measureEnergy(NULL, 10));
    meter.sendReading(measureEnergy(NULL, 11));
    meter.clockErrorMs = -HOUR_MS;
    meter.sendReading(measureEnergy(NULL, 12));
    assertField("energy_wh", 12);
  }

  @Test
  void measuredTimesOrderEnergyAndPowerReadingsAroundARestart() {
    meter.sendsMeasuredTimes = true;
    meter.sendReading(measureReading(5, 100, NULL, 10));
    Reading latePower = measureReading(6, 200, NULL, 11);
    Reading lateEnergy = measureEnergy(7, 12);
    meter.sendReading(measureEnergy(1, 13));
    meter.sendReading(lateEnergy);
    assertField("energy_wh", 13);
    meter.sendReading(latePower);
    assertField("energy_wh", 13);
    assertField("power_w", 200);
  }

  @Test
  void powerThatEnergyOvertakesAfterARestartIsShown() {
    meter.sendsMeasuredTimes = true;
    meter.sendReading(measureReading(5_000, 500, NULL, 10));
    Reading energy = measureEnergy(2, 12);
    meter.sendReading(energy);
    long measuredMs = energy.measuredMs() - 300;
    meter.sendReading(new Reading("M1", 0, 1, measuredMs, measuredMs, List.of(9_000L, NULL, NULL)));
    meter.assertLive(9_000, 3);
    assertField("energy_wh", 12);
  }

  @Test
  void aLateEnergyReadingPassesNoProbationOfItsSuccessors() {
    for (long energyWh = 1; energyWh <= 20; energyWh++) {
      meter.sendReading(measureEnergy(NULL, energyWh));
    }
    Reading newest = measureEnergy(NULL, 22);
    meter.sendReading(newest);
    meter.sendReading(
        new Reading("M1", 0, NULL, newest.timestampMs() - 500, List.of(NULL, NULL, 21L)));
    assertField("energy_wh", 22);
  }

  @ParameterizedTest
  @ValueSource(longs = {1_000, 2_000})
  void equalTimestampsHideNoLateEnergy(long lateOffsetMs) {
    meter.sendReading(new Reading("M1", 0, 1, meter.startMs, List.of(1L, NULL, 1_000L)));
    meter.sendReading(meter.createReading(0, 3, 2_000, 3));
    meter.sendReading(meter.createReading(0, 4, 2_000, 4));
    meter.sendReading(
        new Reading("M1", 0, 2, meter.startMs + lateOffsetMs, List.of(2L, NULL, 2_000L)));
    assertField("energy_wh", 2_000);
    assertField("power_w", 4);
  }
}
