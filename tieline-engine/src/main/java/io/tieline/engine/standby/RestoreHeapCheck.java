package io.tieline.engine.standby;

import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.PartitionState;
import io.tieline.protocol.admin.AdminException;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.wire.WireReader;
import java.util.HashMap;
import java.util.Map;

/**
 * Refuses a restore whose decoded partitions alone exceed this node's heap. It decodes one at a
 * time and sums lower bounds, so it never refuses a restore that fits.
 */
final class RestoreHeapCheck {
  private final EventLoop loop;
  private final PartitionHost partitions;
  private final String nodeName;
  private final Map<Integer, Long> heapBytesByPartition = new HashMap<>();
  private long seedId;

  RestoreHeapCheck(EventLoop loop, PartitionHost partitions, String nodeName) {
    this.loop = loop;
    this.partitions = partitions;
    this.nodeName = nodeName;
  }

  /** Throws {@link AdminException} if the seeds with the id of {@code seed} cannot fit. */
  void checkSeed(Seed seed, byte[] checkpoint) {
    if (seed.id() != seedId) {
      seedId = seed.id();
      heapBytesByPartition.clear();
    }
    heapBytesByPartition.put(seed.checkpoint().groupId(), countMinHeapBytes(seed, checkpoint));
    long totalBytes = heapBytesByPartition.values().stream().mapToLong(Long::longValue).sum();
    if (totalBytes > loop.getMaxHeapBytes()) {
      throw new AdminException(
          "the partitions of node "
              + nodeName
              + " take at least "
              + totalBytes
              + " bytes, but its heap has "
              + loop.getMaxHeapBytes()
              + "; restart it with the heap of the original nodes, or add nodes");
    }
  }

  private long countMinHeapBytes(Seed seed, byte[] checkpoint) {
    PartitionState state = partitions.createState();
    try {
      state.restoreSnapshot(seed.checkpoint().index(), new WireReader(checkpoint));
    } catch (RuntimeException exception) {
      // The replica will report why the application refuses this state.
      return 0;
    }
    ActorGraph graph = state.getGraph();
    return graph == null ? 0 : graph.getSources().countMinHeapBytes();
  }
}
