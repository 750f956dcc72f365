package io.tieline.examples.parking;

import io.tieline.api.ActorSchema;
import io.tieline.api.Event;
import io.tieline.api.EventField;
import io.tieline.api.EventSchema;
import io.tieline.api.LinkPriority;
import io.tieline.api.MutableRow;
import io.tieline.api.SourceType;
import java.util.List;

/** A gate. Each event is a change in the number of cars, so it must count exactly once. */
final class GateType implements SourceType {
  static final String NAME = "gate";
  static final int CAR_COUNT = 0;

  private static final int EVENT_CAR_CHANGE = 0;
  private static final ActorSchema SCHEMA =
      new ActorSchema(
          NAME,
          List.of("car_count"),
          LinkPriority.LOW,
          false,
          new EventSchema(
              "passages", "gate_id", List.of(new EventField("car_change", true, -1_000, 1_000))));

  @Override
  public ActorSchema getSchema() {
    return SCHEMA;
  }

  @Override
  public void applyEvent(Event event, MutableRow row) {
    row.set(CAR_COUNT, row.get(CAR_COUNT) + event.get(EVENT_CAR_CHANGE));
  }

  /** A sum does not depend on order, so a late event counts like any other. */
  @Override
  public void applyLateEvent(Event event, MutableRow row) {
    applyEvent(event, row);
  }
}
