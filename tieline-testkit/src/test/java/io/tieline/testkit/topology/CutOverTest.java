package io.tieline.testkit.topology;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Views stay fresh and keep updating while transformers move as in the storm benchmark. */
final class CutOverTest {
  private static final int MOVE_COUNT = 12;

  @Test
  void noViewIsStaleWithoutFaults() {
    MovingGrid grid = new MovingGrid(2);
    grid.startChange(MOVE_COUNT);
    grid.finishChange();

    assertThat(grid.staleReadCounts).as("%s", grid).isEmpty();
    assertThat(grid.maxRegionUpdateGapMs).as("%s", grid).isLessThan(200);
  }
}
