package io.tieline.api;

/**
 * Three {@link Aggregation#SUM} fields of a view type, by index: a sum, and its parts that come
 * from {@linkplain Input#isHeld held} sources. The signs are kept apart because held values that
 * cancel each other are still unknown.
 *
 * @param positiveField the sum of the held contributions to {@code field} that are above 0
 * @param negativeField the sum of those that are below 0; never positive
 */
public record HeldSums(int field, int positiveField, int negativeField) {
  /** Records that {@code value}, which the caller adds to {@link #field}, is held. */
  public void addHeldValue(Accumulator accumulator, long value) {
    accumulator.addToSum(value > 0 ? positiveField : negativeField, value);
  }
}
