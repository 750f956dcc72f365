package io.tieline.connectors;

import org.jspecify.annotations.Nullable;

/** The events of {@code ids} in a Kafka partition, from {@code startOffset} to below the end. */
record ReplayRange(long startOffset, long endOffset, IdFilter ids) {
  /** Returns a range that includes this one and {@code other}. */
  ReplayRange mergeWith(@Nullable ReplayRange other) {
    return other == null
        ? this
        : new ReplayRange(
            Math.min(startOffset, other.startOffset),
            Math.max(endOffset, other.endOffset),
            ids.createUnion(other.ids));
  }

  ReplayRange truncateTo(long offset) {
    return new ReplayRange(Math.min(startOffset, offset), Math.min(endOffset, offset), ids);
  }
}
