package io.tieline.testkit.work;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.testkit.issue.KnownIssue;
import io.tieline.testkit.runtime.SimulatedWorld;
import java.util.List;
import org.junit.jupiter.api.Test;

class TombstoneTest {
  private static final int METER_COUNT = 10;

  @Test
  void replacedMetersDoNotGrowTheirPartition() {
    AgedPartition partition = new AgedPartition(new SimulatedWorld(1), METER_COUNT, 1, List.of());
    for (int first = METER_COUNT; first <= 4 * METER_COUNT; first += METER_COUNT) {
      for (int meter = first; meter < first + METER_COUNT; meter++) {
        partition.grid.removeMeter("M" + (meter - METER_COUNT));
        partition.grid.placeMeter("M" + meter, "T0");
      }
      partition.grid.applyTopology();
    }

    int rowCount = partition.getGraph().getSources().getCount();
    KnownIssue.expectFailure(
        "rows", () -> assertThat(rowCount).as("rows").isLessThanOrEqualTo(3 * METER_COUNT));
  }
}
