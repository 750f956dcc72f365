package io.tieline.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ArrivalEstimatorTest {
  private static final long MS = 1_000_000;

  private long nowNs = MS;
  private final ArrivalEstimator arrivals = new ArrivalEstimator(() -> nowNs);

  private void runTicks(int count) {
    for (int index = 0; index < count; index++) {
      nowNs += ArrivalEstimator.TICK_INTERVAL_MS * MS;
      arrivals.recordTick();
    }
  }

  @Test
  void aRequestAfterAPauseCountsFromItsStartUntilTheSocketsAreRead() {
    runTicks(8);
    assertThat(arrivals.estimateWaitNs()).isZero();
    nowNs += 30_000 * MS;
    assertThat(arrivals.estimateWaitNs()).isEqualTo(30_000 * MS);
    runTicks(2);
    assertThat(arrivals.estimateWaitNs()).isEqualTo(30_500 * MS);
    runTicks(2);
    assertThat(arrivals.estimateWaitNs()).isZero();
  }

  @Test
  void aSecondPauseBeforeTheSocketsAreReadExtendsTheFirst() {
    nowNs += 30_000 * MS;
    arrivals.recordTick();
    nowNs += 2_000 * MS;
    assertThat(arrivals.estimateWaitNs()).isEqualTo(32_000 * MS);
  }
}
