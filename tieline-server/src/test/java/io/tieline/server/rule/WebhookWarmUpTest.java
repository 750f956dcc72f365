package io.tieline.server.rule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class WebhookWarmUpTest {
  private static final long NS_PER_MS = 1_000_000;

  @Test
  void startsOnceForManyStatesAndNeverForRepeatedChangesOfAFew() {
    assertThat(countStarts(NS_PER_MS)).isOne();
    assertThat(countStarts(3 * NS_PER_MS)).isZero();
  }

  private static long countStarts(long intervalNs) {
    WebhookWarmUp warmUp = new WebhookWarmUp();
    return LongStream.range(0, 5_000)
        .filter(index -> warmUp.recordArmedState(index * intervalNs))
        .count();
  }
}
