package io.tieline.testkit.history;

import static io.tieline.testkit.history.HistoryFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.store.Segment;
import org.junit.jupiter.api.Test;

class SmallHeapSealTest {
  private static final int MAX_SEALED_EVENT_COUNT = 1 << 19;

  @Test
  void aSixteenthOfTheHeapSealsASixteenthOfTheReadingsAndOneMoreBatch() {
    HistoryFixture fixture = new HistoryFixture(1, 3, 0);
    fixture.world.replaceConstant(MAX_SEALED_EVENT_COUNT, 2_048);
    fixture.waitForOwner().getLoop().setMaxHeapBytes(64 << 20);

    fixture.sendAndSeal(5 * SECOND);

    assertThat(fixture.getCatalog().segments())
        .filteredOn(segment -> segment.kind() == Segment.Kind.ROWS && segment.level() == 0)
        .isNotEmpty()
        .map(Segment::rowCount)
        .allMatch(rowCount -> rowCount <= 2_048 / 16 + fixture.meterIds.size());
  }
}
