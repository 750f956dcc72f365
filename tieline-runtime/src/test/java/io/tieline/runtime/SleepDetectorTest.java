package io.tieline.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SleepDetectorTest {
  private static final long NS_PER_MS = 1_000_000;

  private long monotonicMs = 7_000;
  private long wallClockMs = 1_800_000_000_000L;
  private long bootClockMs = 9_003;
  private long pauseInBootReadMs;

  private SleepDetector createDetector(boolean hasBootClock) {
    return new SleepDetector(
        new Clocks() {
          @Override
          public long readMonotonicNs() {
            return monotonicMs * NS_PER_MS;
          }

          @Override
          public long readWallClockMs() {
            return wallClockMs;
          }

          @Override
          public long readBootClockNs() {
            advanceClocks(pauseInBootReadMs, 0);
            return hasBootClock ? bootClockMs / 10 * 10 * NS_PER_MS : NO_BOOT_CLOCK;
          }
        });
  }

  private void advanceClocks(long awakeMs, long asleepMs) {
    monotonicMs += awakeMs;
    wallClockMs += awakeMs + asleepMs;
    bootClockMs += awakeMs + asleepMs;
  }

  private long readSleptMs(SleepDetector detector) {
    return detector.getSleptNs(monotonicMs * NS_PER_MS, wallClockMs) / NS_PER_MS;
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 2_000, 5_000, 3_600_000})
  void bootClockRevealsSleepDespiteBackwardStep(long stepMs) {
    SleepDetector detector = createDetector(true);
    assertThat(readSleptMs(detector)).isZero();
    advanceClocks(10, 5_000);
    wallClockMs -= stepMs;
    assertThat(readSleptMs(detector)).isBetween(5_000L, 5_020L);
  }

  @Test
  void detectedSleepSurvivesLaterBackwardStep() {
    SleepDetector detector = createDetector(false);
    advanceClocks(1, 5_000);
    assertThat(readSleptMs(detector)).isEqualTo(5_000);
    wallClockMs -= 60_000;
    assertThat(readSleptMs(detector)).isEqualTo(5_000);
    advanceClocks(1, 2_000);
    assertThat(readSleptMs(detector)).isEqualTo(7_000);
  }

  @Test
  void roundingAndPausesAreNotSleep() {
    SleepDetector detector = createDetector(true);
    for (int round = 0; round < 100; round++) {
      advanceClocks(13, 0);
      pauseInBootReadMs = round % 3 * 200L;
      assertThat(readSleptMs(detector)).isZero();
    }
  }
}
