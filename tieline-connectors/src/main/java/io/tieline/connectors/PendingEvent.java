package io.tieline.connectors;

import java.util.function.Supplier;

/**
 * An event without a final result. A later event has a higher {@code number}.
 *
 * @param idHash spares the thread that handles the result two cache misses
 */
record PendingEvent(
    long number,
    String id,
    long generation,
    long sequence,
    long timestampMs,
    long measuredMs,
    long[] fields,
    boolean current,
    Delivery delivery,
    Supplier<String> origin,
    int idHash) {
  /** Makes the owner reject an event that the source has already counted as invalid. */
  static final long INVALID_GENERATION = -1;

  PendingEvent(
      long number,
      String id,
      long generation,
      long sequence,
      long timestampMs,
      long measuredMs,
      long[] fields,
      boolean current,
      Delivery delivery,
      Supplier<String> origin) {
    this(
        number,
        id,
        generation,
        sequence,
        timestampMs,
        measuredMs,
        fields,
        current,
        delivery,
        origin,
        id.hashCode());
  }

  boolean isInvalid() {
    return generation == INVALID_GENERATION;
  }

  boolean isFromBacklog() {
    return !current && delivery.isInOrder();
  }

  /** Records that the broker need not send this event again. */
  void finishDelivery() {
    if (delivery.message != null) {
      delivery.message.recordResult(this);
    }
    delivery.removeReference();
  }

  /** Returns a copy that {@code newDelivery} writes as backfill. */
  PendingEvent toBackfill(Delivery newDelivery) {
    return new PendingEvent(
        number,
        id,
        generation,
        sequence,
        timestampMs,
        measuredMs,
        fields,
        false,
        newDelivery,
        origin);
  }

  PendingEvent toCurrent() {
    return new PendingEvent(
        number, id, generation, sequence, timestampMs, measuredMs, fields, true, delivery, origin);
  }
}
