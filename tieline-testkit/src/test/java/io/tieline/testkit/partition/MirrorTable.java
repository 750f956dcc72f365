package io.tieline.testkit.partition;

import io.tieline.api.ActorAddress;
import io.tieline.protocol.link.ObservableRowTable;
import io.tieline.protocol.link.PartialLayout;
import io.tieline.protocol.link.Proof;
import io.tieline.protocol.link.RowStore;
import io.tieline.protocol.link.RowTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A cache of copies that a test fills. A copy is dropped when its last reader releases it. */
final class MirrorTable extends ObservableRowTable {
  private static final class Copy {
    private final ActorAddress address;
    private int referenceCount;

    Copy(ActorAddress address) {
      this.address = address;
    }
  }

  /** The history of all rows. */
  long historyId;

  private final RowStore rows = new RowStore();
  private int[] proofGroups = {};
  private final List<Copy> copies = new ArrayList<>();
  private final Map<ActorAddress, Integer> slots = new HashMap<>();
  private final Map<Integer, Proof> proofs = new HashMap<>();

  /** Copies every acquired row, and the proofs, from the table of the partition's owner. */
  void copyFrom(RowTable owned) {
    if (copies.isEmpty() || !owned.tryPrepareSweep()) {
      return;
    }
    long[] row = new long[PartialLayout.MAX_LENGTH];
    Map<Integer, Proof> ownedProofs = new HashMap<>();
    for (int slot = 0; slot < copies.size(); slot++) {
      Copy copy = copies.get(slot);
      if (copy.referenceCount > 0) {
        // The slot stays acquired, so that the owner updates a partial incrementally.
        int ownedSlot = owned.acquire(copy.address);
        if (owned.getState(ownedSlot) != State.PRESENT) {
          continue;
        }
        int proofGroup = owned.getProofGroup(ownedSlot);
        ownedProofs.computeIfAbsent(proofGroup, owned::getProof);
        if (owned.getVersion(ownedSlot) > getVersion(slot) || proofGroup != proofGroups[slot]) {
          setRow(
              slot,
              owned.getVersion(ownedSlot),
              Arrays.copyOf(row, owned.readRow(ownedSlot, row)),
              proofGroup);
        }
      }
    }
    setProofs(ownedProofs);
  }

  void setRow(int slot, long version, long[] row, int proofGroup) {
    if (version <= rows.getVersion(slot)) {
      rows.clearRow(slot);
    }
    rows.setRow(slot, version, row, row.length);
    proofGroups[slot] = proofGroup;
    notifySlotChanged(slot);
  }

  /** Sets the proofs by group, and ends a batch of changes. */
  void setProofs(Map<Integer, Proof> newProofs) {
    proofs.putAll(newProofs);
    notifyUpdate();
  }

  @Override
  public int acquire(ActorAddress address) {
    int slot = slots.computeIfAbsent(address, unused -> copies.size());
    if (slot == copies.size()) {
      copies.add(new Copy(address));
      if (slot == proofGroups.length) {
        proofGroups = Arrays.copyOf(proofGroups, slot + slot / 4 + 5);
        rows.setCapacity(proofGroups.length);
      }
      rows.clearRow(slot);
    }
    copies.get(slot).referenceCount++;
    return slot;
  }

  @Override
  public void release(int slot) {
    if (--copies.get(slot).referenceCount == 0) {
      rows.clearRow(slot);
      proofGroups[slot] = 0;
    }
  }

  @Override
  public State getState(int slot) {
    return getVersion(slot) == 0 ? State.PENDING : State.PRESENT;
  }

  @Override
  public long getHistoryId() {
    return historyId;
  }

  @Override
  public long getVersion(int slot) {
    return Math.max(0, rows.getVersion(slot));
  }

  @Override
  public int readRow(int slot, long[] destination) {
    return rows.readRow(slot, destination);
  }

  @Override
  public int getProofGroup(int slot) {
    return proofGroups[slot];
  }

  @Override
  public Proof getProof(int proofGroup) {
    return proofs.getOrDefault(proofGroup, Proof.NONE);
  }
}
