package io.tieline.examples.parking;

import io.tieline.api.Accumulator;
import io.tieline.api.ActorSchema;
import io.tieline.api.Aggregation;
import io.tieline.api.Input;
import io.tieline.api.LinkPriority;
import io.tieline.api.ViewType;
import java.util.List;

/** A city, which links its garages in any site. It is pinned, so every site holds a copy. */
final class CityType implements ViewType {
  static final String NAME = "city";

  private static final int FREE_SPACE_COUNT = 0;
  private static final int FULL_GARAGE_COUNT = 1;
  private static final ActorSchema SCHEMA =
      new ActorSchema(
          NAME, List.of("free_space_count", "full_garage_count"), LinkPriority.HIGH, true, null);

  @Override
  public ActorSchema getSchema() {
    return SCHEMA;
  }

  @Override
  public List<Aggregation> getAggregations() {
    return List.of(Aggregation.SUM, Aggregation.SUM);
  }

  @Override
  public void addInput(Input garage, Accumulator accumulator) {
    long freeSpaceCount = garage.get(GarageType.FREE_SPACE_COUNT);
    accumulator.addToSum(FREE_SPACE_COUNT, freeSpaceCount);
    accumulator.addToSum(FULL_GARAGE_COUNT, freeSpaceCount == 0 ? 1 : 0);
  }
}
