package io.tieline.api;

/**
 * The row of an actor that a {@link Query} has selected. A view's times cover all of its sources.
 * Each method returns {@link ActorSchema#NULL} if there is no value.
 */
public interface QueryRow extends Row {
  /** Returns one of the {@link ViewDefinition#parameters} of the view, or of the source's view. */
  long getParameter(int index);

  /** Returns when the newest current event arrived. */
  long getLastEventUnixMs();

  /** Returns the time of the last proof of the feed that has been lost the longest. */
  long getFeedLossUnixMs();
}
