package io.tieline.engine.rule.book;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.rule.book.HeldDeltas.Delta;
import io.tieline.engine.rule.book.HeldDeltas.PendingSources;
import io.tieline.protocol.link.RowLayout;
import org.junit.jupiter.api.Test;

/** The inference that a hold depends on while the sources' owners have no record. */
class HeldDeltasTest {
  private static final Condition CONDITION =
      new Condition(
          Condition.Kind.HELD_SUMS, 0, 1, true, 1_000, Rule.DEFAULT_MAX_CLOCK_LAG_MS, false);

  private final HeldDeltas deltas = new HeldDeltas();

  /** The copy shows the loss only after the owner has restored the feed at 1,000 ms. */
  @Test
  void aRestoredFeedIsCreditedOnlyWhileTheCopyHeldIt() {
    recordHeldSum(1_100, 500);
    recordHeldSum(1_300, 0);
    PendingSources pending = deltas.findPendingSources(new FrozenValues(), 3_000, 1_000);
    assertThat(pending.findStillHeld(500, Delta::weight, 1_000, 900)).isZero();
    assertThat(pending.findStillHeld(500, Delta::weight, 1_000, 1_200)).isEqualTo(500);
    assertThat(pending.findStillHeld(500, Delta::weight, 1_000, 1_400)).isZero();
  }

  private void recordHeldSum(long timeMs, long heldSum) {
    long[] row = new long[RowLayout.MAX_LENGTH];
    row[RowLayout.FIRST_FIELD + CONDITION.heldField()] = heldSum;
    deltas.recordRow(CONDITION, row, timeMs, 12_000);
  }
}
