package io.tieline.engine.identity;

/** What a saved event does to the value that its source shows. */
public enum Effect {
  /** Shown, and live for the silence timeout. */
  CURRENT,

  /** Shown, and held. */
  HELD,

  /** Shown, but without the value that makes its source live. The status and its proof stay. */
  PARTIAL,

  /** Not shown, because it is older than the shown event. */
  LATE,

  /** Not shown, although it may follow a restart. */
  AMBIGUOUS,

  /** Not shown. Its timestamp is later than the shown one, so the source is held. */
  CONTRADICTORY;

  public boolean isShown() {
    return this == CURRENT || this == HELD || this == PARTIAL;
  }
}
