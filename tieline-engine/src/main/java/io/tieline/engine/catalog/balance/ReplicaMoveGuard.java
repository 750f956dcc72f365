package io.tieline.engine.catalog.balance;

import io.tieline.protocol.cluster.PartitionInfo;

/** Decides which nodes may receive a replica in one round. */
interface ReplicaMoveGuard {
  /** {@code moved} is the group after the move, and so lists {@code target}. */
  boolean allowsMove(PartitionInfo moved, String target);

  /** The part of {@link #allowsMove} that a drain must pass too. */
  default boolean fitsHeap(PartitionInfo moved, String target) {
    return true;
  }

  /** Counts a planned move in the later decisions of the round. */
  default void recordMove(PartitionInfo moved, String target) {}
}
