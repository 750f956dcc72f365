package io.tieline.engine.sequence;

import io.tieline.protocol.ingest.EventResult;

/** What a source's history says about an event. Ordinals are stored in snapshots. */
public enum SequenceOutcome {
  /** New, and above every earlier event: it counts and replaces the source's value. */
  NEWEST(EventResult.SAVED),
  /** New, but below an earlier event: it counts and replaces nothing. */
  LATE(EventResult.SAVED),
  DUPLICATE(EventResult.DUPLICATE),
  /** Not saved: it contradicts the saved events, as after a counter reset. */
  CONFLICT(EventResult.SEQUENCE_CONFLICT),
  /** The history no longer says whether the event was seen. */
  EXPIRED(EventResult.EXPIRED);

  private final EventResult result;

  SequenceOutcome(EventResult result) {
    this.result = result;
  }

  public EventResult getResult() {
    return result;
  }
}
