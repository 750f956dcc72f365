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
  DEPARTED,
  /**
   * Saved, not backfill, and not the newest event of its source. Only routers get this; they report
   * {@link ResultListener#onNotShown} and {@link #SAVED}.
   */
  SAVED_NOT_SHOWN,
  /**
   * Retry: a lost segment, which may return, may have the event. Only routers get this; they report
   * {@link #OVERLOADED}.
   */
  IN_LOST_RANGE;

  /** Returns whether the event was new, and is now saved. */
  public boolean isSaved() {
    return this == SAVED || this == SAVED_NOT_SHOWN;
  }

  public boolean isAcknowledged() {
    return isSaved() || this == DUPLICATE;
  }

  public boolean isRetryable() {
    return this == OWNER_UNREACHABLE
        || this == OVERLOADED
        || this == MOVED
        || this == DEPARTED
        || this == IN_LOST_RANGE;
  }
}
