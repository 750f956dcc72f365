package io.tieline.engine.catalog.operation;

import io.tieline.engine.partition.state.SourceTable;
import io.tieline.protocol.admin.NodeStatus;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.runtime.HeapBudget;

/**
 * Refuses more sources than a node's heap can hold. The estimate is a lower bound on the tables
 * that a restore measures against the same limit; see journal/bugs/topology-exhausts-heap.md.
 */
public final class HeapCheck {
  /** Views, recent readings and checkpoints make a node with traffic need this multiple. */
  private static final int RECOMMENDED_FACTOR = 3;

  private static final long MEBIBYTE = 1 << 20;

  private HeapCheck() {}

  /** Throws {@link IllegalArgumentException} if {@code sourceCount} sources do not fit the node. */
  public static void checkSourceCount(
      NodeStatus status, long sourceCount, ClusterSettings settings) {
    long requiredBytes =
        100
            * sourceCount
            * SourceTable.computeMinSourceBytes(settings.schemas())
            / HeapBudget.TARGET_OCCUPANCY_PERCENT;
    if (requiredBytes > status.maxHeapBytes()) {
      throw new IllegalArgumentException(
          "node "
              + status.node().name()
              + " would hold "
              + sourceCount
              + " sources, which need a heap of at least "
              + Math.ceilDiv(requiredBytes, MEBIBYTE)
              + " MiB, and about "
              + Math.ceilDiv(RECOMMENDED_FACTOR * requiredBytes, MEBIBYTE)
              + " MiB with traffic, but its heap has "
              + status.maxHeapBytes() / MEBIBYTE
              + " MiB. The topology was not applied; restart the node with a larger -Xmx in"
              + " TIELINE_JAVA_OPTIONS, or add nodes");
    }
  }
}
