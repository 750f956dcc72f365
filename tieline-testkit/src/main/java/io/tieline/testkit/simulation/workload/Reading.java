package io.tieline.testkit.simulation.workload;

import io.tieline.testkit.simulation.oracle.ReadingHistory;

/** One reading that a writer must get acknowledged. */
public record Reading(ReadingHistory meter, int number, boolean backfill) {
  /** The type index of meters in the grid application. */
  static final int TYPE_INDEX = 0;

  static final int FIELD_COUNT = 3;
}
