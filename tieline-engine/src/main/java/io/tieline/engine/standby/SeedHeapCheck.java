package io.tieline.engine.standby;

import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.partition.replica.PartitionState;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.admin.CheckpointInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.HeapBudget;
import io.tieline.runtime.wire.WireReader;
import java.util.HashMap;
import java.util.Map;

/**
 * Refuses a restore, a takeover or a move after which the tables of this node's partitions would
 * leave too little of its heap. Running out of memory would also stop the partitions that it has.
 */
final class SeedHeapCheck {
  /**
   * A node that hosts a second site needs room for the traffic of both, as in {@code HeapCheck}.
   * The factor is lower than there, because measured tables include their spare capacity and ids.
   */
  private static final int HOST_HEAP_BYTES_PER_TABLE_BYTE = 4;

  private final EventLoop loop;
  private final PartitionHost partitions;
  private final String nodeName;
  private final Map<Integer, Long> tableBytesByPartition = new HashMap<>();
  private long seedId;

  SeedHeapCheck(EventLoop loop, PartitionHost partitions, String nodeName) {
    this.loop = loop;
    this.partitions = partitions;
    this.nodeName = nodeName;
  }

  /** Throws {@link AdminException} if the seeds with the id of {@code seed} do not fit. */
  void checkSeed(Seed seed, byte[] checkpoint) {
    if (seed.id() != seedId) {
      seedId = seed.id();
      tableBytesByPartition.clear();
      partitions
          .listPartitionIds()
          .forEach(id -> tableBytesByPartition.put(id, partitions.countTableBytes(id)));
    }
    long statedBytes = seed.checkpoint().tableBytes();
    tableBytesByPartition.put(
        seed.checkpoint().groupId(),
        statedBytes == CheckpointInfo.UNKNOWN_BYTES
            ? measureTableBytes(seed, checkpoint)
            : statedBytes);
    long totalBytes = tableBytesByPartition.values().stream().mapToLong(Long::longValue).sum();
    // Any other node may have the heap that the partitions ran with, and endangers no other site.
    boolean hostsOtherSite =
        tableBytesByPartition.keySet().stream()
            .anyMatch(id -> PartitionInfo.getSiteIndex(id) != seed.getSiteIndex());
    long requiredHeapBytes =
        hostsOtherSite
            ? HOST_HEAP_BYTES_PER_TABLE_BYTE * totalBytes
            : Math.ceilDiv(100 * totalBytes, HeapBudget.TARGET_OCCUPANCY_PERCENT);
    if (requiredHeapBytes > loop.getMaxHeapBytes()) {
      throw new AdminException(
          "the partitions of node "
              + nodeName
              + " take at least "
              + totalBytes
              + " bytes and need a heap of "
              + requiredHeapBytes
              + ", but its heap has "
              + loop.getMaxHeapBytes()
              + "; restart it with a larger heap, or add nodes");
    }
  }

  /** Decodes a checkpoint of disk formats 1 to 3, whose description does not state the size. */
  private long measureTableBytes(Seed seed, byte[] checkpoint) {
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
