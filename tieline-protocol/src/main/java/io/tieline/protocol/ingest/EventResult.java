package io.tieline.protocol.ingest;

/** The outcome of one event. Ordinals are sent on the wire. */
public enum EventResult {
  SAVED,
  DUPLICATE,
  /** Retry: no owner confirmed the event in time. It may have been saved. */
  OWNER_UNREACHABLE,
  /** Retry: a queue is full. */
  OVERLOADED,
  /** Retry: the source is frozen for a move, or its partition is not loaded. */
  MOVED,
  UNKNOWN_SOURCE,
  INVALID_FIELD,
  EXPIRED,
  TIMESTAMP_IN_FUTURE,
  SEQUENCE_CONFLICT,
  /** A field is within its range, but the source's type rejects it as no measurement. */
  IMPLAUSIBLE_VALUE,
  /** Retry after locating the source again: it is not in the partition. Only routers get this. */
  DEPARTED;

  public boolean isAcknowledged() {
    return this == SAVED || this == DUPLICATE;
  }

  public boolean isRetryable() {
    return this == OWNER_UNREACHABLE || this == OVERLOADED || this == MOVED || this == DEPARTED;
  }
}
