package io.tieline.engine.migration.v1;

/** What a history of format version 1 says about an event. */
public enum Version1Outcome {
  NEWEST,
  LATE,
  DUPLICATE,
  /** The sequence was seen, but the timestamp is later than that of every saved event. */
  CONFLICT,
  EXPIRED
}
