package io.tieline.engine.migration.tracker;

import io.tieline.engine.identity.Verdict;

/** What a source's history says about an event. Ordinals are stored in snapshots. */
public enum SequenceOutcome {
  /** New, and above every earlier event: it counts and replaces the source's value. */
  NEWEST(Verdict.NEW),
  /** New, but below an earlier event: it counts and replaces nothing. */
  LATE(Verdict.NEW),
  DUPLICATE(Verdict.DUPLICATE),
  /** Not saved: it contradicts the saved events, as after a counter reset. */
  CONFLICT(Verdict.SEQUENCE_CONFLICT),
  /** The history no longer says whether the event was seen. */
  EXPIRED(Verdict.EXPIRED);

  private final Verdict verdict;

  SequenceOutcome(Verdict verdict) {
    this.verdict = verdict;
  }

  public Verdict getVerdict() {
    return verdict;
  }
}
