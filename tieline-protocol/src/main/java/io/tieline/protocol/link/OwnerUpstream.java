package io.tieline.protocol.link;

import io.tieline.protocol.runtime.EventLoop;
import io.tieline.protocol.runtime.Timer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Fills a table from the partition that this node owns, one whole sweep per callback. */
final class OwnerUpstream implements Upstream, RowTable.Listener {
  /** A proof group of the owner that copies follow. */
  private static final class OwnerGroup {
    final int number;
    final ProofSource source;
    int memberCount;

    /** The owner's proof as of the sweep with {@link #sweepNumber}. */
    Proof currentProof;

    long sweepNumber;

    OwnerGroup(int number, Proof proof) {
      this.number = number;
      source = new ProofSource(proof);
      currentProof = proof;
    }
  }

  final RowTable ownedTable;
  private final CopyTable table;
  private final Timer sweepTimer;
  private final CopyBatch batch = new CopyBatch();
  private final BitSet changedSlots = new BitSet();
  private final Map<Integer, OwnerGroup> groups = new HashMap<>();
  private final long[] row = new long[RowLayout.MAX_LENGTH];

  // By the owner's slot.
  private @Nullable Copy[] copies = new Copy[8];
  private @Nullable OwnerGroup[] groupsBySlot = new OwnerGroup[8];

  private long sweepNumber;

  OwnerUpstream(EventLoop loop, RowTable ownedTable, CopyTable table) {
    this.ownedTable = ownedTable;
    this.table = table;
    sweepTimer = loop.createTimer(this::runSweep);
    ownedTable.addListener(this);
    table.listCopies().forEach(this::addCopy);
  }

  @Override
  public void addCopy(Copy copy) {
    int slot = ownedTable.acquire(copy.address);
    if (slot >= copies.length) {
      copies = Arrays.copyOf(copies, 2 * slot);
      groupsBySlot = Arrays.copyOf(groupsBySlot, 2 * slot);
    }
    copies[slot] = copy;
    copy.upstreamId = slot;
    changedSlots.set(slot);
    onUpdate();
  }

  @Override
  public void removeCopy(Copy copy) {
    copies[copy.upstreamId] = null;
    setGroup(copy.upstreamId, null);
    ownedTable.release(copy.upstreamId);
  }

  @Override
  public void close() {
    sweepTimer.cancel();
    ownedTable.removeListener(this);
    table.listCopies().forEach(this::removeCopy);
  }

  @Override
  public void onSlotChanged(int slot) {
    changedSlots.set(slot);
  }

  @Override
  public void onUpdate() {
    sweepTimer.scheduleBy(0);
  }

  /** Copies the rows first: a copy that leaves a group must not get that group's next proof. */
  private void runSweep() {
    sweepNumber++;
    for (int slot = changedSlots.nextSetBit(0);
        slot >= 0 && slot < copies.length;
        slot = changedSlots.nextSetBit(slot + 1)) {
      if (batch.addCopy(copies[slot])) {
        updateBatch();
      }
    }
    updateBatch();
    changedSlots.clear();
    for (Iterator<OwnerGroup> iterator = groups.values().iterator(); iterator.hasNext(); ) {
      OwnerGroup group = iterator.next();
      if (group.memberCount == 0) {
        iterator.remove();
      } else {
        table.setProof(group.source, readProof(group));
      }
    }
    table.commitChanges();
  }

  private void updateBatch() {
    batch.prefetchCopies();
    for (int index = 0; index < batch.getSize(); index++) {
      Copy copy = batch.getCopy(index);
      if (copy != null) {
        updateCopy(copy.upstreamId, copy);
      }
    }
    batch.clear();
  }

  private void updateCopy(int slot, Copy copy) {
    RowTable.State state = ownedTable.getState(slot);
    if (state != RowTable.State.PRESENT) {
      if (state == RowTable.State.GONE) {
        table.markGone(copy);
      } else if (groupsBySlot[slot] != null) {
        table.joinSource(copy, new ProofSource(Proof.NONE));
      }
      setGroup(slot, null);
      return;
    }
    long version = ownedTable.getVersion(slot);
    if (version > copy.version) {
      int length = ownedTable.readRow(slot, row);
      System.arraycopy(row, 0, copy.beginUpdate(version, length), 0, length);
      table.markChanged(copy);
    }
    int number = ownedTable.getProofGroup(slot);
    OwnerGroup group = groupsBySlot[slot];
    if (group == null || group.number != number) {
      group = groups.computeIfAbsent(number, key -> new OwnerGroup(key, ownedTable.getProof(key)));
      setGroup(slot, group);
      if (readProof(group).timeNs() < group.source.proof.timeNs()) {
        table.setProof(group.source, group.currentProof);
      }
      table.joinSource(copy, group.source);
    }
  }

  private Proof readProof(OwnerGroup group) {
    if (group.sweepNumber != sweepNumber) {
      group.sweepNumber = sweepNumber;
      group.currentProof = ownedTable.getProof(group.number);
    }
    return group.currentProof;
  }

  private void setGroup(int slot, @Nullable OwnerGroup group) {
    OwnerGroup previous = groupsBySlot[slot];
    if (previous != null) {
      previous.memberCount--;
    }
    if (group != null) {
      group.memberCount++;
    }
    groupsBySlot[slot] = group;
  }
}
