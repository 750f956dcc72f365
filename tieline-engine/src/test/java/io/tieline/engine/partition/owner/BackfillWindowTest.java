package io.tieline.engine.partition.owner;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BackfillWindowTest {
  private static final int BATCH_BYTES = 32 << 10;

  private final BackfillWindow window = new BackfillWindow();
  private long lastIndex;

  @Test
  void shrinksToOneBatchWhileCommitsAreSlowAndGrowsBackToItsLimit() {
    assertThat(runRounds(30, 10)).isEqualTo(32);
    assertThat(runRounds(8, 200)).isEqualTo(1);
    assertThat(runRounds(30, 10)).isEqualTo(32);
  }

  /** Fills and drains the window repeatedly, and returns the last round's batch count. */
  private long runRounds(int roundCount, long delayMs) {
    long firstIndex = 0;
    for (int round = 0; round < roundCount; round++) {
      firstIndex = lastIndex + 1;
      while (!window.isFull()) {
        window.addBatch(++lastIndex, BATCH_BYTES, 0);
      }
      for (long index = firstIndex; index <= lastIndex; index++) {
        window.onApplied(index, delayMs * 1_000_000);
      }
    }
    return lastIndex + 1 - firstIndex;
  }
}
