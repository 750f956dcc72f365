package io.tieline.api;

/**
 * Receives what one input contributes to a view. Each method ignores {@link ActorSchema#NULL}, and
 * throws {@link IllegalArgumentException} if {@code field} has another {@link Aggregation}.
 */
public interface Accumulator {
  void addToSum(int field, long value);

  void addToMinimum(int field, long value);

  void addToMaximum(int field, long value);
}
