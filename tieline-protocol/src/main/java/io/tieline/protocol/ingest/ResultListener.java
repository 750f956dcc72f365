package io.tieline.protocol.ingest;

/** Receives the final result of each event. */
@FunctionalInterface
public interface ResultListener {
  int NO_PARTITION = -1;

  /** {@code tag} is the value that was given with the event. */
  void onResult(long tag, EventResult result);

  /** {@code partitionId} is that of the owner that acknowledged the event, if one did. */
  default void onResult(long tag, EventResult result, int partitionId) {
    onResult(tag, result);
  }

  /**
   * Precedes the result {@link EventResult#SAVED} of an event that is not backfill, and did not
   * become the newest of its source.
   */
  default void onNotShown(long tag) {}
}
