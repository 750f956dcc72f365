package io.tieline.protocol.link;

import io.tieline.api.ActorAddress;
import org.jspecify.annotations.Nullable;

/**
 * One slot of a {@link CopyTable}: the newest known row of an actor. What an update reads or writes
 * is in the table's arrays, so that it never touches this object. The getters are valid while the
 * copy is referenced; afterward the slot may belong to another actor.
 */
public final class Copy {
  /** The version of a subscriber that holds no row. */
  public static final long NO_VERSION = -1;

  final CopyTable table;
  final ActorAddress address;
  final int slot;
  int referenceCount;

  /** The references that need every change at once; the others only keep the copy available. */
  int foregroundCount;

  /** Whether the upstream is asked for slow sweeps. It follows {@link #foregroundCount} lazily. */
  boolean background;

  /** See {@link LinkCache#isUrgent}. */
  boolean urgent;

  long releasedNs;
  long historyId = HeldVersion.UNKNOWN_HISTORY;

  /** Whether the publisher has refused the latest subscription. */
  boolean refused;

  RowTable.State state = RowTable.State.PENDING;

  /** While the state is gone: the partition to which the actor has moved, or -1 if unknown. */
  int destinationId = -1;

  /** The upstream's number for this copy: the owner's slot, or the serial of the subscription. */
  int upstreamId;

  Copy(CopyTable table, ActorAddress address, int slot) {
    this.table = table;
    this.address = address;
    this.slot = slot;
  }

  public ActorAddress getAddress() {
    return address;
  }

  public long getVersion() {
    return table.rows.getVersion(slot);
  }

  HeldVersion getHeldVersion() {
    return new HeldVersion(historyId, getVersion(), false);
  }

  /** Returns a new array with the row in {@link RowLayout}. */
  public long[] getRow() {
    long[] row = new long[table.rows.getRowLength(slot)];
    table.rows.readRow(slot, row);
    return row;
  }

  public Proof getProof() {
    ProofGroup group = getGroup();
    return group == null ? Proof.NONE : group.proof;
  }

  /** Returns null unless the state is present. */
  @Nullable ProofGroup getGroup() {
    return table.groups.findSlotGroup(slot);
  }
}
