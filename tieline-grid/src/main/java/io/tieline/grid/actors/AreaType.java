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
    accumulator.addToSum(METER_COUNT, view.get(METER_COUNT));
    accumulator.addToSum(READING_COUNT, view.get(READING_COUNT));
    accumulator.addToSum(POWER_W, view.get(POWER_W));
    accumulator.addToSum(ENERGY_WH, view.get(ENERGY_WH));
    accumulator.addToMinimum(MIN_VOLTAGE_MV, view.get(MIN_VOLTAGE_MV));
    accumulator.addToMaximum(MAX_VOLTAGE_MV, view.get(MAX_VOLTAGE_MV));
    accumulator.addToSum(OVERLOADED_TRANSFORMER_COUNT, view.get(OVERLOADED_TRANSFORMER_COUNT));
    accumulator.addToSum(OVERLOAD_COUNT, view.get(OVERLOAD_COUNT));
    accumulator.addToSum(SILENT_METER_COUNT, view.get(SILENT_METER_COUNT));
    accumulator.addToSum(SILENT_POWER_W, view.get(SILENT_POWER_W));
    accumulator.addToSum(UNREACHABLE_METER_COUNT, view.get(UNREACHABLE_METER_COUNT));
    accumulator.addToSum(DEENERGIZED_METER_COUNT, view.get(DEENERGIZED_METER_COUNT));
    // The two stale fields describe direct inputs only, so they are not carried upward.
    if (view.isStale()) {
      accumulator.addToSum(STALE_INPUT_COUNT, 1);
      accumulator.addToSum(STALE_POWER_W, view.get(POWER_W));
    }
  }
}
