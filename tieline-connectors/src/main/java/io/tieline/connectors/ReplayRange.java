package io.tieline.connectors;

import org.jspecify.annotations.Nullable;

/**
 * Events of a Kafka partition, from {@code startOffset} to below the end: those of {@code ids}, and
 * if {@code afterLoss} also those that a takeover may have lost.
 */
record ReplayRange(long startOffset, long endOffset, IdFilter ids, boolean afterLoss) {
  ReplayRange(long startOffset, long endOffset, IdFilter ids) {
    this(startOffset, endOffset, ids, false);
  }

  /** Returns a range that includes this one and {@code other}. */
  ReplayRange mergeWith(@Nullable ReplayRange other) {
    return other == null
        ? this
        : new ReplayRange(
            Math.min(startOffset, other.startOffset),
            Math.max(endOffset, other.endOffset),
            ids.createUnion(other.ids),
            afterLoss || other.afterLoss);
  }

  /** Returns the part from {@code offset} on, or null if that is empty. */
  @Nullable ReplayRange skipTo(long offset) {
    return offset >= endOffset
        ? null
        : new ReplayRange(Math.max(startOffset, offset), endOffset, ids, afterLoss);
  }

  ReplayRange truncateTo(long offset) {
    return new ReplayRange(
        Math.min(startOffset, offset), Math.min(endOffset, offset), ids, afterLoss);
  }
}
