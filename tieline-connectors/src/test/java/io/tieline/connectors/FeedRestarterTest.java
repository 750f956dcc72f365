package io.tieline.connectors;

import static io.tieline.connectors.FeedRestarter.QUIET_PERIOD_NS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class FeedRestarterTest {
  private final List<CompletableFuture<Boolean>> restarts = new ArrayList<>();
  private final FeedRestarter restarter =
      new FeedRestarter(() -> {
        restarts.add(new CompletableFuture<>());
        return restarts.getLast();
      });

  @Test
  void confirmsNothingBetweenAGapAndTheRestart() {
    assertThat(restarter.checkMark(0, 0)).isTrue();
    restarter.recordGap(10);
    restarter.recordGap(20);
    assertThat(restarter.checkMark(10 + QUIET_PERIOD_NS, 0)).isFalse();
    assertThat(restarts).isEmpty();
    assertThat(restarter.checkMark(20 + QUIET_PERIOD_NS, 0)).isFalse();
    restarts.getFirst().complete(true);
    assertThat(restarter.checkMark(30 + QUIET_PERIOD_NS, 0)).isTrue();
    assertThat(restarts).hasSize(1);
  }

  @Test
  void restartsAgainOnlyForALateResultFromBeforeTheGap() {
    restarter.recordGap(0);
    restarter.checkMark(0, 5);
    restarter.checkMark(QUIET_PERIOD_NS, 9);
    restarts.getFirst().complete(true);
    restarter.recordCurrentResult(5);
    assertThat(restarter.checkMark(2 * QUIET_PERIOD_NS, 9)).isTrue();

    restarter.recordCurrentResult(4);
    assertThat(restarter.checkMark(3 * QUIET_PERIOD_NS, 9)).isFalse();
    restarter.checkMark(4 * QUIET_PERIOD_NS, 9);
    assertThat(restarts).hasSize(2);
  }
}
