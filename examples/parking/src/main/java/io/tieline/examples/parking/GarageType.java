package io.tieline.examples.parking;

import io.tieline.api.Accumulator;
import io.tieline.api.ActorSchema;
import io.tieline.api.Aggregation;
import io.tieline.api.Condition;
import io.tieline.api.Input;
import io.tieline.api.LinkPriority;
import io.tieline.api.MutableRow;
import io.tieline.api.Row;
import io.tieline.api.ViewType;
import java.util.List;

/** A garage, which links its gates. Its one parameter is its number of spaces. */
final class GarageType implements ViewType {
  static final String NAME = "garage";
  static final int CAR_COUNT = 0;
  static final int FREE_SPACE_COUNT = 1;

  private static final int PARAMETER_SPACE_COUNT = 0;
  private static final ActorSchema SCHEMA =
      new ActorSchema(
          NAME, List.of("car_count", "free_space_count"), LinkPriority.NORMAL, false, null);

  @Override
  public ActorSchema getSchema() {
    return SCHEMA;
  }

  @Override
  public List<Aggregation> getAggregations() {
    return List.of(Aggregation.SUM, Aggregation.DERIVED);
  }

  @Override
  public void addInput(Input gate, Accumulator accumulator) {
    accumulator.addToSum(CAR_COUNT, gate.get(GateType.CAR_COUNT));
  }

  /** Logs the events {@code full_start} and {@code full_end}. */
  @Override
  public List<Condition> getConditions() {
    return List.of(
        new Condition(
            "full",
            List.of(FREE_SPACE_COUNT),
            null,
            garage -> garage.get(FREE_SPACE_COUNT) == 0,
            List.of(CAR_COUNT)));
  }

  @Override
  public void deriveFields(MutableRow row, Row parameters) {
    row.set(
        FREE_SPACE_COUNT, Math.max(0, parameters.get(PARAMETER_SPACE_COUNT) - row.get(CAR_COUNT)));
  }
}
