package io.tieline.testkit.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tieline.devtools.load.Schedule;
import java.util.Arrays;
import java.util.function.LongUnaryOperator;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;

class LagRecorderTest {
  private static final long MS = 1_000_000;
  private static final int METER_COUNT = 10;
  private static final Schedule SCHEDULE = new Schedule(0, 200 * MS, 200 * MS, METER_COUNT);

  /**
   * Models a region for 20 s, whose marker number K arrives at {@code arrivalNs(K)}, and whose
   * meters fall silent after 6 s. Returns the lags of the markers of the first 10 s.
   */
  private static Histogram recordLags(LongUnaryOperator arrivalNs) {
    LagRecorder recorder = new LagRecorder(SCHEDULE);
    LagRecorder.Cursor cursor = recorder.addCursor();
    recorder.openWindow(0);
    recorder.closeWindow(10_000 * MS);
    long[] voltagesMv = new long[METER_COUNT];
    long[] lastArrivalsNs = new long[METER_COUNT];
    Arrays.setAll(voltagesMv, slot -> 1 + slot);
    for (long nowNs = 0; nowNs < 20_000 * MS; nowNs += MS) {
      long minVoltageMv = Long.MAX_VALUE;
      int silentCount = 0;
      for (int slot = 0; slot < METER_COUNT; slot++) {
        while (arrivalNs.applyAsLong(voltagesMv[slot] - 1) <= nowNs) {
          voltagesMv[slot] += METER_COUNT;
          lastArrivalsNs[slot] = nowNs;
        }
        if (nowNs - lastArrivalsNs[slot] > 6_000 * MS) {
          silentCount++;
        } else {
          minVoltageMv = Math.min(minVoltageMv, voltagesMv[slot]);
        }
      }
      cursor.recordView(minVoltageMv, silentCount, nowNs);
    }
    return recorder.takeLags();
  }

  @Test
  void measuresFromScheduledTime() {
    Histogram lags = recordLags(marker -> SCHEDULE.getDueTimeNs(marker) + 85 * MS);
    assertThat(lags.getTotalCount()).isEqualTo(500);
    assertThat(Measurement.getPercentileMs(lags, 0)).isCloseTo(85, within(0.1));
    assertThat(Measurement.getPercentileMs(lags, 100)).isCloseTo(85, within(0.1));
  }

  @Test
  void showsOneSlowPartitionAmongFastOnes() {
    Histogram lags =
        recordLags(
            marker -> SCHEDULE.getDueTimeNs(marker) + (marker % METER_COUNT == 3 ? 700 : 5) * MS);
    assertThat(Measurement.getPercentileMs(lags, 99)).isCloseTo(700, within(1.0));
  }

  @Test
  void countsLostMarkersAsInfiniteEvenAfterTheirMeterFallsSilent() {
    Histogram lags =
        recordLags(marker ->
            marker > 100 && marker % METER_COUNT == 3
                ? Long.MAX_VALUE
                : SCHEDULE.getDueTimeNs(marker) + 5 * MS);
    assertThat(Measurement.getPercentileMs(lags, 10)).isCloseTo(5, within(0.1));
    assertThat(Measurement.getPercentileMs(lags, 99)).isInfinite();
  }
}
