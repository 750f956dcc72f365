package io.tieline.engine.identity;

/** The layout of a source's row in {@link SourceIdentities}. A row of zeros has had no event. */
final class IdentityRow {
  /** The flags below, and above them the clock lag of the shown event. */
  static final int FLAGS = 0;

  // The shown event.
  static final int GENERATION = 1;
  static final int SEQUENCE = 2;
  static final int TIMESTAMP_MS = 3;

  /** The shown event's {@code measured_ms}, or else the wall-clock time of its arrival. */
  static final int SHOWN_UNIX_MS = 4;

  /** The usual {@link ArrivalClock} minus timestamp: the sum of delay and clock error. */
  static final int USUAL_OFFSET_MS = 5;

  /** The owner time of the last current event; 0 before the first. */
  static final int ACTIVITY_MS = 6;

  /** The owner time of the last event that was not current, but made the source reporting. */
  static final int REPORT_MS = 7;

  /** The timestamp of the event that was saved first. */
  static final int FIRST_TIMESTAMP_MS = 8;

  static final int LENGTH = 9;

  static final long HAS_EVENT = 1;
  static final long HAS_OFFSET = 1 << 1;

  /** The usual offset has passed a probation, or is that of a correct clock. */
  static final long CONFIRMED_OFFSET = 1 << 2;

  /** The shown event has a {@code measured_ms}. */
  static final long ATTESTED = 1 << 3;

  /** No event since {@link #ACTIVITY_MS} has held the source. */
  static final long LIVE = 1 << 4;

  /** The clock lag of the last current event was within the silence timeout. */
  static final long TIMELY = 1 << 5;

  // The flags of the records.
  static final long HAS_PROBATION = 1 << 6;
  static final long HAS_RESTART = 1 << 7;
  static final long HAS_AMBIGUOUS_EVENT = 1 << 8;
  static final long HAS_MARKS = 1 << 9;
  static final long HAS_LOST_RANGE = 1 << 10;
  static final long HAS_EARLIER_RUN = 1 << 11;

  /** The shown event is partial, and the record has the key of the last one that was not. */
  static final long HAS_COMPLETE_KEY = 1 << 12;

  static final int LAG_SHIFT = 13;

  /** Above the clock lag: the shown event is partial, and the record has its time. */
  static final long HAS_PARTIAL_TIME = 1L << 55;

  /** The record is a {@link KeyGap}. */
  static final long HAS_GAP = 1L << 56;

  /**
   * A writer without a feed has delivered the last complete event, which was not current. It is
   * outside {@link #FLAG_MASK}, so the next such shown event clears it.
   */
  static final long HELD_WITHOUT_FEED = 1L << 57;

  static final long FLAG_MASK = ((1L << LAG_SHIFT) - 1) | HAS_PARTIAL_TIME | HAS_GAP;
  static final long RECORD_MASK = FLAG_MASK & -HAS_PROBATION;

  /** The clock lag of an event that proves nothing. */
  static final long MAX_LAG_MS = (1L << 42) - 1;

  private IdentityRow() {}
}
