package io.tieline.api;

/** The row of an actor that a view links, with what the engine knows about it. */
public interface Input extends Row {
  /** Returns the input's type, for a view that links several. */
  ActorSchema getSchema();

  /** Returns whether this is a source without a newest event during the silence timeout. */
  boolean isSilent();

  /** Returns whether this is a silent source whose feed is lost. */
  boolean isUnreachable();

  /**
   * Returns whether the row is held because a link or a feed behind it is cut off. A linked view
   * whose row has never arrived is stale, and has the row of a view without inputs.
   */
  boolean isStale();
}
