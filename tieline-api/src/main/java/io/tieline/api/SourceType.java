package io.tieline.api;

import java.util.List;

/**
 * An actor type that folds events into its row. The engine validates events, removes duplicates and
 * detects silence, so each saved event is applied to the row exactly once on each replica.
 */
public non-sealed interface SourceType extends ActorType {
  /** Sets the row of a source without events. Every field starts as 0. */
  default void initializeRow(MutableRow row) {}

  /**
   * Returns false for an event that is within the ranges of its schema but cannot be a measurement,
   * such as a device's code for "no data". It is rejected as {@code implausible_value}. Only the
   * owner calls this, before it logs the event.
   *
   * @param row the source's row, which may lack the preceding events that are not yet committed.
   *     Before a rejection that depends on it is final, the owner repeats the call with a copy to
   *     which {@link #applyEvent} has applied the preceding events of the same batch.
   * @param viewParameters {@link ViewDefinition#parameters} of the source's view
   */
  default boolean isPlausible(Event event, Row row, Row viewParameters) {
    return true;
  }

  /**
   * Returns whether {@code field} of the source's row may be a device's code for "no data",
   * although it {@linkplain #isPlausible can be a measurement}. Rules then count the source only
   * against a command, unless their field does not depend on {@code field}.
   */
  default boolean mayBeNoDataCode(int field, Row row, Row viewParameters) {
    return false;
  }

  /**
   * Applies the source's newest event: by generation, then by sequence, and between a counter and a
   * timestamp that serves as the sequence, by time. A later {@code measured_ms} or a restart
   * overrides that order.
   */
  void applyEvent(Event event, MutableRow row);

  /**
   * Returns whether an event that {@linkplain EventField#maxSufficientValue lacks} the first
   * required field leaves that value as old as it was. It then shows that its source is reporting,
   * but ends no silence.
   */
  default boolean isPartial(Event event) {
    return true;
  }

  /**
   * Applies the newest event that is not {@linkplain #isPartial partial}, after partial ones that
   * follow it. A type with partial events overrides this to keep their values.
   */
  default void applyOvertakenEvent(Event event, MutableRow row) {
    applyEvent(event, row);
  }

  /**
   * Returns 1 if a cumulative value, such as an energy register, shows that {@code event} follows
   * the source's row although its timestamp is earlier, -1 if it shows the reverse, and otherwise
   * 0. The engine asks only when a restart has left keys and timestamps without an order.
   */
  default int compareRegister(Event event, Row row) {
    return 0;
  }

  /** Applies an event that is older than one already applied. It must replace no newer value. */
  void applyLateEvent(Event event, MutableRow row);

  /**
   * Returns whether a silent source is {@linkplain Input#isHeld held}. Return true for sources that
   * report periodically, and false for those that report only changes.
   */
  default boolean isHeldWhileSilent() {
    return false;
  }

  /**
   * Returns whether {@code row} announces the source's silence and stays true during it, like the
   * last gasp of a meter. While its feed is confirmed, such a source does not count toward a rule's
   * {@code max_held_percent}.
   */
  default boolean isKnownZero(Row row) {
    return false;
  }

  /**
   * Returns whether a source may restart its counter or clock without raising its generation. An
   * event that reuses a key with another timestamp or other values is then saved as a new one.
   * Otherwise it is rejected as {@code sequence_conflict}, which suits types that sum their events.
   */
  default boolean allowsRestarts() {
    return false;
  }

  /** Returns the fields that {@link #applyEvent} sets with {@link CarriedField#applyValue}. */
  default List<CarriedField> getCarriedFields() {
    return List.of();
  }
}
