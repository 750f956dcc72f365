package io.tieline.testkit.simulation.workload;

/** Sends readings until each has a final result. Pending readings survive a stop. */
public interface ReadingWriter {
  void addReading(Reading reading);

  /** While {@code behind} is true, a feed confirms nothing. */
  void setBehind(boolean behind);

  void setStopped(boolean stopped);

  /** Returns when this writer last left a feed instance, or {@link Long#MIN_VALUE}. */
  long getInstanceChangeNs();

  /**
   * Returns whether, since {@code timeNs}, successive requests went to faulty nodes for so long
   * that a proof can expire.
   */
  default boolean hasPostedToFaultyNodeSince(long timeNs) {
    return false;
  }
}
