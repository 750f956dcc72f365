package io.tieline.api;

/** The row of an actor that a view links, with what the engine knows about it. */
public interface Input extends Row {
  /** Returns the input's type, for a view that links several. */
  ActorSchema getSchema();

  /** Returns whether this is a source without a current event during the silence timeout. */
  boolean isSilent();

  /**
   * Returns false for a source that has sent no new event during its silence timeout. Backfill
   * counts if it becomes the newest event, as of its own time. A source whose new events are not
   * current is silent, but still reporting. A held {@linkplain SourceType#isKnownZero known zero}
   * is reporting only while later events may follow it.
   */
  default boolean isReporting() {
    return !isSilent();
  }

  /** Returns whether this is a source whose feed is lost, silent or not. */
  boolean isUnreachable();

  /**
   * Returns whether this is a source whose row may be out of date: its feed is lost, its newest
   * event was not current, or it is silent and {@link SourceType#isHeldWhileSilent} is true.
   */
  boolean isHeld();

  /**
   * Returns whether this is an unreachable source, or a view that is cut off or has more than 10%
   * of unreachable sources. A linked view whose row has never arrived is stale, and has the row of
   * a view without inputs.
   */
  boolean isStale();
}
