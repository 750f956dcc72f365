package io.tieline.protocol.ingest;

import org.jspecify.annotations.Nullable;

/** The partitions of one node, as the ingest service sees them. */
public interface IngestTargets {
  /** Returns the partition's target if this node owns it now. Valid until the callback returns. */
  @Nullable IngestTarget findIngestTarget(int partitionId);

  /** Returns the name of the partition's presumed owner; empty if unknown. */
  String getOwnerHint(int partitionId);

  /**
   * Returns which exception has stopped the partition that this node leads, and how to recover;
   * otherwise empty.
   */
  default String findStopMessage(int partitionId) {
    return "";
  }
}
