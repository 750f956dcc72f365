package io.tieline.grid.actors;

import io.tieline.api.ActorSchema;
import io.tieline.api.Aggregation;
import io.tieline.api.HeldSums;
import io.tieline.api.LinkPriority;
import io.tieline.api.Row;
import io.tieline.api.ViewType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** The row that all of the grid's views share. The fields that each reading changes come first. */
abstract class GridViewType implements ViewType {
  record OwnField(String name, Aggregation aggregation) {}

  static final int METER_COUNT = 0;
  static final int READING_COUNT = 1;
  static final int POWER_W = 2;
  static final int ENERGY_WH = 3;
  static final int MIN_VOLTAGE_MV = 4;
  static final int MAX_VOLTAGE_MV = 5;
  static final int OVERLOADED_TRANSFORMER_COUNT = 6;
  static final int OVERLOAD_COUNT = 7;
  static final int SILENT_METER_COUNT = 8;
  static final int SILENT_POWER_W = 9;
  static final int UNREACHABLE_METER_COUNT = 10;
  static final int DEENERGIZED_METER_COUNT = 11;
  static final int STALE_INPUT_COUNT = 12;
  static final int STALE_POWER_W = 13;
  static final int HELD_METER_COUNT = 14;
  static final int HELD_POWER_W = 15;
  static final int HELD_POSITIVE_POWER_W = 16;
  static final int HELD_NEGATIVE_POWER_W = 17;
  static final int DARK_METER_COUNT = 18;

  static final HeldSums HELD_POWER_SUMS =
      new HeldSums(POWER_W, HELD_POSITIVE_POWER_W, HELD_NEGATIVE_POWER_W);

  static final List<String> FIELDS =
      List.of(
          "meter_count",
          "reading_count",
          "power_w",
          "energy_wh",
          "min_voltage_mv",
          "max_voltage_mv",
          "overloaded_transformer_count",
          "overload_count",
          "silent_meter_count",
          "silent_power_w",
          "unreachable_meter_count",
          "deenergized_meter_count",
          "stale_input_count",
          "stale_power_w",
          "held_meter_count",
          "held_power_w",
          "held_positive_power_w",
          "held_negative_power_w",
          "dark_meter_count");

  private final ActorSchema schema;
  private final List<Aggregation> aggregations;
  private final double degradedPercent;

  /** {@code ownFields} follow the shared fields. */
  GridViewType(
      String name,
      LinkPriority priority,
      Aggregation overloadAggregation,
      List<OwnField> ownFields,
      double degradedPercent) {
    List<String> fields =
        Stream.concat(FIELDS.stream(), ownFields.stream().map(OwnField::name)).toList();
    schema = new ActorSchema(name, fields, priority, priority == LinkPriority.HIGH, null);
    List<Aggregation> byField =
        new ArrayList<>(Collections.nCopies(FIELDS.size(), Aggregation.SUM));
    byField.set(MIN_VOLTAGE_MV, Aggregation.MINIMUM);
    byField.set(MAX_VOLTAGE_MV, Aggregation.MAXIMUM);
    byField.set(OVERLOADED_TRANSFORMER_COUNT, overloadAggregation);
    byField.set(OVERLOAD_COUNT, overloadAggregation);
    ownFields.forEach(field -> byField.add(field.aggregation()));
    aggregations = List.copyOf(byField);
    this.degradedPercent = degradedPercent;
  }

  @Override
  public final ActorSchema getSchema() {
    return schema;
  }

  @Override
  public final List<Aggregation> getAggregations() {
    return aggregations;
  }

  @Override
  public final List<HeldSums> getHeldSums() {
    return List.of(HELD_POWER_SUMS);
  }

  @Override
  public final long getLiveFieldMask() {
    return 1L << METER_COUNT
        | 1L << READING_COUNT
        | 1L << MIN_VOLTAGE_MV
        | 1L << MAX_VOLTAGE_MV
        | 1L << SILENT_METER_COUNT
        | 1L << UNREACHABLE_METER_COUNT
        | 1L << STALE_INPUT_COUNT
        | 1L << HELD_METER_COUNT;
  }

  @Override
  public final boolean isDegraded(Row row) {
    return exceedsDegradedShare(row.get(HELD_METER_COUNT), row);
  }

  final boolean exceedsDegradedShare(long meterCount, Row row) {
    return 100.0 * meterCount > degradedPercent * row.get(METER_COUNT);
  }
}
