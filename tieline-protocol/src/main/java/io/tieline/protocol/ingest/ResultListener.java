package io.tieline.protocol.ingest;

/** Receives the final result of each event. */
@FunctionalInterface
public interface ResultListener {
  /** {@code tag} is the value that was given with the event. */
  void onResult(long tag, EventResult result);
}
