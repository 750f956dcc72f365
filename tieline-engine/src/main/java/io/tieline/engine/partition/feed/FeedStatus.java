package io.tieline.engine.partition.feed;

/** What a record of an {@code EntryType.TICK} entry states about a feed. Ordinals are stored. */
public enum FeedStatus {
  /** {@link #RESTORED} up to format version 2, which marks no known zero. */
  RESTORED_V2,
  /** The feed is cut off or behind, so its sources are unreachable. */
  LOST,
  /** An operator has removed the feed. Its sources have no feed, and are silent immediately. */
  RETIRED,
  /**
   * The feed's writer has closed. Its sources have no feed, and become silent after the timeout.
   * For a lost feed this equals {@link #RETIRED}.
   */
  CLOSED,
  /** {@link #MERGED} of format version 2, which marks no known zero. */
  MERGED_V2,
  /**
   * The feed has confirmed since a source last joined it. The record has the join number instead of
   * a time, and has no effect after a later join.
   */
  JOIN_CONFIRMED,
  /** The feed is confirmed again. */
  RESTORED,
  /**
   * The released sources of a transit feed return to their feed. The record has the release version
   * instead of a time, and has no effect after a later release.
   */
  MERGED,
  /** Only in format version 3. The sources change to the lost feed {@code NAME~shared}. */
  SHARED_V3,
  /**
   * The sources change to the instance whose key follows the record. That one has not written their
   * values, so each is held until its next current event.
   */
  ADOPTED,

  /**
   * Concerns no feed. The record has the work per slice of {@code StatusSweep} instead of a time.
   */
  SLICE_COST,

  /**
   * Concerns no feed. The record has the disk format by whose rules the later entries change the
   * sources, instead of a time.
   */
  SOURCE_RULES,

  /** Like {@link #CLOSED}, and also for the sources that the next edit imports. */
  CLOSED_BEFORE_IMPORT,

  /** Concerns no feed. Entries have waited for their commit since the record's time. */
  STALLED;

  public static final FeedStatus[] VALUES = values();
}
