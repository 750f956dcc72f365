package io.tieline.engine.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BatchPacerTest {
  private final BatchPacer pacer = new BatchPacer(0);
  private long nowNs;
  private int intervalMs;

  @Test
  void intervalFollowsTheNumberOfStreams() {
    assertThat(runStreams(40)).isZero();
    assertThat(runStreams(1_000)).isBetween(45, 55);
    assertThat(runStreams(50_000)).isEqualTo(BatchPacer.MAX_INTERVAL_MS);
    assertThat(runStreams(40)).isZero();
  }

  /** Runs streams for 3 s that send every 4 ms unless they are paced, and returns the interval. */
  private int runStreams(int streamCount) {
    for (long endNs = nowNs + 3_000_000_000L; nowNs < endNs; ) {
      nowNs += Math.max(4, intervalMs) * 1_000_000L / streamCount;
      intervalMs = pacer.recordBatch(nowNs);
    }
    return intervalMs;
  }
}
