package io.tieline.engine.partition.state;

import io.tieline.api.Accumulator;
import io.tieline.api.ActorSchema;

/**
 * The sums and extremes that a set of inputs contributes to the fields of a view type. An extreme
 * has a multiplicity, and is only a bound while that is 0, as in {@link ViewAccumulator}.
 */
final class Contribution implements Accumulator {
  final long[] values;

  /** Whether the calls of {@link Accumulator} add or retract. */
  long sign = ViewAccumulator.ADD;

  /** The extremes that are only bounds. */
  long inexactMask;

  private final ViewLayout layout;
  private final long[] multiplicities;

  Contribution(ViewLayout layout) {
    this.layout = layout;
    values = new long[layout.fieldCount()];
    multiplicities = new long[layout.fieldCount()];
  }

  void clearFields(long fieldMask) {
    for (long mask = fieldMask; mask != 0; mask &= mask - 1) {
      int field = Long.numberOfTrailingZeros(mask);
      values[field] = (layout.extremeMask() >>> field & 1) != 0 ? ActorSchema.NULL : 0;
    }
    inexactMask &= ~fieldMask;
  }

  @Override
  public void addToSum(int field, long value) {
    values[checkField(field, layout.sumMask())] += value == ActorSchema.NULL ? 0 : sign * value;
  }

  @Override
  public void addToMinimum(int field, long value) {
    addToExtreme(checkField(field, layout.minimumMask()), value, sign);
  }

  @Override
  public void addToMaximum(int field, long value) {
    addToExtreme(checkField(field, layout.extremeMask() & ~layout.minimumMask()), value, sign);
  }

  /** Replaces one input's value of an inherited field. */
  void replaceValue(int field, long oldValue, long value) {
    if ((layout.extremeMask() >>> field & 1) == 0) {
      values[field] +=
          (value == ActorSchema.NULL ? 0 : value) - (oldValue == ActorSchema.NULL ? 0 : oldValue);
    } else {
      addToExtreme(field, oldValue, ViewAccumulator.RETRACT);
      addToExtreme(field, value, ViewAccumulator.ADD);
    }
  }

  private void addToExtreme(int field, long value, long count) {
    long extreme = values[field];
    // NULL - 1 wraps to the highest value, so any value is below an absent minimum.
    boolean reachesExtreme =
        (layout.minimumMask() >>> field & 1) != 0 ? value - 1 <= extreme - 1 : value >= extreme;
    if (reachesExtreme && value != ActorSchema.NULL) {
      values[field] = value;
      multiplicities[field] = value == extreme ? multiplicities[field] + count : 1;
      inexactMask =
          multiplicities[field] == 0 ? inexactMask | 1L << field : inexactMask & ~(1L << field);
    }
  }

  private int checkField(int field, long allowedMask) {
    if (field < 0
        || field >= values.length
        || ((allowedMask & ~layout.inheritedMask()) >>> field & 1) == 0) {
      throw new IllegalArgumentException(
          "field "
              + field
              + " of type "
              + layout.type().getSchema().name()
              + " has another aggregation, is inherited or does not exist");
    }
    return field;
  }
}
