package io.tieline.connectors;

/** What a source knows about the time for which a message has waited at the broker. */
enum MessageAge {
  CURRENT,

  /**
   * Old, and followed by all later messages. Its events are backfill, except a known zero: no
   * current event would follow that, and the feed's proof shows that none has.
   */
  BACKLOG,

  /** Old, and read beside later messages. Its events are backfill; see {@link SkippedZeros}. */
  SKIPPED,

  /** Retained or replayed, and so outside the order of messages. Its events are backfill. */
  UNKNOWN
}
