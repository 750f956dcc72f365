package io.tieline.testkit.work;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.engine.partition.state.SourceTable;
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
      replaceMeters(partition, first);
    }

    int rowCount = partition.getGraph().getSources().getCount();
    KnownIssue.expectFailure(
        "rows", () -> assertThat(rowCount).as("rows").isLessThanOrEqualTo(3 * METER_COUNT));
  }

  @Test
  void metersAreRefusedWhileTombstonesExceedAQuarterOfTheHeap() {
    AgedPartition partition = new AgedPartition(new SimulatedWorld(1), METER_COUNT, 1, List.of());
    long rowBytes = SourceTable.computeMinSourceBytes(partition.getGraph().getSettings().schemas());
    replaceMeters(partition, METER_COUNT);
    partition.getOwner().getLoop().setMaxHeapBytes(4 * METER_COUNT * rowBytes);
    replaceMeters(partition, 2 * METER_COUNT);

    assertThatThrownBy(() -> replaceMeters(partition, 3 * METER_COUNT))
        .hasMessageContaining("has the tombstones of 20 removed or moved sources");

    assertThat(partition.getGraph().getSources().getCount()).isEqualTo(3 * METER_COUNT);
    partition.getOwner().getLoop().setMaxHeapBytes(0);
    partition.grid.applyTopology();
    assertThat(partition.getGraph().getSources().getCount()).isEqualTo(4 * METER_COUNT);
  }

  private static void replaceMeters(AgedPartition partition, int first) {
    for (int meter = first; meter < first + METER_COUNT; meter++) {
      partition.grid.removeMeter("M" + (meter - METER_COUNT));
      partition.grid.placeMeter("M" + meter, "T0");
    }
    partition.grid.applyTopology();
  }
}
