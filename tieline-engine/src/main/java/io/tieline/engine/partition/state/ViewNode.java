package io.tieline.engine.partition.state;

import io.tieline.api.ActorAddress;
import org.agrona.collections.IntArrayList;

/**
 * The topology of one view: a view that this partition owns, or a remote input, which is the logged
 * copy of a view that another partition owns. The lists are read-only outside this package.
 *
 * @param remotePartitionId the partition of a remote input; otherwise {@link #LOCAL}
 * @param sources the handles of the linked sources
 * @param inputs the indexes of the linked views, which all have lower type indexes
 * @param localInputs those of {@code inputs} that this partition owns
 * @param parents the indexes of the views that link this one
 */
public record ViewNode(
    ActorAddress address,
    int typeIndex,
    int remotePartitionId,
    IntArrayList sources,
    IntArrayList inputs,
    IntArrayList localInputs,
    IntArrayList parents) {
  public static final int LOCAL = -1;

  /** The partition id of a free index, which thus counts as a remote input without parents. */
  static final int FREE = Integer.MAX_VALUE - 1;

  ViewNode(ActorAddress address, int typeIndex, int remotePartitionId) {
    this(
        address,
        typeIndex,
        remotePartitionId,
        new IntArrayList(),
        new IntArrayList(),
        new IntArrayList(),
        new IntArrayList());
  }

  ViewNode withSources(IntArrayList handles) {
    return new ViewNode(
        address, typeIndex, remotePartitionId, handles, inputs, localInputs, parents);
  }

  ViewNode withPartition(int partitionId) {
    return new ViewNode(address, typeIndex, partitionId, sources, inputs, localInputs, parents);
  }

  /** Returns whether an edit has dropped the view, and no other has taken its index yet. */
  public boolean isFree() {
    return remotePartitionId == FREE;
  }

  public boolean isRemote() {
    return remotePartitionId != LOCAL;
  }
}
