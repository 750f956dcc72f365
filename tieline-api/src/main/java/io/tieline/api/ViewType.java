package io.tieline.api;

import java.util.List;

/**
 * An actor type that computes its row from the actors that it links.
 *
 * <p>A type states only what one input contributes. When an input changes, the engine retracts the
 * contribution of its old row and adds that of its new row, so an update costs the same for any
 * number of inputs.
 */
public non-sealed interface ViewType extends ActorType {
  /** Returns the aggregation of each field of the schema, in the same order. */
  List<Aggregation> getAggregations();

  /**
   * Returns the inherited fields, with bit {@code n} for field {@code n}. The engine aggregates
   * such a field from the field with the same index in every linked view, and only when that has
   * changed, which costs less than {@link #addInput}. {@code addInput} must not add to it, and it
   * cannot be {@link Aggregation#DERIVED}.
   */
  default long getInheritedFieldMask() {
    return 0;
  }

  /**
   * Returns the sums whose held parts the row states. A rule on such a field acts if its condition
   * holds without the held contributions that favor it.
   */
  default List<HeldSums> getHeldSums() {
    return List.of();
  }

  /**
   * Returns the fields to which no {@linkplain Input#isHeld held} value contributes, with bit
   * {@code n} for field {@code n}. A rule on a field that is neither here nor in {@link
   * #getHeldSums} is blocked while any source is held.
   */
  default long getLiveFieldMask() {
    return 0;
  }

  /**
   * Returns the highest value of {@code field}, or {@link Long#MAX_VALUE} if it has none. A rule on
   * a view that inherits the field assumes this value for a view with a source that may be delayed.
   */
  default long getMaxValue(int field) {
    return Long.MAX_VALUE;
  }

  /** Returns what a rule can watch besides the fields of the schema. */
  default List<PercentField> getPercentFields() {
    return List.of();
  }

  /** Returns whether wildcard rules omit the view with {@code parameters}. */
  default boolean isCritical(Row parameters) {
    return false;
  }

  /**
   * Adds the contribution of {@code input}. The engine may call this any number of times for one
   * row, so the contribution must depend on {@code input} alone.
   */
  void addInput(Input input, Accumulator accumulator);

  /**
   * Sets the {@link Aggregation#DERIVED} fields, which still hold their previous values. Runs after
   * each change of a linked source, and after each log entry that changes a linked view.
   *
   * @param parameters {@link ViewDefinition#parameters}; {@link ActorSchema#NULL} beyond the last
   */
  default void deriveFields(MutableRow row, Row parameters) {}

  /**
   * The form that the engine calls. Override it to record when something began.
   *
   * @param unixMs the logged wall-clock time of the change, which is the same on every replica; 0
   *     before the partition's first owner has logged one
   */
  default void deriveFields(MutableRow row, Row parameters, long unixMs) {
    deriveFields(row, parameters);
  }

  /** Returns the queries on the views of this type that link sources, and on those sources. */
  default List<Query> getQueries() {
    return List.of();
  }

  /** Returns the conditions whose starts and ends are logged as events. */
  default List<Condition> getConditions() {
    return List.of();
  }

  /** Returns whether a copy of {@code row} that is not stale has the status {@code degraded}. */
  default boolean isDegraded(Row row) {
    return false;
  }
}
