package io.tieline.grid.actors;

import io.tieline.api.Accumulator;
import io.tieline.api.Aggregation;
import io.tieline.api.Input;
import io.tieline.api.LinkPriority;
import java.util.List;

/** A substation, a region or a site's part of a region. Links any mix of the grid's views. */
final class AreaType extends GridViewType {
  AreaType(String name, double degradedPercent) {
    super(name, LinkPriority.HIGH, Aggregation.SUM, List.of(), degradedPercent);
  }

  /** The two stale fields describe direct inputs only. All others are inherited. */
  @Override
  public long getInheritedFieldMask() {
    return ((1L << getSchema().fields().size()) - 1)
        & ~(1L << STALE_INPUT_COUNT | 1L << STALE_POWER_W);
  }

  @Override
  public void addInput(Input view, Accumulator accumulator) {
    if (view.isStale()) {
      accumulator.addToSum(STALE_INPUT_COUNT, 1);
      accumulator.addToSum(STALE_POWER_W, view.get(POWER_W));
    }
  }
}
