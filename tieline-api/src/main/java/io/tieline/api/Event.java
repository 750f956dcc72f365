package io.tieline.api;

/** One event that is new and within the ranges of its schema. Valid only during a call. */
public interface Event {
  long getGeneration();

  long getSequence();

  /** Returns the sender's clock, which is not trusted for order. */
  long getTimestampMs();

  /**
   * Returns the value at index {@code field} of {@link EventSchema#fields}, or {@link
   * ActorSchema#NULL} if the event omits it.
   */
  long get(int field);
}
