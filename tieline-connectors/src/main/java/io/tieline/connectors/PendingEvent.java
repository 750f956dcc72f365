package io.tieline.connectors;

import java.util.function.Supplier;

/** An event without a final result. A later event has a higher {@code number}. */
record PendingEvent(
    long number,
    String id,
    long generation,
    long sequence,
    long timestampMs,
    long[] fields,
    boolean current,
    Delivery delivery,
    Supplier<String> origin) {
  boolean isFromBacklog() {
    return !current && !delivery.isReplay();
  }
}
