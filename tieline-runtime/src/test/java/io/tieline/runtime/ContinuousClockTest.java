package io.tieline.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ContinuousClockTest implements Clocks {
  private long monotonicMs = 1_000;
  private long wallMs = 1_800_000_000_000L;
  private long bootMs = 5_000;

  @Override
  public long readMonotonicNs() {
    return monotonicMs * 1_000_000;
  }

  @Override
  public long readWallClockMs() {
    return wallMs;
  }

  @Override
  public long readBootClockNs() {
    return bootMs * 1_000_000;
  }

  @ParameterizedTest
  @CsvSource({"60000, 0", "60000, -3600000", "0, 3600000", "0, -3600000", "0, 0"})
  void countsASuspensionButNoStepOfTheWallClock(long suspendedMs, long stepMs) {
    ContinuousClock clock = new ContinuousClock(this);
    for (int round = 0; round < 2; round++) {
      long startNs = clock.readNs();
      monotonicMs += 10;
      bootMs += 10 + suspendedMs;
      wallMs += 10 + suspendedMs + stepMs;
      assertThat((clock.readNs() - startNs) / 1_000_000)
          .isBetween(10 + suspendedMs, 10 + suspendedMs + Math.min(20, suspendedMs));
    }
  }
}
