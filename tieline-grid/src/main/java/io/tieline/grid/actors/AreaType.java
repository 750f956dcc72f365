package io.tieline.grid.actors;

import io.tieline.api.Accumulator;
import io.tieline.api.Aggregation;
import io.tieline.api.Input;
import io.tieline.api.LinkPriority;

/** A substation, a region or a site's part of a region. Links any mix of the grid's views. */
final class AreaType extends GridViewType {
  AreaType(String name, double degradedPercent) {
    super(name, LinkPriority.HIGH, Aggregation.SUM, degradedPercent);
  }

  @Override
  public void addInput(Input view, Accumulator accumulator) {
    // The two stale fields describe direct inputs only, so they are not carried upward.
    for (int field = 0; field < STALE_INPUT_COUNT; field++) {
      accumulator.add(field, view.get(field));
    }
    if (view.isStale()) {
      accumulator.add(STALE_INPUT_COUNT, 1);
      accumulator.add(STALE_POWER_W, view.get(POWER_W));
    }
  }
}
