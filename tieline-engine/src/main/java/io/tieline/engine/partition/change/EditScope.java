package io.tieline.engine.partition.change;

/** What an owner must pause from the proposal of an edit's activation until that is applied. */
public enum EditScope {
  NONE,

  /** The edit changes sources and parameters in place. Nothing pauses. */
  SOURCES,

  /** The edit is in place, and changes partials or needs new proofs. Remote inputs pause. */
  LINKS,

  /** The edit changes every view index. Remote inputs, rules and the recorder pause. */
  REBUILD;

  public boolean affectsInputs() {
    return this == LINKS || this == REBUILD;
  }
}
