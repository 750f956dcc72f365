package io.tieline.testkit.partition;

import io.tieline.api.ActorAddress;
import io.tieline.protocol.link.Proof;
import io.tieline.protocol.link.RowLayout;
import io.tieline.protocol.link.RowTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A cache of copies that a test fills from an owner's table. Each slot is its own proof group. */
final class MirrorTable implements RowTable {
  private static final class Copy {
    private final ActorAddress address;
    private int referenceCount;
    private long version;
    private long[] row = new long[0];
    private Proof proof = Proof.NONE;

    Copy(ActorAddress address) {
      this.address = address;
    }
  }

  private final List<Copy> copies = new ArrayList<>();
  private final List<Listener> listeners = new ArrayList<>();

  void copyFrom(RowTable owned) {
    long[] row = new long[RowLayout.MAX_LENGTH];
    for (int slot = 0; slot < copies.size(); slot++) {
      Copy copy = copies.get(slot);
      if (copy.referenceCount == 0) {
        continue;
      }
      int ownedSlot = owned.acquire(copy.address);
      copy.proof = owned.getProof(owned.getProofGroup(ownedSlot));
      if (owned.getVersion(ownedSlot) > copy.version) {
        copy.version = owned.getVersion(ownedSlot);
        copy.row = Arrays.copyOf(row, owned.readRow(ownedSlot, row));
        for (Listener listener : listeners) {
          listener.onSlotChanged(slot);
        }
      }
      owned.release(ownedSlot);
    }
    listeners.forEach(Listener::onUpdate);
  }

  @Override
  public int acquire(ActorAddress address) {
    for (int slot = 0; slot < copies.size(); slot++) {
      if (copies.get(slot).address.equals(address)) {
        copies.get(slot).referenceCount++;
        return slot;
      }
    }
    copies.add(new Copy(address));
    return acquire(address);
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
    return slot;
  }

  @Override
  public Proof getProof(int proofGroup) {
    return copies.get(proofGroup).proof;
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
