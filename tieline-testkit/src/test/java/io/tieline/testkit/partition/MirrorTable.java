package io.tieline.testkit.partition;

import io.tieline.api.ActorAddress;
import io.tieline.protocol.link.Proof;
import io.tieline.protocol.link.RowLayout;
import io.tieline.protocol.link.RowTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A cache of copies that a test fills. A copy is dropped when its last reader releases it. */
final class MirrorTable implements RowTable {
  private static final class Copy {
    private final ActorAddress address;
    private int referenceCount;
    private long version;
    private long[] row = new long[0];
    private int proofGroup;

    Copy(ActorAddress address) {
      this.address = address;
    }
  }

  private final List<Copy> copies = new ArrayList<>();
  private final Map<ActorAddress, Integer> slots = new HashMap<>();
  private final Map<Integer, Proof> proofs = new HashMap<>();
  private final List<Listener> listeners = new ArrayList<>();

  /** Copies every acquired row, and the proofs, from the table of the partition's owner. */
  void copyFrom(RowTable owned) {
    long[] row = new long[RowLayout.MAX_LENGTH];
    Map<Integer, Proof> ownedProofs = new HashMap<>();
    for (int slot = 0; slot < copies.size(); slot++) {
      Copy copy = copies.get(slot);
      if (copy.referenceCount > 0) {
        int ownedSlot = owned.acquire(copy.address);
        int proofGroup = owned.getProofGroup(ownedSlot);
        ownedProofs.computeIfAbsent(proofGroup, owned::getProof);
        if (owned.getVersion(ownedSlot) > copy.version || proofGroup != copy.proofGroup) {
          setRow(
              slot,
              owned.getVersion(ownedSlot),
              Arrays.copyOf(row, owned.readRow(ownedSlot, row)),
              proofGroup);
        }
        owned.release(ownedSlot);
      }
    }
    setProofs(ownedProofs);
  }

  void setRow(int slot, long version, long[] row, int proofGroup) {
    Copy copy = copies.get(slot);
    copy.version = version;
    copy.row = row;
    copy.proofGroup = proofGroup;
    listeners.forEach(listener -> listener.onSlotChanged(slot));
  }

  /** Sets the proofs by group, and ends a batch of changes. */
  void setProofs(Map<Integer, Proof> newProofs) {
    proofs.putAll(newProofs);
    listeners.forEach(Listener::onUpdate);
  }

  @Override
  public int acquire(ActorAddress address) {
    int slot = slots.computeIfAbsent(address, unused -> copies.size());
    if (slot == copies.size()) {
      copies.add(new Copy(address));
    }
    copies.get(slot).referenceCount++;
    return slot;
  }

  @Override
  public void release(int slot) {
    if (--copies.get(slot).referenceCount == 0) {
      copies.set(slot, new Copy(copies.get(slot).address));
    }
  }

  @Override
  public State getState(int slot) {
    return copies.get(slot).version == 0 ? State.PENDING : State.PRESENT;
  }

  @Override
  public long getVersion(int slot) {
    return copies.get(slot).version;
  }

  @Override
  public int readRow(int slot, long[] destination) {
    long[] row = copies.get(slot).row;
    System.arraycopy(row, 0, destination, 0, row.length);
    return row.length;
  }

  @Override
  public int getProofGroup(int slot) {
    return copies.get(slot).proofGroup;
  }

  @Override
  public Proof getProof(int proofGroup) {
    return proofs.getOrDefault(proofGroup, Proof.NONE);
  }

  @Override
  public void addListener(Listener listener) {
    listeners.add(listener);
  }

  @Override
  public void removeListener(Listener listener) {
    listeners.remove(listener);
  }
}
