package io.tieline.engine.catalog.operation;

import io.tieline.engine.partition.state.SourceTable;
import io.tieline.protocol.admin.NodeStatus;
import io.tieline.protocol.cluster.ClusterSettings;

/**
 * Refuses more actors than a node's heap can hold under traffic. The limit keeps their state near
 * 40% of the heap, which leaves the lowest ceiling of the {@link io.tieline.runtime.HeapBudget}
 * free; journal/bugs/topology-exhausts-heap.md has the measurements.
 */
public final class HeapCheck {
  /** Indexes, recent readings and checkpoints more than double a source's rows in the tables. */
  private static final int HEAP_BYTES_PER_TABLE_BYTE = 6;

  private static final int HEAP_BYTES_PER_VIEW = 8 << 10;
  private static final long MEBIBYTE = 1 << 20;

  /** The actors of a node's replicas. */
  public record ActorCounts(long sourceCount, long viewCount) {
    public static final ActorCounts NONE = new ActorCounts(0, 0);

    public ActorCounts addCounts(ActorCounts other) {
      return new ActorCounts(sourceCount + other.sourceCount, viewCount + other.viewCount);
    }
  }

  private HeapCheck() {}

  /** Returns the least maximum heap of a node with {@code counts}. */
  public static long computeRequiredBytes(ActorCounts counts, ClusterSettings settings) {
    return HEAP_BYTES_PER_TABLE_BYTE
            * counts.sourceCount()
            * SourceTable.computeMinSourceBytes(settings.schemas())
        + HEAP_BYTES_PER_VIEW * counts.viewCount();
  }

  /** Throws {@link IllegalArgumentException} if the actors do not fit the node. */
  public static void checkActorCounts(
      NodeStatus status, ActorCounts counts, ClusterSettings settings) {
    long requiredBytes = computeRequiredBytes(counts, settings);
    if (requiredBytes > status.maxHeapBytes()) {
      throw new IllegalArgumentException(
          "node %s would hold %d sources and %d views, which need a heap of at least %d MiB, but its heap has %d MiB. The topology was not applied; restart the node with a larger -Xmx in TIELINE_JAVA_OPTIONS, or add nodes"
              .formatted(
                  status.node().name(),
                  counts.sourceCount(),
                  counts.viewCount(),
                  Math.ceilDiv(requiredBytes, MEBIBYTE),
                  status.maxHeapBytes() / MEBIBYTE));
    }
  }
}
