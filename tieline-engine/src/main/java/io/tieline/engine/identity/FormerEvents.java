package io.tieline.engine.identity;

import io.tieline.api.Event;

/** The events that an earlier disk format has saved without storing them. */
public interface FormerEvents {
  /**
   * Returns the verdict that those events alone would give: {@link Verdict#NEW} if none has the key
   * of {@code event}, and {@link Verdict#EXPIRED} if it is unknown whether one is equal.
   */
  Verdict judgeEvent(int handle, Event event, int fieldCount, boolean backfill);

  /** Returns whether the source has any such event. */
  boolean hasSource(int handle);

  /**
   * Call this for each entry with verdicts, with the wall-clock time before which stored events are
   * deleted.
   */
  void expireEvents(long wallClockMs, long retainedFromMs);
}
