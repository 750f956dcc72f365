package io.tieline.formats;

/** Stands for an invalid event. With {@link #GENERATION}, every owner rejects it too. */
public record RejectionNotice(String id, long timestampMs) {
  public static final long GENERATION = -1;
}
