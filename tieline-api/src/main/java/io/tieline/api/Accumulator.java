package io.tieline.api;

/** Receives what one input contributes to a view. */
public interface Accumulator {
  /**
   * Adds {@code value} to the {@link Aggregation} of {@code field}. Ignores {@link
   * ActorSchema#NULL}.
   *
   * @throws IllegalArgumentException if the field is derived or does not exist
   */
  void add(int field, long value);
}
