package io.tieline.devtools.load;

/** What identifies the readings of a load. */
public enum SequenceMode {
  /** Each meter numbers its readings consecutively. */
  COUNTER,
  /** Readings have no sequence. Their timestamps have jitter, and meters skip some readings. */
  TIMESTAMP,
  /** Each gateway draws one of the other modes. */
  MIXED
}
