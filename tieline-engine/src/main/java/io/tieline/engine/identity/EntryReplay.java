package io.tieline.engine.identity;

import io.tieline.api.Event;
import io.tieline.api.Row;

/** Replaces the logged verdicts and {@link Display} for a log entry of an earlier disk format. */
public interface EntryReplay {
  /**
   * Judges a valid event, and applies it to {@link SourceIdentities} if it is saved.
   *
   * @param row the source's fields before the event
   * @param keepsStatus whether the source has the status that a current event would give it
   */
  Verdict replayEvent(int handle, Event event, boolean numbered, Row row, boolean keepsStatus);

  /** Returns the effect of the last event, which must have been saved. */
  Effect getEffect();
}
