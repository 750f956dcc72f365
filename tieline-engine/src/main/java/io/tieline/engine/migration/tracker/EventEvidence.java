package io.tieline.engine.migration.tracker;

/** What the partition knows of one event beyond its generation, sequence and timestamp. */
public interface EventEvidence {
  long UNKNOWN_CLOCK = Long.MIN_VALUE;

  /** Returns a hash of the event's field values. */
  long hashValues();

  /** Returns whether the source's row has the values that the event gives it as the newest one. */
  boolean matchesRow();

  /**
   * Returns the timestamp that an event without delay would have now, by the source's earlier
   * events; or {@link #UNKNOWN_CLOCK}.
   */
  long estimateClockMs();

  /**
   * Returns whether the clock has stepped back, and {@link #estimateClockMs} is from before that.
   */
  boolean isClockSetBack();
}
