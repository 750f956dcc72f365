package io.tieline.engine.partition.state;

import io.tieline.api.Aggregation;
import io.tieline.api.ViewType;
import java.util.List;

/**
 * A view type with its aggregations as masks: bit {@code n} stands for field {@code n}. An extreme
 * is a minimum or a maximum.
 */
record ViewLayout(
    ViewType type,
    int fieldCount,
    long sumMask,
    long extremeMask,
    long minimumMask,
    long derivedMask,
    long inheritedMask,
    ViewAccumulator.Masks masks) {

  static ViewLayout create(ViewType type) {
    List<Aggregation> aggregations = type.getAggregations();
    int fieldCount = type.getSchema().fields().size();
    if (aggregations.size() != fieldCount) {
      throw new IllegalArgumentException(
          "type "
              + type.getSchema().name()
              + " has "
              + fieldCount
              + " fields but "
              + aggregations.size()
              + " aggregations");
    }
    long minimumMask = createMask(aggregations, Aggregation.MINIMUM);
    long derivedMask = createMask(aggregations, Aggregation.DERIVED);
    long inheritedMask = type.getInheritedFieldMask();
    if (inheritedMask >>> fieldCount != 0 || (inheritedMask & derivedMask) != 0) {
      throw new IllegalArgumentException(
          String.format(
              "inherited field mask 0x%x of type %s has a field that is derived or does not exist",
              inheritedMask, type.getSchema().name()));
    }
    long sumMask = createMask(aggregations, Aggregation.SUM);
    long maximumMask = createMask(aggregations, Aggregation.MAXIMUM);
    return new ViewLayout(
        type,
        fieldCount,
        sumMask,
        minimumMask | maximumMask,
        minimumMask,
        derivedMask,
        inheritedMask,
        new ViewAccumulator.Masks(
            sumMask & ~inheritedMask,
            minimumMask & ~inheritedMask,
            maximumMask & ~inheritedMask,
            minimumMask | maximumMask,
            derivedMask,
            (1L << fieldCount) - 1,
            type.getSchema().name()));
  }

  /** Returns what two disjoint sets of inputs contribute to {@code field} together. */
  long combineValues(int field, long first, long second) {
    if ((extremeMask >>> field & 1) == 0) {
      return first + second;
    }
    // NULL - 1 wraps to the highest value, so any value is below an absent minimum.
    return (minimumMask >>> field & 1) != 0
        ? Math.min(first - 1, second - 1) + 1
        : Math.max(first, second);
  }

  long fieldMask() {
    return sumMask | extremeMask | derivedMask;
  }

  private static long createMask(List<Aggregation> aggregations, Aggregation expected) {
    long mask = 0;
    for (int field = 0; field < aggregations.size(); field++) {
      mask |= aggregations.get(field) == expected ? 1L << field : 0;
    }
    return mask;
  }
}
