package io.tieline.protocol.link;

import io.tieline.api.ActorAddress;

/**
 * The committed rows of one partition, at its owner or in a cache of copies, with their proofs.
 *
 * <p>A consumer reads in sweeps: it captures the proofs, then reads each changed row, and only then
 * uses the captured proofs. Rows that depend on the same inputs and feeds share a proof group, so
 * renewal costs per group and not per row. A captured proof does not cover a row whose group
 * changed after the capture.
 */
public interface RowTable {
  /**
   * How many other numbers are freed before a proof group's number is used again. Remote copies
   * leave a group some frames late, and would read stale if a stale group took its number
   * meanwhile.
   */
  int GROUP_REUSE_DISTANCE = 8;

  /** The state of a slot. */
  enum State {
    /** No row has arrived yet. */
    PENDING,
    PRESENT,
    /** The partition does not have the actor. It may have moved: locate it again. */
    GONE
  }

  /** Receives changes of acquired slots. */
  interface Listener {
    /**
     * The slot's state, version or proof group changed. Must only mark the slot, without calling
     * the table.
     */
    void onSlotChanged(int slot);

    /**
     * Replaces {@link #onSlotChanged} where the table knows that the row changed at most at the
     * indexes in the bit mask {@code changedMask}.
     */
    default void onValuesChanged(int slot, long changedMask) {
      onSlotChanged(slot);
    }

    /** A batch of slot changes is complete, or proofs advanced. */
    void onUpdate();
  }

  /**
   * Returns the actor's slot and increments its reference count. Slots are small, dense numbers. A
   * cache opens the link.
   */
  int acquire(ActorAddress address);

  /** Decrements the reference count; at zero the slot may be reused. */
  void release(int slot);

  /**
   * Completes a publication that has reached only some rows. Call it before a sweep, which must not
   * run if the result is false.
   */
  default boolean tryPrepareSweep() {
    return true;
  }

  State getState(int slot);

  /** At an owner, returns the partition to which a gone actor has just moved; otherwise -1. */
  default int findDestinationId(int slot) {
    return -1;
  }

  long getVersion(int slot);

  /** Returns the history to which the version of a present row belongs. */
  default long getRowHistoryId(int slot) {
    return getHistoryId();
  }

  /** At an owner, returns the history of all rows. When it changes, every version increases. */
  default long getHistoryId() {
    return 0;
  }

  /**
   * Copies a present row, in {@link RowLayout}, into {@code destination} and returns its length.
   */
  int readRow(int slot, long[] destination);

  /**
   * Returns the proof group of a present row: a small, dense number that is not reused while a slot
   * has it.
   */
  int getProofGroup(int slot);

  /** Returns the proof that holds for the present content of every row in the group. */
  Proof getProof(int proofGroup);

  void addListener(Listener listener);

  void removeListener(Listener listener);
}
