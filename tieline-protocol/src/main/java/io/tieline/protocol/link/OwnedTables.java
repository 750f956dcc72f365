package io.tieline.protocol.link;

import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The partitions that this node owns, as the link layer sees them. */
public interface OwnedTables {
  /** Returns the partition's table while this node owns it, otherwise null. */
  @Nullable RowTable findOwnedTable(int partitionId);

  /**
   * Tells an owned partition that a node holds a row of another history. Returns false if the call
   * must be repeated later.
   */
  default boolean reportHeldVersion(int partitionId, HeldVersion held) {
    return true;
  }

  /** Returns the name of the partition's presumed owner; empty if unknown. */
  String getOwnerHint(int partitionId);

  /**
   * Calls {@code listener} with the partition id after each gain or loss of ownership. After a
   * loss, the link layer releases its slots and removes its listeners, at the latest during that
   * call.
   */
  void addOwnershipListener(IntConsumer listener);
}
