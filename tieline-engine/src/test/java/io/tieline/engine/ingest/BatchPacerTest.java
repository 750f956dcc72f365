package io.tieline.engine.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BatchPacerTest {
  private long busyNs;
  private final BatchPacer pacer = new BatchPacer(0, () -> busyNs);
  private long nowNs;
  private int intervalMs;

  @Test
  void intervalFollowsTheNumberOfStreams() {
    assertThat(runStreams(40)).isZero();
    assertThat(runStreams(1_000)).isBetween(45, 55);
    assertThat(runStreams(50_000)).isEqualTo(BatchPacer.MAX_INTERVAL_MS);
    assertThat(runStreams(40)).isZero();
  }

  @Test
  void onlyLastingSaturationByEventsEnlargesBatches() {
    assertThat(runLoad(1_000_000, 1, 30)).isZero();
    assertThat(runLoad(5_000_000, 0.7, 30)).isZero();
    assertThat(runLoad(5_000_000, 0.9, 4)).isZero();
    assertThat(runLoad(5_000_000, 0.9, 6)).isEqualTo(SaturationPacer.MAX_INTERVAL_MS);
    assertThat(runLoad(5_000_000, 0.4, 7)).isZero();
  }

  /** Returns the interval after {@code seconds} with 100 batches each. */
  private int runLoad(int eventsPerSecond, double utilization, int seconds) {
    for (int batch = 0; batch < 100 * seconds; batch++) {
      nowNs += 10_000_000;
      busyNs += (long) (utilization * 10_000_000);
      intervalMs = pacer.recordBatch(nowNs, eventsPerSecond / 100);
    }
    return intervalMs;
  }

  /** Runs streams for 3 s that send every 4 ms unless they are paced, and returns the interval. */
  private int runStreams(int streamCount) {
    for (long endNs = nowNs + 3_000_000_000L; nowNs < endNs; ) {
      nowNs += Math.max(4, intervalMs) * 1_000_000L / streamCount;
      intervalMs = pacer.recordBatch(nowNs, 1);
    }
    return intervalMs;
  }
}
